package dev.tidemark.cli.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/**
 * Where an input has two readings, the import stops and names the flag that settles it. A tilde
 * ends a line of these inputs.
 */
class GuessesTest extends FilesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id\tprice~a\t1.299~",
        "id|price~a|1.299~",
        "id;price~a;1.299~",
        "id\tprice~a\t1.299 €~",
        "{'id':'a','price':'1.299'}",
        "<r><item><id>a</id><price>1.299 EUR</price></item></r>"
      })
  void aPointBeforeThreeDigitsNeedsProof(String file) throws IOException {
    assertThatThrownBy(() -> lines(file)).hasMessageContainingAll("1.299", "--decimal comma");
    assertThat(lines(file, "--decimal=COMMA")).containsExactly("a {'price':1299.0}");
    assertThat(lines(file, "--decimal=POINT")).containsExactly("a {'price':1.299}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,price~a,1.299~",
        "{'id':'a','price':1.299}",
        "id\tprice~a\t1.299~b\t0.250~",
        "id|price~a|1.299~b|12.5~",
        "<r><item id='a' price='1.299'/><item id='b' price='4.50'/></r>"
      })
  void whichCommasOrAnotherNumberGive(String file) throws IOException {
    assertThat(lines(file)).startsWith("a {'price':1.299}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          id,price~a,Rp 15.000~            | COMMA
          id,price~a,15.000 €~b,899 €~     | COMMA
          id,price,stars~a,$15.000,4.5~    | COMMA
          id;price;stars~a;15.000 ₫;4.5~   | COMMA
          id;price;stars~a;¥15,000;4,5~    | POINT
          """)
  void butOnlyItsOwnColumnGivesMoneyThreeDecimals(String file, String mark) throws IOException {
    assertThatThrownBy(() -> lines(file)).hasMessageContainingAll("15000", "--decimal comma");
    String rest = file.replaceAll("4[.,]5", "4");
    assertThat(lines(rest, "--decimal=" + mark).getFirst()).contains("'price':15000.0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          id,price~a,$1.299~b,$0.045~       | 1.299
          id,price~a,1.299 €~b,1.35 €~      | 1.299
          id,price,stars~a,'$1,299',4.5~    | 1299.0
          id;price;stars~a;1.299 €;4,5~     | 1299.0
          """)
  void whileAnyColumnCanShowThatItsMarkGroupsThousands(String file, String price)
      throws IOException {
    assertThat(lines(file).getFirst()).contains("'price':" + price);
  }

  @Test
  void unlessTheTablesNumbersDisagree() {
    assertThatThrownBy(() -> lines("id,a,b,price~x,1.5,'2,5',1.299~"))
        .hasMessageContaining("--decimal comma");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          5/31/65        | 65-05-31
          31.05.30       | 30-05-31
          31-May-69      | 69-05-31
          May 31, 45     | 45-05-31
          5/31/50 9:30   | 50-05-31T09:30
          """)
  void aYearThatProgramsReadDifferentlyNeedsItsCentury(String written, String rest)
      throws IOException {
    String file = "id\tborn~a\t" + written;

    assertThatThrownBy(() -> lines(file)).hasMessageContainingAll(written, "--first-year");
    assertThat(lines(file, "--first-year=1930")).containsExactly("a {'born':'19" + rest + "'}");
    assertThat(lines(file, "--first-year=2000")).containsExactly("a {'born':'20" + rest + "'}");
  }

  @Test
  void otherYearsNeedNoneAndFollowOneThatIsGiven() throws IOException {
    String file = "id,at~a,5/31/70~b,5/31/29~c,5/31/1965";

    assertThat(lines(file))
        .containsExactly("a {'at':'1970-05-31'}", "b {'at':'2029-05-31'}", "c {'at':'1965-05-31'}");
    assertThat(lines(file, "--first-year=1920")).contains("b {'at':'1929-05-31'}");
  }

  @Test
  void aFirstYearHasFourDigits() {
    assertThatThrownBy(() -> read("id\na\n", "--first-year=30"))
        .hasMessageEndingWith("give a year of four digits, such as 1930");
  }

  @Test
  void anObjectThatListsProductsIsARowOnTheUsersWord() throws IOException {
    assertThat(read("{'id':'set','products':[{'id':'a'}]}", "--flatten=products"))
        .containsExactly("set {'products.id':'a'}");
  }

  @Test
  void numbersBecomeDatesOnlyInAFieldOfDates() throws IOException {
    String file = "id,stock_on_hand\na,45500.5\nb,23893\n";

    assertThatThrownBy(() -> read(file))
        .hasMessageContainingAll("--field stock_on_hand:date", "--field stock_on_hand:double");
    try (RowSource source = open(file)) {
      var fields = source.inferFields(List.of(Field.of("stock_on_hand", FieldType.DATE)));
      assertThat(rowsOf(source, define(fields)))
          .containsExactly(
              "a {'stock_on_hand':'2024-07-27T12:00'}", "b {'stock_on_hand':'1965-05-31'}");
    }
    assertThatThrownBy(() -> read(file + "c,1\n")).hasMessageContaining("stock_on_hand:date");
    assertThat(read(file + "c,1\nd,2\n")).hasSize(4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'Titel':{'a':'Oak','b':'Elm'},'Marke':{'a':'X','b':'Y'}}              | .
          {'maat':{'a':38,'b':'M'},'nr':{'a':7,'b':'X'}}                         | .
          {'products':{'nom':{'a':'Oak','b':'Elm'},'genre':{'a':'X','b':'Y'}}}   | products
          {'n':2,'data':{'nom':{'a':'Oak','b':'Elm'},'genre':{'a':'X','b':'Y'}}} | data
          """)
  void keysAreIdsOnlyOnTheUsersWord(String file, String name) throws IOException {
    assertThatThrownBy(() -> read(file))
        .hasMessageContainingAll("columns", "--rows \"" + name + "\"");
    assertThat(read(file, "--rows=" + name)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'products':[{'id':'a','t':'x'}],'bundles':[{'id':'b','t':'y'}]}",
        "{'sets':{'new':[{'id':'b'},{'id':'c'}]},'products':[{'id':'a','t':'x'}]}",
        "{'products':{'k':{'id':'a','t':'x'}},'bundles':[{'id':'b','t':'y'}]}",
        "{'products':[{'id':'a','t':'x'}],'pad':'%s','bundles':[{'id':'b','t':'y'}]}",
        "{'products':{'k':{'id':'a','t':'x'}},'pad':'%s','bundles':{'m':{'id':'b'}}}",
        "{'id':'export-7','products':[{'id':'a','t':'x'}]}",
        "<r><all><products id='a' t='x'/></all><sets><set id='b' t='y'/></sets></r>",
        "<r><group id='1'><products id='a' t='x'/></group><group id='2'/></r>"
      })
  void nothingThatHasAnIdIsLeftOutUnasked(String form) throws IOException {
    String file = form.formatted("x".repeat(2 << 20));

    assertThatThrownBy(() -> read(file)).hasMessageContainingAll("products", "--rows");
    assertThat(read(file, "--rows=products")).containsExactly("a {'t':'x'}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "A-1,Oak,4~sku,title,stock~z,Ash,5",
        "#1001,,4~sku,title,stock~z,Ash,5",
        "A-1;Oak;4;~sku;title;stock~z;Ash;5",
        "A-1~sku~z"
      })
  void norIsALineAboveTheHeaderThatCouldBeARow(String file) throws IOException {
    assertThatThrownBy(() -> lines(file, "--id=sku"))
        .hasMessageContainingAll("line 1", "--header-line 2");
    assertThat(lines(file, "--id=sku", "--header-line=2")).hasSize(1);
  }

  @Test
  void aHeaderMayBeAnyWayDownIfItsLineIsNamed() throws IOException {
    assertThatThrownBy(() -> lines("a,b~".repeat(30) + "id,n~1,2~2", "--header-line=31"))
        .hasMessageStartingWith("line 33: the header has 2 columns");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,tags~a,'Rugs, mats'~b,Rugs|Sale",
        "id,tags~a,'Rugs, mats'~b,'Rugs, mats|Sale'",
        "id,tags~a,'Rugs, mats'~b,Rugs;Sale"
      })
  void aListHasOneSeparator(String file) throws IOException {
    assertThatThrownBy(() -> lines(file)).hasMessageContainingAll("line 3", "--split 'tags=,'");
    assertThat(lines(file, "--split=tags=|")).startsWith("a {'tags':['Rugs, mats']}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,n~a,1~b,2~",
        "id\tn~a\t1~b\t2~",
        "{'id':'a','n':1}~{'id':'b','n':2}~",
        "[{'id':'a','n':1}]~[{'id':'b','n':2}]~"
      })
  void aReplacementTakesNoStreamThatWouldLookWholeIfCut(String text) throws IOException {
    assertThatThrownBy(() -> replaceFromPipe(bytesOf(text)))
        .hasMessageContainingAll("cut short", "--assume-complete");
    assertThat(replaceFromPipe(bytesOf(text), "--assume-complete")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[~{'id':'a'},~{'id':'b'}~]",
        "{'items':[~{'id':'a'},~{'id':'b'}~]}",
        "<r>~<item id='a'/>~<item id='b'/>~</r>",
        "gzip id~a~b~"
      })
  void butOneThatShowsEveryCut(String text) throws IOException {
    byte[] whole = text.startsWith("gzip ") ? gzip(bytesOf(text.substring(5))) : bytesOf(text);

    assertThat(replaceFromPipe(whole)).containsExactly("a {}", "b {}");
    for (int length = 0; length < whole.length; length++) {
      byte[] cut = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> replaceFromPipe(cut)).isInstanceOf(ImportException.class);
    }
  }

  private List<String> lines(String file, String... flags) throws IOException {
    return read(file.replace('~', '\n'), flags);
  }

  private List<String> replaceFromPipe(byte[] bytes, String... flags) throws IOException {
    ReadOptions options = CommandLine.populateCommand(new ReadOptions(), flags);
    options.replacing = true;
    var pipe = new ByteArrayInputStream(bytes);
    try (var source = new RowSource(Path.of("-"), pipe, options, (_, _, _) -> {}, doubts::add)) {
      return rowsOf(source, specOf(source));
    }
  }

  private static byte[] bytesOf(String text) {
    return text.replace('~', '\n').replace('\'', '"').getBytes(UTF_8);
  }

  private static byte[] gzip(byte[] plain) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var zipped = new GZIPOutputStream(bytes)) {
      zipped.write(plain);
    }
    return bytes.toByteArray();
  }
}
