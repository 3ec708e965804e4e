package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.engine.build.SealRows;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Segment;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An answer follows from the segments and their definition, and not from how a node came to them.
 */
class DefinitionTest extends ShelfTest {
  private void define(CollectionSpec spec) {
    shelf.rules = new BuildRules(spec, 0, 1 << 20, 1 << 20);
  }

  private List<String> ids(Slice slice, SearchRequest.Builder request) {
    return shelf.search(slice, request.build()).hits().stream().map(Hit::id).sorted().toList();
  }

  @ParameterizedTest
  @CsvSource({"english,english", "english,standard", "standard,english", "folded,german"})
  void rowsThatAreOlderThanAFieldMatchAsTheyWillOnceCompacted(String old, String added)
      throws IOException {
    shelf.want("title", new IndexSettings.Text(old));
    shelf.want("notes", new IndexSettings.Text(old));
    shelf.seal(rows("{'id':'a','title':'oak table'}", "{'id':'b','title':'the oak table'}"));
    Slice before = shelf.slice();
    define(shelf.spec().withField(Field.of("more", FieldType.TEXT), new IndexSettings.Text(added)));
    Slice redefined = shelf.slice(shelf.spec().allShards(), before);
    shelf.compact(_ -> true, shelf.spec().allShards(), true);

    for (String words : List.of("the oak table", "the", "die oak", "oak tables")) {
      for (SearchRequest.Builder request :
          List.of(
              SearchRequest.builder().query(words),
              SearchRequest.builder().text(words),
              SearchRequest.builder().text(words).weights(Map.of("title", 2.0, "more", 1.0)))) {
        assertThat(shelf.search(redefined, request.build()))
            .as("%s", request.build())
            .isEqualTo(shelf.search(shelf.slice(), request.build()));
      }
    }
  }

  @Test
  void aSwapOfAFieldThatIsNewerThanItsSegmentIsServed() throws IOException {
    shelf.seal(rows("{'id':'a','title':'oak'}"));
    define(
        shelf.spec().withField(Field.of("more", FieldType.TEXT), new IndexSettings.Text("folded")));
    shelf.swap(0, "more");
    shelf.seal(rows("{'id':'b','more':'oak'}"));
    assertThat(find("oak")).containsExactly("a", "b");
    shelf.summarize();
    shelf.compact(_ -> true, shelf.spec().allShards(), true);
    assertThat(find("oak")).containsExactly("a", "b");
  }

  @Test
  void patchedRowsAreIndexedByTheirVersionsAnalyzer() {
    shelf.seal(rows("{'id':'a','title':'oak chairs'}"));
    shelf.seal(rows("{'id':'a','_patch':true,'notes':'new'}"));
    Slice before = shelf.slice();
    shelf.want("title", new IndexSettings.Text("english"));

    assertThat(
            ids(
                shelf.slice(shelf.spec().allShards(), before),
                SearchRequest.builder().text("chair")))
        .isEqualTo(ids(shelf.slice(), SearchRequest.builder().text("chair")))
        .containsExactly("a");
  }

  @Test
  void synonymsAreTheDefinitionsWhateverTheSummary() throws IOException {
    shelf.seal(rows("{'id':'couch','title':'couch'}", "{'id':'settee','title':'settee'}"));
    shelf.summarize();
    Slice slice = shelf.slice();
    for (String other : List.of("couch", "settee")) {
      define(shelf.spec().withSynonyms(List.of(List.of("sofa", other))));
      slice = shelf.slice(shelf.spec().allShards(), slice);
      assertThat(ids(slice, SearchRequest.builder().query("sofa "))).containsExactly(other);
    }
  }

  @Test
  void aPatchOf060ThatWouldTakeARowPastItsLimitIsIgnoredByNodesAndCompactionsAlike()
      throws IOException {
    shelf.rules = shelf.rules.withUnlimitedRows(false);
    String half = "oak ".repeat(150_000);
    shelf.seal(rows("{'id':'a','title':'%s'}".formatted(half)));
    shelf.seal(rows("{'id':'a','_patch':true,'notes':'elm %s'}".formatted(half)));
    shelf.seal(rows("{'id':'a','_patch':true,'brand':'ash'}"));
    SearchRequest request = SearchRequest.builder().select(List.of("brand", "notes")).build();

    SearchResponse patched = shelf.search(shelf.slice(), request);
    assertThat(patched.hits().getFirst().row().bytes()).asString().isEqualTo("{\"brand\":\"ash\"}");
    shelf.compact(_ -> true, shelf.spec().allShards(), true);
    assertThat(shelf.search(shelf.slice(), request)).isEqualTo(patched);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPatchOf030KeepsItsMeaningPastTheLimit(boolean folded) throws IOException {
    shelf.rules = shelf.rules.withUnlimitedRows(false); // The later patches are those of 0.6.0.
    String half = "oak ".repeat(150_000);
    shelf.seal(rows("{'id':'a','title':'%s','brand':'oak'}".formatted(half)));
    SealedRow row =
        SealRows.of(rows("{'id':'a','_patch':true,'notes':'elm %s'}".formatted(half)), shelf.rules)
            .getFirst();
    SealedRow old = EarlierSteps.unmeasured(row);
    List<Content> saved = shelf.upload(List.of(shelf.builder().build(List.of(old), true)));
    var seals = new ArrayList<>(shelf.add(saved, Segment.Origin.SEAL));
    seals.addAll(shelf.seal(rows("{'id':'a','_patch':true,'brand':'ash'}")));
    seals.addAll(shelf.seal(rows("{'id':'a','_patch':true,'brand':'walnut'}")));
    if (folded) {
      shelf.fold(seals);
    }
    SearchRequest request = SearchRequest.builder().text("elm").select(List.of("brand")).build();

    List<Hit> patched = shelf.search(shelf.slice(), request).hits();
    assertThat(patched.getFirst().row().bytes()).asString().isEqualTo("{\"brand\":\"ash\"}");
    shelf.compact(_ -> true, shelf.spec().allShards(), true);
    assertThat(shelf.search(shelf.slice(), request).hits()).isEqualTo(patched);
  }

  @Test
  void aCursorEndsWithTheTypeOfItsSortField() {
    shelf.seal(rows("{'id':'a','rev':1}", "{'id':'b','rev':2}"));
    SearchRequest.Builder byRev =
        SearchRequest.builder().sort(List.of(new Sort("rev", Sort.Order.ASC))).limit(1);
    String cursor = shelf.search(shelf.slice(), byRev.build()).cursor();
    CollectionSpec spec = shelf.spec();
    var retyped =
        new CollectionSpec("other", 2, 4, 1, List.of(Field.of("rev", FieldType.DOUBLE)), Map.of());

    Query.compile(spec.inEdition(7, spec), byRev.cursor(cursor).build());
    assertExpired(spec.inEdition(7, retyped), byRev.build());

    assertThat(ids(shelf.slice(), byRev.cursor(inFormat1(cursor)))).containsExactly("b");
    assertExpired(spec.inEdition(7, retyped), byRev.build());
  }

  private static void assertExpired(CollectionSpec spec, SearchRequest request) {
    assertThatThrownBy(() -> Query.compile(spec, request))
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED));
  }

  /** Without the type of its one key. */
  private static String inFormat1(String cursor) {
    byte[] bytes = Base64.getUrlDecoder().decode(cursor);
    var old = ByteBuffer.allocate(bytes.length - 1);
    old.put((byte) 1).put(bytes, 1, 4).put(bytes, 6, bytes.length - 6);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(old.array());
  }
}
