package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Files that format 2 wrote, which every later release must read. They are never written again: a
 * new format adds a folder of its own.
 */
class FormatSamplesTest extends ShelfTest {
  private static final SearchRequest FIRST_PAGE =
      SearchRequest.builder()
          .sort(List.of(Sort.desc("brand"), Sort.asc("price")))
          .facets(List.of("in_stock"))
          .limit(1)
          .build();

  @BeforeEach
  void addTheSampleSegment() throws IOException {
    Content content = Json.read(sample("content.json"), Content.class);
    shelf.put(content.rows().file(), sample("segment.bin"));
    shelf.add(List.of(content), Segment.Origin.SEAL);
  }

  @Test
  void theSegmentIsSearchedCompactedAndRebuilt() throws IOException {
    checkAnswers();
    shelf.summarize();
    checkAnswers();
    shelf.swap(0, "title");
    shelf.swap(0, "look");
    checkAnswers();
    shelf.compact(_ -> true, ShardSet.all(4), true);
    checkAnswers();
  }

  @Test
  void aPipelineMayStillSubmitTheSegment() throws IOException {
    CollectionSpec now = shelf.spec();
    var then = new CollectionSpec(now.name(), 1, 4, 1, now.fields().subList(0, 7), now.indexes());
    shelf.rules = new BuildRules(then, 0, 64 << 20, 1 << 20);
    var seal = new Change.Seal(List.of(shelf.pieces.getFirst().content()));
    shelf.builder().verify(seal, _ -> Optional.empty(), shelf::read);
    checkAnswers();
  }

  @Test
  void aCompactionChangesNoScore() throws IOException {
    shelf.seal(rows("{'id':'desk','title':'Oak desk'}"));
    shelf.summarize();
    SearchRequest oak = SearchRequest.builder().query("oak").build();
    List<Float> before = shelf.search(shelf.slice(), oak).hits().stream().map(Hit::score).toList();
    shelf.compact(_ -> true, ShardSet.all(4), true);
    assertThat(shelf.search(shelf.slice(), oak).hits().stream().map(Hit::score).toList())
        .as("the scores after a compaction")
        .isEqualTo(before);
  }

  @Test
  void itsColumnsArePatchedWhereTheyAre() throws IOException {
    shelf.seal(
        rows("{'id':'lamp','_patch':true,'price':999,'brand':['Zed','Ash'],'in_stock':null}"));
    SearchRequest all = FIRST_PAGE.toBuilder().limit(10).build();
    Slice slice = shelf.slice();
    SearchResponse patched = shelf.search(slice, all);

    shelf.compact(_ -> true, ShardSet.all(4), true);

    assertThat(slice.liveRows().patched()).isEmpty();
    assertThat(patched.hits().getFirst().row().toString()).contains("\"price\":999.0");
    assertThat(patched).isEqualTo(shelf.search(shelf.slice(), all));
  }

  @Test
  void aCursorIsRead() {
    SearchResponse merged = shelf.search(shelf.slice(), FIRST_PAGE);
    assertThat(merged.facets().get("in_stock"))
        .containsExactly(new FacetCount(true, 2), new FacetCount(false, 1));
    assertThat(ids(FIRST_PAGE.toBuilder().cursor("AeUQprAAuZKR_wDAOQAAAAAAAGNoYWly")))
        .containsExactly("table");
  }

  private void checkAnswers() {
    assertThat(find("oak")).containsExactly("lamp", "table");
    assertThat(ids(SearchRequest.builder().query("oaks tab"))).containsExactly("table");
    assertThat(ids(SearchRequest.builder().query("oaks tab zzzz zzz zz")))
        .containsExactlyInAnyOrder("table", "lamp");
    assertThat(find("")).containsExactly("chair", "lamp", "table");
    assertThat(ids(SearchRequest.builder().filter(List.of(Filter.gt("price", 10)))))
        .containsExactly("chair", "table");
    assertThat(
            ids(
                SearchRequest.builder()
                    .vector(new VectorQuery("look", new float[] {0, 1, 0, 0}, 0))))
        .containsExactly("chair", "table");
  }

  private List<String> ids(SearchRequest.Builder search) {
    return shelf.search(shelf.slice(), search.build()).hits().stream().map(Hit::id).toList();
  }

  private static byte[] sample(String name) throws IOException {
    try (InputStream in = FormatSamplesTest.class.getResourceAsStream("/format-2/" + name)) {
      return in.readAllBytes();
    }
  }
}
