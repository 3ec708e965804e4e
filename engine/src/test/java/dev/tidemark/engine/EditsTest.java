package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.model.Change;
import dev.tidemark.model.Piece;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Patches, revisions and conditions, one case at a time. {@link AgainstModelTest} mixes them. */
class EditsTest extends EditingTest {
  @Test
  void aPatchChangesOnlyItsFieldsAndNoMissingRow() {
    write("{'id':'a','title':'oak','brand':'Elm','price':1}");
    write("{'id':'a','_patch':true,'price':2,'brand':null,'rev':7}", "{'id':'b','_patch':true}");
    assertThat(all(shelf.slice())).containsExactly("a {'title':'oak','price':2.0,'rev':7}");
    assertThat(find("oak")).containsExactly("a");
  }

  @Test
  void theLinesOfOneBatchTakeEffectInOrder() {
    write(
        "{'id':'a','_patch':true,'price':9}",
        "{'id':'a','_revision':5,'rev':1}",
        "{'id':'a','_revision':4,'rev':2}",
        "{'id':'a','_patch':true,'brand':'x'}");
    assertThat(all(shelf.slice())).containsExactly("a {'rev':1,'brand':'x'}");
  }

  @Test
  void aConditionIsTestedWhenItsTurnComes() {
    write("{'id':'a','price':1}", "{'id':'b','price':1}");
    write("{'id':'b','_patch':true,'price':20}");
    String cheap = "'_delete':true,'_if':[{'field':'price','lt':10}]}";
    write("{'id':'a'," + cheap, "{'id':'b'," + cheap);
    assertThat(all(shelf.slice())).containsExactly("b {'price':20.0}");
  }

  @Test
  void deletesWithOneConditionStoreItOnce() throws IOException {
    List<String> ids = IntStream.range(0, 2_000).mapToObj(n -> "é\\\\" + n).toList();
    write(lines(ids, "'price':1"));
    write(lines(ids.subList(0, 1), "'price':20"));
    long before = storedBytes();
    write(lines(ids, "'_delete':true,'_if':[{'field':'price','lt':10}]"));
    long conditional = storedBytes() - before;
    assertThat(all(shelf.slice())).hasSize(1);

    write(lines(ids, "'_delete':true"));
    assertThat(conditional).isLessThan((storedBytes() - before - conditional) * 3 / 2);
    compactAll();
    assertThat(all(shelf.slice())).isEmpty();
  }

  private static String[] lines(List<String> ids, String rest) {
    return ids.stream().map(id -> "{'id':'" + id + "'," + rest + "}").toArray(String[]::new);
  }

  private long storedBytes() {
    return shelf.pieces.stream().mapToLong(piece -> piece.content().rows().length()).sum();
  }

  @Test
  void aNodeThatNeverSawADeleteDropsThePatchedRow() throws IOException {
    write("{'id':'a','rev':1}");
    write("{'id':'a','_patch':true,'rev':2}");
    Slice before = shelf.slice();
    write("{'id':'a','_delete':true}", "{'id':'b'}");
    compactAll();
    assertThat(all(shelf.slice(ALL, before))).containsExactly("b {}");
  }

  @Test
  void aRowThatAnAbandonedCompactionHidIsShownAgain() throws IOException {
    write("{'id':'a','_revision':5,'rev':1}");
    write("{'id':'a','_revision':4,'rev':2}");
    List<Piece> current = List.copyOf(shelf.pieces);
    shelf.compact(current.getLast()::equals, ALL, true);
    Slice abandoned = shelf.slice();
    shelf.pieces.clear();
    shelf.pieces.addAll(current);
    assertThat(all(shelf.slice(ALL, abandoned))).containsExactly("a {'rev':1}");
  }

  @Test
  void aStreamOfPatchesLeavesFewSegmentsToSearchAndACompactionNone() throws IOException {
    write(IntStream.range(0, 700).mapToObj(n -> "{'id':'" + n + "'}").toArray(String[]::new));
    Slice slice = shelf.slice();
    for (int n = 0; n < 700; n++) {
      write("{'id':'" + n + "','_patch':true,'title':'oak'}");
      slice = shelf.slice(ALL, slice);
      assertThat(slice.liveRows().patched()).hasSizeLessThan(24);
    }
    assertThat(shelf.search(slice, SearchRequest.builder().text("oak").build()).total())
        .isEqualTo(700);
    compactAll();
    assertThat(shelf.pieces).allMatch(piece -> piece.content().editCount() == 0);
    assertThat(shelf.slice(ALL, slice).liveRows().patched()).isEmpty();
  }

  @Test
  void aPatchOfManyLargeRowsIsBuiltInParts() {
    String notes = "x".repeat(20_000);
    write(lines(400, "'notes':'" + notes + "'"));
    write(lines(400, "'_patch':true,'title':'oak'"));
    Slice slice = shelf.slice();
    assertThat(slice.liveRows().patched()).hasSize(2);
    assertThat(shelf.search(slice, SearchRequest.builder().text("oak").build()).total())
        .isEqualTo(400);
  }

  @Test
  void aPipelineMaySealEdits() throws IOException {
    var built =
        shelf
            .builder()
            .seal(rows("{'id':'a','_patch':true,'rev':null}", "{'id':'b','_revision':3,'rev':1}"));
    var seal = new Change.Seal(shelf.upload(built));
    shelf.builder().verify(seal, _ -> Optional.empty(), shelf::read);
    assertThat(seal.segments().stream().mapToInt(content -> content.editCount()).sum())
        .isEqualTo(2);
  }
}
