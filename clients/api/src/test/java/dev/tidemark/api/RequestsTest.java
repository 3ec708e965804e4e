package dev.tidemark.api;

import static dev.tidemark.api.Shop.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestsTest {
  static final String SEARCH =
      """
      {"text": "oak table", "filter": [{"field": "price", "gte": 10, "lt": 90.5}, {"field": "brand", "in": ["Elm"]},
        {"field": "rev", "eq": 0}, {"field": "in_stock", "exists": false}],
       "sort": [{"field": "price", "order": "desc"}, {"field": "rev"}], "facets": ["brand"], "facet_size": 5, "limit": 0,
       "ids": [], "min_version": 7, "min_change": 41, "timeout_ms": 50, "cursor": "x", "pin": true, "explain": true}""";

  private static SearchRequest search(String json) {
    return Json.read(bytes(json), SearchRequest.class).check(Shop.SPEC);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'field':'price','gte':1,'lt':null}",
        "{'field':'brand','eq':null,'exists':true}",
        "{'any':[{'not':{'field':'brand','in':null,'gt':'a'}}]}",
        "{'field':'brand','in':[null]}"
      })
  void aNullConditionDoesNotWidenADelete(String filter) {
    byte[] body = bytes("{'filter':[%s]}".formatted(filter).replace('\'', '"'));

    assertThatThrownBy(() -> DeleteRequest.read(body))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST);
  }

  @Test
  void aNullInAListIsRefusedAsAnyOtherValueOfTheWrongType() {
    byte[] body = bytes("{\"filter\":[{\"field\":\"brand\",\"eq\":[null]}]}");

    assertThatThrownBy(() -> DeleteRequest.read(body).filter().getFirst().check(Shop.SPEC))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'field':'price','gte':1,'lt':null}",
        "{'any':[{'not':{'field':'brand','eq':null,'gt':'a'}}]}"
      })
  void norTheConditionOfANewLine(String filter) {
    byte[] line =
        bytes("{'id':'a','_delete':true,'_if':[%s]}".formatted(filter).replace('\'', '"'));

    assertThatThrownBy(() -> RowParser.forNewLines(Shop.SPEC).parseLines(line))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST)
        .hasMessageContaining("is null");
    assertThat(new RowParser(Shop.SPEC).parseLines(line)).as("a saved one").hasSize(1);
  }

  @Test
  void aRangeOfTheJavaClientMayStillBeOpen() {
    var delete = new DeleteRequest(List.of(Filter.between("brand", "a", null)));

    assertThat(DeleteRequest.read(Json.write(delete))).isEqualTo(delete);
  }

  @Test
  void everyKeyOfASearchIsReadAndSurvivesForwarding() {
    SearchRequest expected =
        SearchRequest.builder()
            .text("oak table")
            .filter(
                List.of(
                    new Filter("price", null, null, null, 10.0, 90.5, null, null),
                    Filter.in("brand", List.of("Elm")),
                    Filter.eq("rev", 0L),
                    Filter.exists("in_stock", false)))
            .sort(List.of(Sort.desc("price"), Sort.asc("rev")))
            .facets(List.of("brand"))
            .facetSize(5)
            .limit(0)
            .ids(List.of())
            .minVersion(7)
            .minChange(41)
            .timeoutMs(50)
            .cursor("x")
            .pin(true)
            .explain(true)
            .build();
    assertThat(search(SEARCH)).isEqualTo(expected).isEqualTo(expected.toBuilder().build());
    assertThat(Json.read(Json.write(expected), SearchRequest.class).check(Shop.SPEC))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "{}", "{\"text\":null,\"limit\":null,\"filter\":null,\"min_version\":null}"})
  void everyKeyOfASearchIsOptional(String json) {
    assertThat(search(json)).isEqualTo(SearchRequest.builder().limit(10).build());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'boost':{'field':'rev','weight':1.0}",
        "'boost':[{'field':'rev','weight':1.0},{'weight':-2.0,'filter':[{'field':'rev','gt':1}]}]",
        "'facets':['brand',{'field':'price','ranges':[10,50.5],'count':'rows','name':'bands'}]",
        "'scope':[{'field':'brand','eq':'Elm'}],'phrases':['a b'],'without':['c'],'promote':['d']"
      })
  void aShopsKeysAreWrittenAsTheyWereRead(String keys) {
    String json = keys.replace('\'', '"');
    assertThat(Json.MAPPER.writeValueAsString(search("{" + json + "}"))).contains(json);
  }

  @Test
  void aLongTimeoutIsCutRatherThanRefused() {
    assertThat(search("{\"timeout_ms\": 600000}").timeoutMs()).isEqualTo(Limits.MAX_TIMEOUT_MS);
  }

  @Test
  void aLookUpReturnsAllItsIds() {
    assertThat(SearchRequest.builder().ids(Collections.nCopies(25, "a")).build().limit())
        .isEqualTo(25);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      {"txt":"a"}                                  | txt: unknown key. The keys here are boost,
      {"text":5}                                   | text: expected a string
      {"limit":"5"}                                | limit: expected a whole number
      {"limit":1.5}                                | limit: expected a whole number
      {"limit":1001}                               | limit must be from 0 to 1000, not 1001
      {"limit":99999999999}                        | limit: the number is out of range
      {"facets":"brand"}                           | facets: expected an array
      {"facets":[null]}                            | facets cannot hold null
      {"facets":["title"]}                         | facets: field "title" is not a keyword
      {"sort":[{"field":"price","order":"up"}]}    | sort[0].order: expected one of "asc", "desc"
      {"sort":[{"field":"_score","order":"asc"}]}  | _score can only be sorted in descending order
      {"facets":[5]}                               | facets[0]: expected
      {"facets":[{"field":"rev","prefix":"1"}]}    | is not a keyword, as prefix needs
      {"facets":[{"field":"brand","ranges":["m"]}]}| is not a number or date, as ranges needs
      {"facets":[{"field":"rev","ranges":[]}]}     | facets[0]: ranges must hold at least one bound
      {"facets":[{"field":"rev","count":"groups"}]}| counting groups needs group_by
      {"facets":["rev",{"field":"rev","ranges":[1]}]} | so give one a name
      {"boost":{"weight":2}}                       | either field or filter is required
      {"boost":[null]}                             | boost cannot hold null
      {"boost":[{"filter":[{"field":"x","eq":1}]}]}| the collection has no field "x"
      {"scope":[{"field":"price"}]}                | scope: filter: field "price" needs one of eq
      {"promote":[""]}                             | an id in promote
      {"without":"oak"}                            | without: expected an array
      {"sort":[{"field":"size"}]}                  | sort: the collection has no field "size"
      {"filter":[{"gte":1}]}                       | filter[0]: field is required
      {"filter":[{"field":"price"}]}               | needs one of eq
      {"filter":[{"field":"price","ge":1}]}        | filter[0].ge: unknown key
      {"filter":[{"field":"price","gte":"1"}]}     | field "price" must be a finite number
      {"filter":[{"field":"in_stock","gt":false}]} | has no ranges
      {"vector":{"field":"look","values":[1]}}     | array of 2
      {"vector":{"field":"look","values":[1,null]}}| vector.values[1]
      {"vector":{"field":"price","values":[1]}}    | is not a vector
      {"limit":1,"limit":2}                        | "limit"
      {} {}                                        | one JSON object
      null                                         | a JSON object is required
      []                                           | one JSON object
      {'text':1}                                   | bad JSON near character
      """)
  void aBadSearchNamesItsKey(String json, String message) {
    assertThatThrownBy(() -> search(json))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST)
        .hasMessageContaining(message);
  }

  @Test
  void aDefinitionTakesDefaults() {
    assertThat(Shop.SPEC.copies()).isEqualTo(2);
    assertThat(Shop.SPEC.fields())
        .startsWith(Field.of("title", FieldType.TEXT))
        .endsWith(new Field("look", FieldType.VECTOR, 2));
    assertThat(Shop.SPEC.indexes())
        .isEqualTo(
            Map.of(
                "title",
                new IndexSettings.Text("folded", 2),
                "look",
                new IndexSettings.Vector(16, 100)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      {}                                                    | fields is required
      {"fields":[]}                                         | fields: expected one JSON object
      {"fields":{"a":"int"}}                                | fields.a: expected one of "text"
      {"fields":{"a":null}}                                 | fields.a: expected one of "text"
      {"fields":{"a":"vector"}}                             | fields.a.dimensions must be from 1
      {"fields":{"id":"keyword"}}                           | "id" is part of every row
      {"fields":{"_a":"keyword"}}                           | field name "_a"
      {"fields":{},"shards":0}                              | shards must be from 1 to 256
      {"fields":{},"copies":0}                              | copies must be from 1
      {"fields":{"a":"long"},"indexes":{"a":{}}}            | field "a" has no index
      {"fields":{"a":"text"},"indexes":{"a":{"m":4}}}       | takes analyzer
      {"fields":{"a":"text"},"indexes":{"a":{"analyzer":""}}} | analyzer must be one of
      """)
  void aBadDefinitionNamesItsKey(String json, String message) {
    assertThatThrownBy(() -> Json.read(bytes(json), CreateRequest.class).toSpec("shop"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "..", "a/b", "a b", "-a", "é", "a\n"})
  void aCollectionsNameIsPlain(String name) {
    assertThatThrownBy(() -> Checks.collectionName(name)).hasMessageContaining("collection name");
  }

  @Test
  void aReplyKeepsItsRowsExactlyAndMayHaveNewKeys() {
    String row = "{\"rev\":9007199254740993,\"price\":0.1,\"title\":\"\\\"😀\"}";
    String hit = "{\"id\":\"a\",\"score\":1.5,\"row\":" + row + "}";
    Hit read = Json.REPLIES.readValue("{\"later\":1," + hit.substring(1), Hit.class);
    assertThat(read.row()).hasToString(row);
    assertThat(Json.write(read)).isEqualTo(bytes(hit));
  }

  /** A node could not pass such a request on to another, and answered 500. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'filter':[{'field':'brand','eq':'oak HALF'}]}",
        "{'filter':[{'field':'HALF','eq':'oak'}]}",
        "{'facets':['HALF']}",
        "{'cursor':'HALF'}",
        "{'weights':{'HALF':1}}"
      })
  void halfOfACharacterIsRefusedWhereverItStands(String json) {
    byte[] body = bytes(json.replace('\'', '"').replace("HALF", "\\ud83d"));
    assertThatThrownBy(() -> Json.read(body, SearchRequest.class))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST)
        .hasMessageContaining("surrogate pair");
  }
}
