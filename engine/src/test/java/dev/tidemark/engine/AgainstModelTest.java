package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Row;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever changes a collection has been through, every search gives the model's answer. */
class AgainstModelTest {
  private static final List<String> ANALYZERS =
      List.of("folded", "english_folded", "standard", "english", "whitespace");

  private final Model model = new Model();
  private SplittableRandom random;
  private Samples samples;
  private Shelf shelf;
  private int batchRows;
  private boolean edits;

  static Stream<Arguments> seeds() {
    int seeds = Integer.getInteger("seeds", 28);
    return Stream.concat(
        IntStream.range(0, seeds).mapToObj(seed -> Arguments.of(seed, false)),
        IntStream.range(0, seeds / 2).mapToObj(half -> Arguments.of(2 * half + 1, true)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void throughSealsCompactionsFoldsAndSwaps(int seed, boolean keepsDeletes, @TempDir Path folder)
      throws IOException {
    random = new SplittableRandom(seed);
    CollectionSpec spec = Samples.spec(List.of(1, 3, 8, 70).get(seed % 4));
    batchRows = seed % 3 == 0 && spec.shards() < 70 ? 600 : 30;
    edits = seed % 7 >= 4 && Engine.configured().takesEdits();
    samples = new Samples(random, spec, edits ? batchRows : 3 * batchRows);
    var browsing = new Samples(new SplittableRandom(~seed), spec, 1);
    var shopping = new Samples(new SplittableRandom(-seed), spec, batchRows);
    var rules =
        new BuildRules(spec, 0, seed % 5 == 0 ? 110_000 : 1 << 20, 120_000)
            .keepingDeletes(keepsDeletes);
    try (var opened = new Shelf(Engine.configured(), rules, folder)) {
      shelf = opened;
      Slice whole = null;
      Slice part = null;
      for (int step = 0; step < 25; step++) {
        if (random.nextInt(6) == 0) {
          whole = abandonedNext(whole);
        }
        if (random.nextInt(6) == 0 && !shelf.pieces.isEmpty()) {
          whole = abandonedCompaction(whole);
        }
        do {
          change();
        } while (random.nextInt(4) == 0);
        shelf.free();
        whole = shelf.slice(spec.allShards(), whole);
        ShardSet some = someShards();
        part = shelf.slice(some, random.nextBoolean() ? part : whole);
        Slice afresh = shelf.slice();
        for (Piece piece : shelf.pieces) {
          long id = piece.id();
          assertThat(deadRows(whole, piece)).isEqualTo(deadRows(afresh, piece));
          // A delete stays hidden once the ignored patch that followed it has been pruned.
          assertThat((long) whole.hiddenRows(id) - afresh.hiddenRows(id))
              .isBetween(0L, edits ? piece.content().deleteCount() : 0L);
        }
        assertThat(whole.liveRows().counts(spec.allShards()).stream().mapToLong(n -> n).sum())
            .isEqualTo(model.search(SearchRequest.builder().build()).all().size());
        assertThat(part.liveRows().counts(some)).isEqualTo(whole.liveRows().counts(some));
        for (int i = 0; i < 8; i++) {
          check(samples.search(), whole, part, some);
        }
        for (int i = 0; i < 4; i++) {
          check(browsing.browse(), whole, part, i == 0 ? some : ShardSet.EMPTY);
          check(shopping.shopPage(), whole, part, i < 2 ? some : ShardSet.EMPTY);
        }
      }
    }
  }

  private List<Integer> deadRows(Slice slice, Piece piece) {
    RowTable table = shelf.engine.readRows(shelf.spec(), shelf.read(piece.content().rows()));
    return piece.shards().stream()
        .flatMap(shard -> IntStream.range(table.start(shard), table.start(shard + 1)))
        .filter(slice.liveRows().dead(piece.id())::get)
        .boxed()
        .toList();
  }

  private Slice abandonedNext(Slice previous) {
    List<Segment> added = shelf.seal(edits ? samples.edits(batchRows) : samples.batch(batchRows));
    Slice ahead = shelf.slice(shelf.spec().allShards(), previous);
    shelf.pieces.removeIf(piece -> added.contains(piece.segment()));
    Slice back = shelf.slice(shelf.spec().allShards(), ahead);
    added.forEach(segment -> assertThat(back.hiddenRows(segment.id())).isZero());
    return back;
  }

  private Slice abandonedCompaction(Slice previous) throws IOException {
    List<Piece> current = List.copyOf(shelf.pieces);
    shelf.compact(_ -> random.nextBoolean(), someShards(), true);
    Slice ahead = shelf.slice(shelf.spec().allShards(), previous);
    shelf.pieces.clear();
    shelf.pieces.addAll(current);
    return ahead;
  }

  /** A job knows nothing of the seals that are served while it runs. */
  private void compactBehindASeal() throws IOException {
    List<Piece> late = seal().stream().map(Piece::whole).toList();
    shelf.pieces.removeAll(late);
    shelf.compact(_ -> random.nextBoolean(), someShards(), random.nextBoolean());
    shelf.pieces.addAll(late);
    shelf.pieces.sort(Comparator.comparingLong(Piece::id));
  }

  private void change() throws IOException {
    switch (shelf.pieces.isEmpty() ? 0 : random.nextInt(9)) {
      case 8 -> compactBehindASeal();
      case 0, 1 -> seal();
      case 2 -> flush();
      case 3 -> shelf.compact(_ -> random.nextBoolean(), someShards(), random.nextBoolean());
      case 4 ->
          shelf.compact(
              _ -> random.nextInt(4) > 0, ShardSet.of(random.nextInt(shelf.spec().shards())), true);
      case 5 -> shelf.compact(_ -> true, someShards(), true);
      case 6 -> shelf.fold(Stream.of(seal(), seal(), seal()).flatMap(List::stream).toList());
      default -> {
        String field = List.of("title", "notes", "look").get(random.nextInt(3));
        shelf.want(
            field,
            field.equals("look")
                ? new IndexSettings.Vector(8, 50)
                : new IndexSettings.Text(ANALYZERS.get(random.nextInt(ANALYZERS.size()))));
        shelf.swap(random.nextInt(shelf.pieces.size()), field);
      }
    }
  }

  private List<Segment> seal() {
    return shelf.seal(written());
  }

  private void flush() {
    var entries = new ArrayList<TailEntry>();
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      var body = new ByteArrayOutputStream();
      for (Row row : written()) {
        body.writeBytes(row.line());
        body.write('\n');
      }
      entries.add(shelf.entry(body.toByteArray(), 0));
    }
    shelf.add(shelf.upload(shelf.builder().flush(entries)), Segment.Origin.GATHER);
  }

  private List<Row> written() {
    int size = 1 + random.nextInt(random.nextBoolean() ? 3 : batchRows);
    List<Row> batch =
        switch (edits ? random.nextInt(5) : 0) {
          case 0 -> samples.batch(size);
          case 1 -> samples.columnPatches(size, true);
          case 2 -> samples.feed(size);
          default -> samples.edits(size);
        };
    model.apply(batch);
    return batch;
  }

  private ShardSet someShards() {
    return shelf.spec().allShards().stream()
        .filter(_ -> random.nextBoolean())
        .mapToObj(ShardSet::of)
        .reduce(ShardSet.EMPTY, ShardSet::union);
  }

  /** Reads up to four pages, each from two slices and through the wire form. */
  private void check(SearchRequest first, Slice whole, Slice part, ShardSet some) {
    Model.Answer expected = model.search(first);
    SearchRequest request = first;
    for (int from = 0, pages = 0; pages < 4; pages++) {
      Query query = Query.compile(shelf.spec(), request);
      Partial near = whole.search(query, query.shards().minus(some), Shelf.noDeadline());
      Partial far = part.search(query, some, Shelf.noDeadline());
      SearchResponse page = query.merge(1, 1, List.of(near, Partial.fromBytes(far.toBytes())));

      int to = Math.min(from + request.limit(), expected.all().size());
      assertThat(page.hits()).as("%s", request).isEqualTo(expected.all().subList(from, to));
      assertThat(page.total()).as("%s", request).isEqualTo(expected.total());
      assertThat(page.facets()).as("%s", request).isEqualTo(expected.facets());
      for (String field : request.stats()) {
        assertThat(page.stats()).as("%s", request).containsEntry(field, model.stats(first, field));
      }
      if (page.cursor() == null) {
        assertThat(
                to == expected.all().size()
                    || request.limit() == 0
                    || request.vector() != null
                    || request.groupBy() != null)
            .isTrue();
        return;
      }
      request = first.toBuilder().cursor(page.cursor()).build();
      from = to;
    }
  }
}
