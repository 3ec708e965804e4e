package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.IndexSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Searches that do not yet find what a user expects. */
class KnownMissesTest extends ShelfTest {
  @Test
  @KnownBug(id = "FIND-5", fails = "the model that is spelt apart")
  void aModelsNameFindsATitleThatReadsAsASize() {
    shelf.want("title", new IndexSettings.Text("folded", 2));
    shelf.seal(rows("{'id':'a','title':'redmi 4 x 32gb'}"));
    assertThat(find("Redmi 4X")).as("the model that is spelt apart").containsExactly("a");
  }

  @Test
  @KnownBug(id = "FIND-5", fails = "the English title")
  void aStopWordIsNotRequiredOfAnEnglishFieldBesideOthers() {
    shelf.want("title", new IndexSettings.Text("english"));
    shelf.seal(rows("{'id':'a','title':'Lamp'}"));
    assertThat(ids(weighted("the lamp"))).as("the English title").containsExactly("a");
  }

  @Test
  @KnownBug(id = "FIND-5", fails = "the word that is longer than its stem")
  void anUnfinishedWordFindsItsStem() {
    shelf.want("title", new IndexSettings.Text("english"));
    shelf.seal(rows("{'id':'a','title':'running'}"));
    assertThat(ids(SearchRequest.builder().query("runni")))
        .as("the word that is longer than its stem")
        .containsExactly("a");
  }

  @Test
  @KnownBug(id = "FIND-5", fails = "the matches with weights")
  void weightsDoNotChangeWhatTextMatches() {
    shelf.want("title", new IndexSettings.Text("whitespace"));
    shelf.want("notes", new IndexSettings.Text("whitespace"));
    shelf.seal(rows("{'id':'a','title':'salt & pepper'}", "{'id':'b','title':'salt pepper'}"));
    assertThat(ids(weighted("salt & pepper")))
        .as("the matches with weights")
        .isEqualTo(find("salt & pepper"));
  }

  private static SearchRequest.Builder weighted(String text) {
    return SearchRequest.builder().text(text).weights(Map.of("title", 1.0, "notes", 1.0));
  }

  private List<String> ids(SearchRequest.Builder request) {
    return shelf.search(shelf.slice(), request.build()).hits().stream()
        .map(Hit::id)
        .sorted()
        .toList();
  }
}
