package dev.tidemark.cli.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.RowParser;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the first rows look like does not make later ones fail, or sort as text. */
class LaterRowsTest extends FilesTest {
  private static final String HEADER = "id,depth,size,ean,rebate,ends\n";
  private static final String MONDAY = HEADER + "1,40,38,4006381333931,,\n";

  @Test
  void tomorrowsFileFits() throws IOException {
    assertThat(
            readInto(fieldsOf(MONDAY), HEADER + "1,40.5,XL,0012345678905,7.5,31/12/2025\n", false))
        .containsExactly(
            "1 {'depth':40.5,'size':'XL','ean':'0012345678905','rebate':7.5,'ends':'2025-12-31'}");
  }

  @Test
  void aColumnThatMayBeARenamedOneIsNotAdded() {
    assertThatThrownBy(() -> readInto(fieldsOf(MONDAY), "id,deep,size,ean\n1,40,38,1\n", false))
        .hasMessageContaining("column \"deep\" is none of the fields");
  }

  @Test
  void onlyAReplacementWidensAField() throws IOException {
    List<Field> fields = List.of(Field.of("price", FieldType.LONG));
    assertThat(readInto(fields, "id,price\n1,2.50\n", true)).containsExactly("1 {'price':2.5}");
    assertThatThrownBy(() -> readInto(fields, "id,price\n1,2.50\n", false))
        .hasMessageContaining("--replace makes it a double");
  }

  @Test
  void aFileSettlesItsConventionsForACollectionThatExists() throws IOException {
    List<Field> fields = List.of(Field.of("n", FieldType.LONG), Field.of("at", FieldType.DATE));
    assertThat(readInto(fields, "id;n;at\n1;1.300;1/2/2025\n2;1.300.000;1/20/2025\n", false))
        .startsWith("1 {'n':1300,'at':'2025-01-02'}");
  }

  @Test
  void aStreamAddsAFieldWhenItsColumnIsFirstFilled() throws IOException {
    String text =
        "id,title,ends\n" + "1,Oak,\n".repeat(10_500) + "2,Ash,1/2/2025\n3,Elm,20/2/2025\n";
    var bytes = new ByteArrayInputStream(text.getBytes(UTF_8));
    var rows = new ArrayList<String>();
    try (var source =
        new RowSource(Path.of("-"), bytes, new ReadOptions(), (_, _, _) -> {}, _ -> {})) {
      var fields = new ArrayList<>(source.inferFields(List.of()));
      source.forEach(
          define(fields),
          line -> rows.add(shown(new RowParser(define(fields)).storedLine(line.json()))),
          () -> {},
          field -> {
            fields.add(field);
            return define(fields);
          });
      assertThat(fields).endsWith(Field.of("ends", FieldType.DATE));
    }
    assertThat(rows)
        .hasSize(10_502)
        .endsWith("2 {'title':'Ash','ends':'2025-02-01'}", "3 {'title':'Elm','ends':'2025-02-20'}");
  }

  private List<Field> fieldsOf(String file) throws IOException {
    try (RowSource source = open(file)) {
      return source.inferFields(List.of());
    }
  }

  private List<String> readInto(List<Field> fields, String file, boolean replace)
      throws IOException {
    try (RowSource source = open(file)) {
      return rowsOf(source, define(source.fit(fields, replace, FilesTest::define).fields()));
    }
  }
}
