package dev.tidemark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.engine.flat.FlatEngine;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Column patches are stored, merged and pruned apart from their rows. */
class PatchPruningTest {
  private static final ShardSet ALL = ShardSet.all(1);
  private static final Predicate<Piece> PATCHES = piece -> piece.content().isOfPatches();
  private static final SearchRequest EVERY_ROW = SearchRequest.builder().limit(100).build();

  /** A compaction that has been built, and is not in service yet. */
  private record Job(List<Piece> inputs, List<Content> outputs) {}

  private Shelf shelf;

  @BeforeEach
  void open(@TempDir Path folder) {
    shelf = new Shelf(new FlatEngine(), Samples.rules(1), folder);
  }

  @AfterEach
  void close() throws IOException {
    shelf.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "'_revision':%1$d,", "'_if':[{'field':'price','eq':%1$d}],"})
  void aHotRowKeepsOnePatchAndIsNotMoved(String guard) throws IOException {
    seal("{'id':'a','title':'oak','price':0}");
    Piece row = shelf.pieces.getFirst();
    for (int n = 0; n < 50; n++) {
      seal("{'id':'a','_patch':true," + guard.formatted(n) + "'price':" + (n + 1) + "}");
    }
    long ofOne = shelf.pieces.getLast().content().patches().layerBytes();

    shelf.compact(PATCHES, ALL, true);

    assertThat(shelf.pieces).hasSize(2).startsWith(row);
    assertThat(shelf.pieces.getLast().content().patches())
        .isEqualTo(new Content.Patches(ofOne, true, guard.contains("revision")));
    assertThat(rows()).containsExactly("{'title':'oak','price':50.0}");
  }

  @Test
  void patchesGoOnceTheirRowHasTakenThemIn() throws IOException {
    seal("{'id':'a','price':1}");
    seal("{'id':'a','_patch':true,'_revision':7,'price':2}\n{'id':'b','_patch':true,'price':2}");
    shelf.compact(PATCHES.negate(), ALL, true);
    shelf.compact(PATCHES, ALL, true);
    assertThat(shelf.pieces).noneMatch(PATCHES);

    seal("{'id':'a','_patch':true,'_revision':7,'price':3}");
    assertThat(rows()).containsExactly("{'price':2.0}");
  }

  @Test
  void aFoldThatSawOnlyTheFirstPatchDoesNotStopTheSecond() throws IOException {
    seal("{'id':'a','price':1}");
    seal("{'id':'a','_patch':true,'_revision':7,'price':2}");
    Job fold = begin(PATCHES.negate(), true);
    seal("{'id':'a','_patch':true,'price':3}");
    shelf.compact(PATCHES, ALL, true);
    finish(fold);
    assertThat(rows()).containsExactly("{'price':3.0}");
  }

  @Test
  void aHiddenRowGoesWithoutItsPatchedSuccessorBeingCopied() throws IOException {
    seal("{'id':'a','price':1}");
    Piece old = shelf.pieces.getFirst();
    seal("{'id':'a','price':2}");
    seal("{'id':'a','_patch':true,'price':3}");
    assertThat(begin(old::equals, true).outputs()).isEmpty();
  }

  @Test
  void aFlushStoresARowApartFromItsLaterPatches() {
    var entries =
        List.of(
            shelf.entry(json("{'id':'a','title':'oak'}"), 0),
            shelf.entry(json("{'id':'a','_patch':true,'price':3}"), 0));
    shelf.add(shelf.upload(shelf.builder().flush(entries)), Segment.Origin.GATHER);
    assertThat(shelf.pieces.getFirst().content().editCount()).isZero();
    assertThat(shelf.pieces.getLast()).matches(PATCHES);
    assertThat(rows()).containsExactly("{'title':'oak','price':3.0}");
  }

  @Test
  void twinRowsAreNotEachDroppedForTheOther() throws IOException {
    seal("{'id':'a','_revision':1,'price':1}");
    seal("{'id':'a','_revision':2,'price':2}");
    Job other = begin(shelf.pieces.getLast()::equals, true);
    finish(begin(shelf.pieces.getFirst()::equals, true));
    finish(other);
    Piece twin = shelf.pieces.getFirst();
    Job dropsIt = begin(twin::equals, true);
    assertThat(dropsIt.outputs()).isEmpty();

    seal("{'id':'a','_patch':true,'price':3}");
    finish(begin(Predicate.not(twin::equals), false));
    finish(begin(Predicate.not(twin::equals), true));
    finish(dropsIt);
    assertThat(rows()).containsExactly("{'price':3.0}");
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noRowIsWrongHoweverJobsOverlap(int seed) throws IOException {
    overlapJobs(seed, PATCHES, (samples, _) -> samples.feed(3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norAmongDeletesThatMayBeIgnored(int seed) throws IOException {
    overlapJobs(
        seed,
        piece -> piece.content().editCount() > 0,
        (samples, choice) ->
            switch (choice) {
              case 2, 3 -> samples.edits(6);
              case 4, 5 -> samples.feed(3);
              default -> samples.guardedDeletes(2);
            });
  }

  /** Most jobs take only {@code favoured} pieces, and most seals are {@code usual} ones. */
  private void overlapJobs(
      int seed, Predicate<Piece> favoured, BiFunction<Samples, Integer, List<Row>> usual)
      throws IOException {
    var random = new SplittableRandom(seed);
    var samples = new Samples(random, shelf.spec(), 6);
    var model = new Model();
    var jobs = new ArrayList<Job>();
    Slice followed = null;
    for (int step = 0; step < 150; step++) {
      int choice = random.nextInt(20);
      if (choice < 10) {
        List<Row> lines =
            choice == 0
                ? samples.batch(4)
                : choice == 1 ? samples.edits(3) : usual.apply(samples, choice);
        model.apply(lines);
        shelf.seal(lines);
      } else if (choice < 15 || jobs.isEmpty()) {
        Predicate<Piece> kind =
            List.<Predicate<Piece>>of(favoured, favoured, favoured.negate(), _ -> true)
                .get(random.nextInt(4));
        Predicate<Piece> free = piece -> jobs.stream().noneMatch(it -> it.inputs.contains(piece));
        jobs.add(begin(kind.and(free).and(_ -> random.nextInt(4) > 0), random.nextInt(3) > 0));
      } else {
        finish(jobs.remove(random.nextInt(jobs.size())));
      }
      if (random.nextBoolean()) {
        followed = shelf.slice(ALL, followed);
        for (Slice slice : List.of(shelf.slice(), followed)) {
          assertThat(shelf.search(slice, EVERY_ROW).hits())
              .as("step %d", step)
              .isEqualTo(model.search(EVERY_ROW).all());
        }
      }
    }
  }

  private Job begin(Predicate<Piece> chosen, boolean withContext) throws IOException {
    List<Piece> inputs = shelf.pieces.stream().filter(chosen).toList();
    List<Piece> others = shelf.pieces.stream().filter(it -> !inputs.contains(it)).toList();
    return new Job(
        inputs,
        shelf.upload(shelf.builder().compact(inputs, withContext ? others : null, shelf::read)));
  }

  private void finish(Job job) {
    shelf.pieces.removeAll(job.inputs);
    shelf.add(job.outputs, Segment.Origin.COMPACT);
  }

  private void seal(String lines) {
    shelf.seal(new RowParser(shelf.spec()).parseLines(json(lines)));
  }

  private static byte[] json(String lines) {
    return lines.replace('\'', '"').getBytes(UTF_8);
  }

  private List<String> rows() {
    return shelf.search(shelf.slice(), EVERY_ROW).hits().stream()
        .map(hit -> hit.row().toString().replace('"', '\''))
        .toList();
  }
}
