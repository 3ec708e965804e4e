package dev.tidemark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentBuilderTest extends ShelfTest {
  @Test
  void aCompactionCopiesTermsAndGivesTheSameBytesIfItCannot() throws IOException {
    shelf.rules = Samples.rules(1);
    var samples = new Samples(new SplittableRandom(1), shelf.spec(), 3_000);
    shelf.seal(samples.batch(2_000));
    shelf.want("notes", new IndexSettings.Text("english"));
    shelf.seal(samples.batch(1_000));
    shelf.seal(samples.edits(1_000));
    Set<StoredObject> rows =
        shelf.pieces.stream().map(piece -> piece.content().rows()).collect(Collectors.toSet());
    var read = new HashSet<StoredObject>();
    ObjectSource all =
        object -> {
          read.add(object);
          return shelf.read(object);
        };
    ObjectSource rowsAlone =
        object -> {
          if (!rows.contains(object)) {
            throw new IOException("lost");
          }
          return shelf.read(object);
        };

    List<BuiltSegment> copied = shelf.builder().compact(shelf.pieces, List.of(), all);
    List<BuiltSegment> analysed = shelf.builder().compact(shelf.pieces, List.of(), rowsAlone);
    assertThat(read).hasSizeGreaterThan(rows.size());
    assertThat(SegmentFile.of("", copied).bytes()).isEqualTo(SegmentFile.of("", analysed).bytes());
  }

  @Test
  void aFoldHandsOverEachSegmentWithinTheLimitAsItIsBuilt() throws IOException {
    var seals = new ArrayList<Segment>();
    var ids = new HashSet<String>();
    for (int size = 2_000; size < 2_008; size++) {
      seals.addAll(shelf.seal(samples(size)));
      samples(size).forEach(row -> ids.add(row.id()));
    }
    shelf.rules = new BuildRules(shelf.spec(), 0, 150_000, 100_000);
    var built = new ArrayList<BuiltSegment>();
    shelf.builder().fold(seals, shelf::read, built::add);
    assertThat(built).hasSizeGreaterThan(4).allMatch(segment -> segment.charge() <= 150_000);
    assertThat(built.stream().mapToInt(BuiltSegment::rowCount).sum()).isEqualTo(ids.size());
  }

  @Test
  void aSmallBatchIsOneSegmentAndALargeOneIsSplitToFit() {
    assertThat(shelf.builder().seal(samples(100)))
        .singleElement()
        .returns(ShardSet.all(4), BuiltSegment::shards);

    shelf.rules = new BuildRules(shelf.spec(), 0, 120_000, 100_000);
    List<BuiltSegment> split = shelf.builder().seal(samples(4_000));
    assertThat(split)
        .hasSizeBetween(8, 20)
        .allMatch(s -> s.shards().size() == 1 && s.charge() <= 120_000);
    assertThat(split.stream().mapToInt(BuiltSegment::rowCount).sum()).isEqualTo(4_000);
  }

  /** Such a batch is packed, and built by several threads. Ids recur within it. */
  @Test
  void aBulkSealIsAsFewSegmentsAsMaySpanAndHasEachIdsLastRow() throws IOException {
    List<Row> batch = new Samples(new SplittableRandom(2), shelf.spec(), 10_000).batch(6_000);
    var expected = new HashMap<String, String>();
    batch.forEach(row -> expected.put(row.id(), row.delete() ? "" : row.json().toString()));
    long whole = shelf.builder().seal(batch).getFirst().charge();

    for (int segments = 1; segments <= 2; segments++) {
      shelf.rules = new BuildRules(shelf.spec(), 0, 64 << 20, whole + 1 - segments);
      List<Content> built = shelf.upload(shelf.builder().seal(batch));
      assertThat(built).hasSize(segments);
      shelf.builder().verify(new Change.Seal(built), _ -> Optional.empty(), shelf::read);
      var found = new HashMap<String, String>();
      for (Content content : built) {
        RowTable table = Engine.configured().readRows(shelf.spec(), shelf.read(content.rows()));
        for (int row = 0; row < table.size(); row++) {
          found.put(new String(table.id(row), UTF_8), new String(table.json(row), UTF_8));
        }
      }
      assertThat(found).isEqualTo(expected);
    }
  }

  @Test
  void aDeleteIsDroppedOnlyWhenNoOtherSegmentHoldsItsId() throws IOException {
    shelf.seal(rows("{'id':'a'}"));
    Segment deletes =
        shelf.seal(rows("{'id':'a','_delete':true}", "{'id':'b','_delete':true}")).getFirst();
    assertThat(shelf.slice().hiddenRows(shelf.pieces.getFirst().id())).isOne();

    shelf.compact(piece -> piece.id() == deletes.id(), ShardSet.all(4), false);
    assertThat(shelf.pieces.getLast().content().deleteCount()).isEqualTo(2);
    shelf.compact(piece -> piece.id() > deletes.id(), ShardSet.all(4), true);
    assertThat(shelf.pieces.getLast().content().deleteCount()).isOne();
    shelf.compact(_ -> true, ShardSet.all(4), true);
    assertThat(shelf.pieces).isEmpty();
  }

  @Test
  void aCompactionLeavesOutRowsThatItsContextHides() throws IOException {
    Segment first = shelf.seal(rows("{'id':'a'}", "{'id':'b'}")).getFirst();
    shelf.seal(rows("{'id':'a','rev':2}"));
    shelf.compact(piece -> piece.id() == first.id(), ShardSet.all(4), true);
    assertThat(shelf.pieces.getLast().content().rowCount()).isOne();
    assertThat(find("")).containsExactly("a", "b");
  }

  @Test
  void aCollectionOfAnotherEngineIsRefused() {
    var spec = new CollectionSpec("shop", 1, 1, 1, List.of(), Map.of()).withEngine("other");
    assertThatThrownBy(() -> new SegmentBuilder(Engine.configured(), new BuildRules(spec, 0, 1, 1)))
        .hasMessageContaining("collection shop needs the engine other");
  }

  @ParameterizedTest
  @ValueSource(strings = {"folded", "french", "english"})
  void aRebuildFromStoredWordsGivesTheBytesThatTheTextsGave(String analyzer) throws IOException {
    shelf.rules = new BuildRules(Samples.rules(1).spec(), 0, 1 << 30, 0);
    shelf.want(
        "notes",
        analyzer.equals("english")
            ? new IndexSettings.Text(analyzer)
            : new IndexSettings.Text(analyzer, 2));
    var random = new SplittableRandom(1);
    List<String> words =
        List.of(
            "oak",
            "table",
            "for",
            "the",
            "iPhone",
            "15",
            "Pro",
            "12",
            "inch",
            "x",
            "X-ray",
            "a",
            "",
            "chairs,",
            "café",
            "KX-T450",
            "k".repeat(30));
    Supplier<String> text =
        () ->
            random
                .ints(random.nextInt(20), 0, words.size())
                .mapToObj(words::get)
                .collect(Collectors.joining(" "));
    var parser = new RowParser(shelf.spec());
    var rows = new ArrayList<Row>();
    for (int id = 0; id < 17_000; id++) {
      rows.add(
          parser.row(
              "r" + id,
              Map.of("notes", id % 9 == 0 ? List.of(text.get(), text.get()) : text.get())));
    }
    shelf.seal(rows);
    Content sealed = shelf.pieces.getFirst().content();

    Index rebuilt = shelf.upload(shelf.builder().rebuild(sealed, "notes", shelf::read));

    assertThat(shelf.bytes(rebuilt.object()))
        .isEqualTo(shelf.bytes(sealed.index("notes").orElseThrow().object()));
  }
}
