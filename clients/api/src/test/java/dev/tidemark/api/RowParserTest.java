package dev.tidemark.api;

import static dev.tidemark.api.Shop.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowParserTest {
  private final RowParser parser = new RowParser(Shop.SPEC);

  @Test
  void valuesTakeTheirFieldsTypes() {
    Row row =
        parser
            .parseLines(
                bytes(
                    """
        {"id":"é😀","title":"Oak \\"😀\\"","price":12,"rev":9007199254740993,"in_stock":true,"brand":null,"look":[1,0.5]}
        """))
            .getFirst();
    assertThat(row.id()).isEqualTo("é😀");
    assertThat(row.values())
        .containsEntry("price", 12.0)
        .containsEntry("rev", 9007199254740993L)
        .containsEntry("look", new float[] {1, 0.5f})
        .doesNotContainKey("brand");
    assertThat(row.json())
        .hasToString(
            """
        {"title":"Oak \\"😀\\"","price":12.0,"rev":9007199254740993,"in_stock":true,"look":[1.0,0.5]}""");
  }

  @Test
  void theLinesOfOneIdStayInOrder() {
    List<Row> rows =
        parser.parseLines(
            bytes(
                """
        {"id":"a","rev":1}
        {"id":"b","_delete":true}
        {"id":"a","_delete":true}
        {"id":"b","rev":2,"_delete":false}
        """));
    assertThat(rows)
        .containsExactly(
            parser.row("a", Map.of("rev", 1)),
            Row.deleteOf("b"),
            Row.deleteOf("a"),
            parser.row("b", Map.of("rev", 2)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':'a','_patch':true,'price':12.5,'in_stock':false}",
        " { 'rev' : -7 , 'id' : 'é😀' , '_revision' : 0 }\r",
        "{'id':'a',\t'title':'Oak \\'table\\' \\\\'}",
        "{'i\\u0064':'a','brand':['x','',', ]'],'rev':[]}",
        "{'id':'a','_patch':true,'_upsert':true,'brand':null}",
        "{'id':'a','price':[-0.0,-0,1e3,1.5E-3,7],'rev':3.0}",
        "{'id':'a','rev':[999999999999999999,-9223372036854775808]}",
        "{'id':'a','price':[123456789012345678901234,0.30000000000000004]}",
        "{'id':'a','look':[1,0.1]}",
        "{'id':'a','_delete':true,'_if':[{'field':'rev','eq':1}]}"
      })
  void aSavedLineReadsAsItDidWhenItWasChecked(String line) {
    assertReadsAgain(line);
  }

  @Test
  void aSavedFractionRoundsAsItDidWhenItWasChecked() {
    var dice = new Random(1);
    for (int trial = 0; trial < 50_000; trial++) {
      var number = BigDecimal.valueOf(dice.nextLong() >> dice.nextInt(64), dice.nextInt(20));
      assertReadsAgain("{'id':'a','price':" + number.toPlainString() + "}");
    }
  }

  private void assertReadsAgain(String text) {
    byte[] line = bytes(text.replace('\'', '"'));
    assertThat(parser.storedLine(line).line())
        .as(text)
        .isEqualTo(parser.parseLine(line, 0, line.length).line());
  }

  @Test
  void takesWhatEditorsSave() {
    assertThat(parser.parseLines(bytes("\uFEFF{\"id\":\"a\"}\r\n \r\n\n{\"id\":\"b\"}")))
        .extracting(Row::id)
        .containsExactly("a", "b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      {"title":"x"}                       | "id" is required
      {"id":7}                            | "id" must be a string
      {"id":""}                           | "id" cannot be empty
      {"id":"\\ud800"}                    | surrogate
      {"id":"a","colour":"red"}           | no field "colour"
      {"id":"a","co\\nlour":1}            | no field "co?lour"
      {"id":"a","price":"12"}             | field "price" must be a finite number, not "12"
      {"id":"a","price":1e999}            | field "price" must be a finite number
      {"id":"a","price":NaN}              | bad JSON
      {"id":"a","rev":1.5}                | field "rev" must be a whole number
      {"id":"a","rev":9223372036854775808}| field "rev" must be a whole number
      {"id":"a","rev":9007199254740993.0} | field "rev" must be a whole number
      {"id":"a","in_stock":1}             | field "in_stock" must be true or false
      {"id":"a","brand":[["x"]]}          | field "brand" must be a string, not an array
      {"id":"a","brand":["x",null]}       | field "brand" cannot have null in an array
      {"id":"a","rev":[1,"2"]}            | field "rev" must be a whole number
      {"id":"a","in_stock":[true]}        | field "in_stock" must be true or false, not an array
      {"id":"a","title":"\\udc00x"}       | field "title" holds half of a surrogate pair
      {"id":"a","look":[1]}               | field "look" must be an array of 2
      {"id":"a","look":[1e30,1]}          | field "look" must be an array of 2
      {"id":"a","look":[0,0]}             | field "look" cannot be all zeros
      {"id":"a","rev":1,"rev":2}          | "rev"
      {"id":"a","rev":null,"rev":2}       | "rev" occurs twice
      {"id":"a","id":"b"}                 | "id" occurs twice
      {"id":"a","brand":{"x":[1]}}        | field "brand" must be a string, not an object
      {"id":"a","look":[1,[2]]}           | field "look" must be an array of 2
      {"id":"a","_delete":true,"rev":"x"} | field "rev" must be a whole number
      {"id":"a","_upsert":true}           | "_upsert" needs "_patch": true
      {"id":"a","_patch":1}               | "_patch" must be true or false
      {"id":"a","_patch":true,"_delete":true} | cannot be both
      {"id":"a","_revision":-1}           | "_revision" must be from 0
      {"id":"a","_revision":"7"}          | "_revision" must be a whole number
      {"id":"a","_if":[]}                 | needs at least one filter
      {"id":"a","_if":[null]}             | cannot hold null
      {"id":"a","_if":[{"field":"x","eq":1}]} | no field "x"
      {"id":"a","_delete":"yes"}          | "_delete" must be true or false
      {"id":"a"} {"id":"b"}               | nothing after it
      [{"id":"a"}]                        | one JSON object on each line
      {"id":"a"                           | ends too soon
      {"id":"a","look":[[[[[[[[[[[[[[[[[[ | nested more than 16
      """)
  void aBadLineIsNamedWithItsCause(String line, String cause) {
    assertThatThrownBy(() -> parser.parseLines(bytes("{\"id\":\"fine\"}\n\n" + line)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST)
        .hasMessageStartingWith("line 3: ")
        .hasMessageContaining(cause);
  }

  /** The id is Latin-1, overlong, and an encoded surrogate. */
  @ParameterizedTest
  @ValueSource(strings = {"e9", "c0af", "eda080"})
  void refusesWhatIsNotUtf8(String id) {
    assertThatThrownBy(
            () -> parser.parseLines(HexFormat.of().parseHex("7b226964223a22" + id + "227d")))
        .hasMessage("line 1: the text is not valid UTF-8");
  }

  @Test
  void limitsCountBytes() {
    assertThat(parser.row("é".repeat(256), Map.of()).id()).hasSize(256);
    assertThatThrownBy(() -> parser.row("é".repeat(257), Map.of()))
        .hasMessageContaining("512 bytes");
    assertThatThrownBy(() -> parser.row("a", Map.of("brand", "x".repeat(4097))))
        .hasMessageContaining("4096 bytes");
    assertThatThrownBy(
            () ->
                parser.parseLines(
                    bytes("{\"id\":\"a\",\"title\":\"" + "x".repeat(1 << 20) + "\"}")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE);
  }

  @Test
  void anEmptyBodyIsRefused() {
    assertThatThrownBy(() -> parser.parseLines(bytes("\n"))).hasMessageContaining("no rows");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 9, 100})
  void aRowOfAWideCollectionHasItsValuesHoweverFewTheyAre(int count) {
    List<Field> fields =
        IntStream.range(0, 100).mapToObj(at -> Field.of("f" + at, FieldType.LONG)).toList();
    var values = new LinkedHashMap<String, Object>();
    IntStream.range(0, count).forEach(at -> values.put("f" + (99 - at), (long) at));

    Row row = new RowParser(CreateRequest.of(1, 1, fields).toSpec("wide")).row("id", values);

    assertThat(row.values()).containsExactlyEntriesOf(values);
    assertThat(row.values().get("f0")).isEqualTo(values.get("f0"));
  }
}
