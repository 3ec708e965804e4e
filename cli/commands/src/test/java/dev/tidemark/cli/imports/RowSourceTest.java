package dev.tidemark.cli.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class RowSourceTest {
  private static final List<Field> FIELDS =
      List.of(Field.of("title", FieldType.TEXT), Field.of("unit_price", FieldType.DOUBLE));
  private static final CollectionSpec SPEC = CreateRequest.of(1, 1, FIELDS).toSpec("shop");
  private static final List<String> ROWS =
      List.of("7 {\"title\":\"Café table\",\"unit_price\":1234.5}", "8 {\"title\":\"Lamp\"}");

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,title,unit_price\n7,Café table,1234.5\n8,Lamp,\n",
        "\uFEFFid,title,unit_price\r\n7,Café table,1234.5\r\n8,Lamp,",
        "id,title,unit_price\r7,Café table,1234.5\r8,Lamp,\r",
        "sep=;\nid;title;unit_price\n7;Café table;1.234,5\n8;Lamp;\n",
        "id\ttitle\tunit_price\n7\tCafé table\t1 234,500\n8\tLamp\t\n",
        "Prices, \"spring\n\n,ID,Title,Unit Price,\n,7,Café table,\"1,234.5\",\n,,,,\n,8,Lamp,,\n",
        "id, title, unit_price\n7, \"Café table\" , 1.2345E3\nid, title, unit_price\n8, Lamp , \n \n",
        "{\"id\":\"7\",\"title\":\"Café table\",\"unit_price\":1234.5}\n\n{\"id\":8,\"title\":\"Lamp\"}",
        "[\n{\"id\":7,\n\"title\":\"Café table\",\"unit_price\":\"1234.5\"},{\"id\":8,\"title\":\"Lamp\",\"unit_price\":null}]"
      })
  void readsTheSameRowsHoweverTheyWereSaved(String text) throws IOException {
    assertThat(read(text.getBytes(UTF_8))).isEqualTo(ROWS);
    assertThat(read(gzip(text))).isEqualTo(ROWS);
  }

  static Stream<Arguments> faults() {
    String header = "id,title,unit_price\n";
    return Stream.of(
        arguments("", "the input is empty"),
        arguments("sku,title\n1,a\n", "line 1: no column is called \"id\""),
        arguments("id,colour\n1,red\n", "line 2: column \"colour\" is none of the fields"),
        arguments("id,title,Title\n1,a,b\n", "line 2: two columns fill field \"title\""),
        arguments(
            header + "1,\"a\nb\",2\n2,c,n/a\n", "line 4: field \"unit_price\" must be a number"),
        arguments(header + "1,a,\"1,234\"\n", "line 2: \"1,234\" is 1234 with --decimal point"),
        arguments("id;unit_price\n1;1.234\n", "line 2: \"1.234\" is 1.234 with --decimal point"),
        arguments(
            header + "1,a,2\n2,b,1,5\n", "line 3: the header has 3 columns, and this row has 4"),
        arguments(header + "1,a,2\n2,b", "line 3: the header has 3 columns, and this row has 2"),
        arguments(header + "1,a,2\n\n,Total,3\n", "line 4: it has no id"),
        arguments("id,title\n1,a\n2,\"b\n3,c\n", "line 3: a quoted value does not end"),
        arguments("id,title\n1,\"" + "a\n".repeat(3 << 20), "line 2: the row is too long"),
        arguments("{\"id\":\"1\"}\n{\"id\":\"2\",}\n", "line 2: bad JSON"),
        arguments("{\"id\":\"1\"}\n{\"id\":1.5}\n", "line 2: the id must be a string"),
        arguments("{\"id\":\"1\"}\n7\n", "line 2: expected a JSON object"),
        arguments("id,title\n4.00638E+12,a\n", "line 2: a spreadsheet has rounded the id"),
        arguments("PK\u0003\u0004", "this is a workbook"));
  }

  @ParameterizedTest
  @CsvSource({
    "504152311504150000, a Parquet file",
    "4152524f57310000ff, an Arrow file",
    "4f626a010416617672, an Avro file",
    "53514c69746520666f726d617420330010, an SQLite database",
    "d0cf11e0a1b11ae100, a workbook",
    "28b52ffd2405290000, compressed with Zstandard",
    "fd377a585a000004e6, compressed with xz",
    "425a683931415926535900, compressed with bzip2"
  })
  void aFileThatIsNoTextIsCalledWhatItIs(String start, String name) {
    assertThatThrownBy(() -> read(HexFormat.of().parseHex(start)))
        .hasMessageStartingWith("this is " + name);
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("faults")
  void namesTheLineAndTheCause(String text, String message) {
    assertThatThrownBy(() -> read(text.getBytes(UTF_8)))
        .isInstanceOf(ImportException.class)
        .hasMessageStartingWith(message);
  }

  @Test
  void flagsSettleWhatIsAmbiguous() throws IOException {
    String text = "sku;Név;unit_price;note\n7;Café table;1.234,500;x\n8;Lamp;n/a;y\n";
    byte[] bytes = text.getBytes(Charset.forName("windows-1252"));
    assertThatThrownBy(() -> read(bytes, "--id=sku")).hasMessageContaining("--encoding");
    assertThat(
            read(
                bytes,
                "--id=sku",
                "--encoding=windows-1252",
                "--decimal=COMMA",
                "--null=n/a",
                "--ignore=note",
                "--rename=Név=title"))
        .isEqualTo(ROWS);
  }

  @Test
  void refusesATruncatedArchive() throws IOException {
    byte[] whole = gzip("id,title\n" + "1,a\n".repeat(100_000));
    assertThatThrownBy(() -> read(Arrays.copyOf(whole, whole.length - 20)))
        .hasMessageContaining("cut short");
  }

  @Test
  void infersFieldsFromEveryRow() throws IOException {
    String text =
        "id,Title,brand,zip,stock,Unit Price,sold,given\n"
            + "1,Oak table,Elm & Co,12345,3,10,TRUE,1\n".repeat(20_000)
            + "2,Pine chair,Elm & Co,01234,,9.5,false,2\n";
    try (RowSource source = open(text.getBytes(UTF_8))) {
      assertThat(source.inferFields(List.of(Field.of("given", FieldType.KEYWORD))))
          .containsExactly(
              Field.of("given", FieldType.KEYWORD),
              Field.of("Title", FieldType.TEXT),
              Field.of("brand", FieldType.KEYWORD),
              Field.of("zip", FieldType.KEYWORD),
              Field.of("stock", FieldType.LONG),
              Field.of("unit_price", FieldType.DOUBLE),
              Field.of("sold", FieldType.BOOLEAN));
    }
  }

  private List<String> read(byte[] content, String... flags) throws IOException {
    var rows = new ArrayList<String>();
    try (RowSource source = open(content, flags)) {
      source.forEach(SPEC, (row, _) -> rows.add(row.id() + " " + row.json()), () -> {});
    }
    return rows;
  }

  private RowSource open(byte[] content, String... flags) throws IOException {
    ReadOptions options = CommandLine.populateCommand(new ReadOptions(), flags);
    return new RowSource(
        Files.write(dir.resolve("rows"), content), options, (_, _, _) -> {}, _ -> {});
  }

  private static byte[] gzip(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var zipped = new GZIPOutputStream(bytes)) {
      zipped.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
