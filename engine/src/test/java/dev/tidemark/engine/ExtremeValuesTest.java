package dev.tidemark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.engine.merge.RowBuffer;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.TailEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Takes the most extreme values that a write may have through every kind of job. A job that failed
 * on one would fail for good, since the write has been acknowledged. They come alone, and behind so
 * many other rows that builders pack them.
 */
class ExtremeValuesTest extends ChangesSinceForkTest {
  private static final List<String> VALUES =
      List.of(
          "'long':" + Long.MAX_VALUE,
          "'long':" + Long.MIN_VALUE,
          "'long':[" + Long.MIN_VALUE + ",0," + Long.MAX_VALUE + "]",
          "'long':[]",
          "'long':[" + "1,".repeat(70_000) + "1]",
          "'double':" + Double.MAX_VALUE,
          "'double':" + -Double.MAX_VALUE,
          "'double':[" + Double.MIN_VALUE + ",-0.0]",
          "'date':'0000-01-01T00:00:00+18:00'",
          "'date':'9999-12-31T23:59:59.999999999-18:00'",
          "'keyword':''",
          "'keyword':['\\u0000','\\uffff','\\udbff\\udfff']",
          "'keyword':'" + "\\u0001".repeat(Limits.MAX_KEYWORD_BYTES) + "'",
          "'text':''",
          "'text':'" + "x".repeat(Limits.MAX_ROW_BYTES - 700) + "'",
          "'text':'" + "a ".repeat(70_000) + "'",
          "'text':'" + "\\ufdfa".repeat(10_000) + "'",
          "'text':[" + "'a',".repeat(70_000) + "'']",
          "'floats':[1.8e19,0],'bytes':[-1.8e19,1]",
          "'floats':[1.1e-19,1.4e-45],'bytes':[1.1e-19,0]");

  private static final List<Long> REVISIONS =
      List.of(0L, (1L << 31) - 1, Long.MAX_VALUE - 1, Long.MAX_VALUE);

  private static final List<String> IDS =
      IntStream.range(10, 10 + VALUES.size())
          .mapToObj(n -> "\udbff\udfff".repeat(Limits.MAX_ID_BYTES / 4 - 1) + "id" + n)
          .toList();

  @BeforeEach
  void defineEveryType() {
    shelf.rules = shelf.rules.withSpec(spec(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, RowBuffer.UNPACKED_ROWS})
  void everyRewriteKeepsThem(int before) throws IOException {
    var seals = new ArrayList<>(shelf.seal(rows(lines(before, "'long':1"))));
    List<Segment> own = shelf.seal(rows(extremes("")));
    var seal = new Change.Seal(own.stream().map(Segment::content).toList());
    shelf.builder().verify(seal, _ -> Optional.empty(), shelf::read);
    List<String> written = all(shelf.slice());
    assertThat(written).hasSameSizeAs(VALUES);

    seals.addAll(own);
    shelf.fold(seals);
    compactAll();
    shelf.want("text", new IndexSettings.Text("english"));
    for (int place = 0; place < shelf.pieces.size(); place++) {
      for (String field : shelf.spec().indexes().keySet()) {
        shelf.swap(place, field);
      }
    }
    assertThat(all(shelf.slice())).isEqualTo(written);

    copyTo(spec(2).withField(Field.of("more", FieldType.BOOLEAN), null));
    shelf.summarize();
    assertThat(all(shelf.slice())).isEqualTo(written);

    write(deletes());
    assertThat(all(shelf.slice())).as("their revisions still count").isEqualTo(written);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, RowBuffer.UNPACKED_ROWS})
  void soItDoesTheRevisionsOfDeletedRows(int before) throws IOException {
    write(lines(before, "'long':1"));
    flush(deletes());
    compactAll();
    beginDraft(false);
    layRevisions();

    write(extremes(""));
    writeToDraft(extremes(""));
    assertThat(all(shelf.slice())).isEmpty();
    assertThat(inDraft()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "'_patch':true,", "'_patch':true,'_upsert':true,"})
  void smallWritesOfThemAreFlushedFoldedAndCarried(String kind) throws IOException {
    String[] bare = IDS.stream().map(id -> "{'id':'" + id + "'}").toArray(String[]::new);
    write(extremes(""));
    List<String> written = all(shelf.slice());
    shelf.pieces.clear();

    write(bare);
    beginDraft(true);
    flush(extremes(kind)).forEach(segment -> sinceFork.add(Piece.whole(segment)));
    assertThat(all(shelf.slice())).isEqualTo(written);
    compactAll();
    assertThat(all(shelf.slice())).isEqualTo(written);

    deleteWhere("long", 7, "-");
    foldSinceFork();
    replay();
    assertThat(inDraft()).isEqualTo(written);
    compactDraft();
    assertThat(inDraft()).isEqualTo(written);
  }

  /** Only the extreme rows, in short. */
  @Override
  List<String> all(Slice slice) {
    return shelf.search(slice, SearchRequest.builder().ids(IDS).limit(100).build()).hits().stream()
        .map(hit -> IDS.indexOf(hit.id()) + " " + hit.row().toString().hashCode())
        .toList();
  }

  private static CollectionSpec spec(int shards) {
    IndexSettings graph = Samples.spec(1).indexes().get("look");
    return new CollectionSpec(
        "extremes",
        1,
        shards,
        1,
        List.of(
            Field.of("long", FieldType.LONG),
            Field.of("double", FieldType.DOUBLE),
            Field.of("date", FieldType.DATE),
            Field.of("keyword", FieldType.KEYWORD),
            Field.of("text", FieldType.TEXT),
            new Field("floats", FieldType.VECTOR, 2),
            new Field("bytes", FieldType.VECTOR, 2, Field.Quantization.INT8)),
        Map.of("text", new IndexSettings.Text("standard"), "floats", graph, "bytes", graph));
  }

  private static String[] extremes(String kind) {
    return IntStream.range(0, IDS.size())
        .mapToObj(n -> line(n, kind + VALUES.get(n)))
        .toArray(String[]::new);
  }

  private static String[] deletes() {
    return IntStream.range(0, IDS.size())
        .mapToObj(n -> line(n, "'_delete':true"))
        .toArray(String[]::new);
  }

  private static String line(int n, String rest) {
    return "{'id':'%s','_revision':%d,%s}"
        .formatted(IDS.get(n), REVISIONS.get(n % REVISIONS.size()), rest);
  }

  private List<Segment> flush(String... lines) {
    var entries = new ArrayList<TailEntry>();
    for (String line : lines) {
      entries.add(shelf.entry(line.replace('\'', '"').getBytes(UTF_8), 0));
    }
    return shelf.add(shelf.upload(shelf.builder().flush(entries)), Segment.Origin.GATHER);
  }

  private void copyTo(CollectionSpec other) throws IOException {
    CollectionSpec from = shelf.spec();
    shelf.rules = shelf.rules.withSpec(other);
    var built = new ArrayList<BuiltSegment>();
    shelf.builder().convert(from, shelf.pieces, true, shelf::read, built::add);
    shelf.pieces.clear();
    shelf.add(shelf.upload(built), Segment.Origin.FOLD);
  }
}
