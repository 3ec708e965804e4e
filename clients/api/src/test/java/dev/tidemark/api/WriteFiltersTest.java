package dev.tidemark.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write's guard that a slip has emptied is refused, and never taken for no guard. */
class WriteFiltersTest {
  private static final CollectionSpec SPEC =
      Json.read(
              json("{'fields':{'brand':'keyword','price':'double','stock':'long','day':'date'}}"),
              CreateRequest.class)
          .toSpec("shop");

  private final RowParser parser = RowParser.forNewLines(SPEC);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{'all':[]}",
        "{'any':[]}",
        "{'not':{'any':[]}}",
        "{'not':{'not':{'all':[{'all':[]}]}}}",
        "{'any':[{'field':'brand','eq':'Elm'},{'all':[]}]}",
        "{'field':'brand','eq':'Elm'},{'all':[]}",
        "{'field':'price'}",
        "{'not':{'field':'price'}}",
        "{'not':{'field':'brand','in':[]}}",
        "{'not':{'field':'stock','in':[1.5]}}",
        "{'any':[{'field':'brand','eq':'Elm'},{'not':{'field':'brand','in':[]}}]}",
        "{'not':{'all':[{'field':'brand','eq':'Elm'},{'field':'brand','in':[]}]}}",
        "{'not':{'field':'price','gte':10,'lte':5}}",
        "{'not':{'field':'stock','gte':5,'lt':5}}",
        "{'not':{'field':'brand','gt':'Oak','lt':'Elm'}}",
        "{'not':{'field':'day','gt':'2025-05-31','lte':'2025-05-31T12:00:00Z'}}"
      })
  void aFilterWithoutAConditionIsRefusedInADeleteAndInALine(String filters) {
    assertThatThrownBy(() -> DeleteRequest.read(deleteOf(filters)).check(SPEC))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST)
        .hasMessageContaining("needs");
    assertThatThrownBy(() -> parser.parseLines(lineIf(filters)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST)
        .hasMessageContaining("needs");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'all':[{'field':'brand','eq':'Elm'}]}",
        "{'field':'brand','in':[]}",
        "{'field':'brand','eq':'Elm'},{'not':{'field':'stock','in':[]}}",
        "{'not':{'any':[{'field':'brand','eq':'Elm'},{'field':'brand','in':[]}]}}",
        "{'not':{'field':'stock','gte':5,'lte':5}}",
        "{'not':{'field':'day','gte':'2025-05-31T12:00:00Z','lte':'2025-05-31'}}",
        "{'any':[{'field':'brand','exists':true},{'field':'brand','exists':false}]}"
      })
  void aFilterWithAConditionIsTaken(String filters) {
    DeleteRequest delete = DeleteRequest.read(deleteOf(filters));
    delete.check(SPEC);
    assertThat(parser.parseLines(lineIf(filters)).getFirst().edit().condition())
        .isEqualTo(delete.filter());
  }

  @ParameterizedTest
  @ValueSource(strings = {"'price':1", "'_patch':true,'price':1", "'_delete':true"})
  void aNullRevisionIsRefused(String rest) {
    assertThatThrownBy(() -> parser.parseLines(json("{'id':'a','_revision':null," + rest + "}")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST)
        .hasMessageContaining("line 1: \"_revision\" is null");
  }

  @Test
  void linesThatAnEarlierReleaseSavedStillRead() {
    var saved = new RowParser(SPEC);
    assertThat(saved.storedLine(json("{'id':'a','_revision':null}")).edit().isNone()).isTrue();
    assertThat(saved.storedLine(lineIf("{'all':[]}")).edit().condition()).hasSize(1);
  }

  private static byte[] deleteOf(String filters) {
    return json("{'filter':[" + filters + "]}");
  }

  private static byte[] lineIf(String filters) {
    return json("{'id':'a','_delete':true,'_if':[" + filters + "]}");
  }

  private static byte[] json(String text) {
    return Shop.bytes(text.replace('\'', '"'));
  }
}
