package dev.tidemark.cli.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.known.KnownBug;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every value is saved as it was written, or refused by name, wherever in the input it comes. */
class MisreadsTest extends FilesTest {
  /** More rows than a look at a stream sees. */
  private static final int MANY = 10_100;

  private final List<String> saved = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(
      strings = {"id,n\n1,1299\n2,12", "id\tn\r\n1\t1299\r\n2\t12", "id;n\r1;1299\r2;'12'"})
  void aStreamsLastLineNeedsItsLineEnd(String text) throws IOException {
    assertThat(read(text)).as("in a file").hasSize(2);
    assertThatThrownBy(() -> pipe(text)).hasMessageContaining("no line end");
    assertThat(saved).isEmpty();
  }

  @Test
  void theWholeLinesBeforeItAreSaved() {
    assertThatThrownBy(() -> pipe("id,n\n" + "1,1299\n".repeat(MANY) + "2,12"))
        .hasMessageContaining("no line end");
    assertThat(saved).hasSize(MANY).containsOnly("1 {'n':1299.0}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{'id':1,'n':2}", "id,n\n1,2\n ", "<r><item><id>1</id><n>2</n></item></r>"})
  void aStreamThatShowsItsOwnEndNeedsNone(String text) throws IOException {
    assertThat(pipe(text)).containsExactly("1 {'n':2.0}");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6, 12})
  void anArchiveThatIsCutInALaterMemberIsRefused(int bytesOfIt) throws IOException {
    byte[] first = gzip("id,n\n1,1\n");
    var both = new ByteArrayOutputStream();
    both.write(first);
    both.write(gzip("2,2\n"));
    assertThat(readBytes(both.toByteArray())).hasSize(2);
    assertThatThrownBy(() -> readBytes(Arrays.copyOf(both.toByteArray(), first.length + bytesOfIt)))
        .hasMessageContaining("cut short or damaged");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "Item #,Item/7,Oak                  | --id=Item #         | 7 {'Item':'Oak'}",
        "Item,Item #/Oak,7                  | --id=item #         | 7 {'Item':'Oak'}",
        "{'Item #':7,'Item':'Oak'}          | --id=Item #         | 7 {'Item':'Oak'}",
        "_id,id/x,7                         | --id=id             | 7 {'column_id':'x'}",
        "{'_id':'x','ID':7}                 | --id=id             | 7 {'column_id':'x'}",
        "id,Off,Off %/7,12,10               | --ignore=Off %      | 7 {'Off':12.0}",
        "id,Off %,Off/7,10,12               | --ignore=off        | 7 {'off':10.0}",
        "id,Off,Off %/7,12,10               | --rename=Off %=part | 7 {'Off':12.0,'part':10.0}",
        "id,Off %,Off/7,10,12               | --id=id             | 7 {'off_percent':10.0,'Off':12.0}",
        "id,Price (€),Price ($)/7,5,6       | --id=id             | 7 {'price_euro':5.0,'price_dollar':6.0}",
        "Item #,Unit Price ($)/7,5          | --id=item           | 7 {'unit_price':5.0}"
      })
  void aNameStandsForTheClosestColumnAlone(String file, String flag, String row)
      throws IOException {
    assertThat(read(file.replace('/', '\n'), flag)).containsExactly(row);
  }

  @Test
  void aNameThatFitsTwoColumnsAlikeIsRefused() {
    assertThatThrownBy(() -> read("id,Off %,Off $\n7,1,2\n", "--ignore=off"))
        .hasMessageContaining("\"off\" could be \"Off %\" or \"Off $\"");
  }

  @Test
  void aColumnFindsItsFieldWithoutItsNamesake() throws IOException {
    assertThat(readInto(doubles("price_euro", "price_dollar"), "id,Price ($)\n7,6\n", "--patch"))
        .containsExactly("7 {'price_dollar':6.0}");
  }

  @Test
  void twoCurrenciesDoNotShareAField() {
    String file = "{'id':1,'Price ($)':6}\n{'id':2,'Price (€)':5}\n";
    assertThatThrownBy(() -> readInto(doubles("price"), file))
        .hasMessageContaining("two columns fill field \"price\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_PATCH", "_Delete", "_Revision"})
  void aMiswrittenKeyIsNotTakenForAField(String column) throws IOException {
    String file = "id,n," + column + "\n7,1,1\n";
    assertThatThrownBy(() -> read(file)).hasMessageContaining("in small letters");
    assertThat(read(file, "--ignore=" + column)).containsExactly("7 {'n':1.0}");
  }

  @Test
  void onlyAnEntitysSemicolonSeparatesNothing() throws IOException {
    assertThat(read("id,tags\n7,H&M;Black &amp; white;caf&#233;\n"))
        .containsExactly("7 {'tags':['H&M','Black & white','café']}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"007", "+44", "2E3", "12345678901234567890123", "9007199254740993"})
  void aCodeIsNeverTakenForANumber(String code) {
    assertThatThrownBy(() -> pipe("id,model\n" + "1,100\n".repeat(MANY) + "2," + code + "\n"))
        .hasMessageContainingAll("line " + (MANY + 2), code, "--field model:double");
    assertThatThrownBy(() -> readInto(doubles("model"), "{'id':2,'model':'" + code + "'}"))
        .hasMessageContaining(code);
  }

  @Test
  void norIsAJsonNumberRounded() {
    assertThatThrownBy(() -> readInto(doubles("n"), "{'id':2,'n':9007199254740993}"))
        .hasMessageContaining("9007199254740993");
  }

  @Test
  void unlessTheUserSaysThatItIsOne() throws IOException {
    ReadOptions options = new ReadOptions();
    options.declare(doubles("n"));
    Path file = Files.writeString(dir.resolve("rows"), "id,n\n1,007\n");
    try (var source = new RowSource(file, options, (_, _, _) -> {}, doubts::add)) {
      assertThat(rowsOf(source, define(doubles("n")))).containsExactly("1 {'n':7.0}");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,TV,1,299,\nb,Radio,45,\n", "b,Radio,45,\na,TV,1,299,\n"})
  void aRowThatASeparatorHasShiftedIsRefused(String rows) {
    assertThatThrownBy(() -> read("id,title,price,sale_price\n" + rows))
        .hasMessageContainingAll("line 3", "line 2");
  }

  @Test
  void aSeparatorAtTheEndOfEveryRowGetsARemark() throws IOException {
    assertThat(read("id,n\n1,1,\n2,2,\n")).hasSize(2);
    assertThat(doubts).anyMatch(doubt -> doubt.startsWith("Line 2 has 3 cells"));
  }

  @ParameterizedTest
  @CsvSource({"offer, offer.amount", "Offer, offer.tax.rate"})
  void aPatchsNullRemovesAllOfAnObject(String key, String field) throws IOException {
    var removed = new ArrayList<String>();
    try (RowSource source = open("{'id':1,'" + key + "':null}", "--patch")) {
      source.forEach(
          define(doubles(field, "offer_count", "offers")),
          (row, _) -> removed.addAll(row.edit().removed()),
          () -> {});
    }
    assertThat(removed).containsExactly(field);
  }

  @Test
  void butNoFieldThatOnlyBeginsAlike() throws IOException {
    var removed = new ArrayList<String>();
    try (RowSource source = open("{'id':1,'Sale Price':null}", "--patch")) {
      source.forEach(
          define(doubles("sale_price", "sale_price_end")),
          (row, _) -> removed.addAll(row.edit().removed()),
          () -> {});
    }
    assertThat(removed).containsExactly("sale_price");
  }

  @Test
  void andIsRefusedWhereNoDotTellsThemApart() {
    String file = "{'id':1,'best offer':null}";
    assertThatThrownBy(() -> readInto(doubles("best_offer_amount"), file, "--patch"))
        .hasMessageContainingAll("best offer", "best_offer_amount");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'data':{'items':[{'id':1,'n':1}]},'deleted':{'items':[{'id':2,'n':2}]}}",
        "<r><data><items><id>1</id><n>1</n></items></data>"
            + "<deleted><items><id>2</id><n>2</n></items></deleted></r>"
      })
  void rowsInTwoPlacesNeedTheUsersWord(String file) throws IOException {
    assertThatThrownBy(() -> read(file)).hasMessageContainingAll("data.items", "deleted.items");
    assertThat(read(file, "--rows=data.items")).containsExactly("1 {'n':1.0}");
    assertThat(read(file, "--rows=items")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"Price / Abroad, 12, 24", "Price / Abroad, 12, ", "Bin, 12, 24", "Bin, , 24"})
  void aVariantHasOnlyItsOwnLinesValues(String column, Double first, Double second)
      throws IOException {
    String file =
        "Handle,Variant SKU,%s\nshirt,a,%s\nshirt,b,%s\n"
            .formatted(column, first == null ? "" : first, second == null ? "" : second);
    List<String> rows = read(file, "--id=Variant SKU");
    assertThat(rows.getFirst()).doesNotContain("24").matches(first == null ? ".*" : ".*:12.0.*");
    assertThat(rows.getLast()).doesNotContain("12").matches(second == null ? ".*" : ".*:24.0.*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\t12,50\t1\nb\t1.250\t1\n", "a\t1\t12,50\nb\t1.250\t1\n"})
  void aLateDecimalCommaCountsInAStreamAsInAFile(String rows) throws IOException {
    String text = "id\tprice\tcost\n" + "f\t1\t1\n".repeat(MANY) + rows;
    assertThat(pipe(text)).endsWith("b {'price':1250.0,'cost':1.0}").isEqualTo(read(text));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1          | 1.250    | 12,50      | --decimal",
        "1.5        | 12,50    | 1.250      | --decimal",
        "31/12/2025 | 1/2/2025 | 12/31/2025 | --dates"
      })
  void aValueThatShowsAnEarlierGuessWrongStopsAStream(
      String usual, String first, String second, String flag) {
    String text =
        "id,x\n" + ("f," + usual + "\n").repeat(MANY) + "a,'%s'\nb,'%s'\n".formatted(first, second);
    assertThatThrownBy(() -> pipe(text)).hasMessageContainingAll("line " + (MANY + 3), flag);
  }

  @ParameterizedTest
  @ValueSource(strings = {"|", "\t"})
  void anInchMarkBesideAQuotedCellCostsNoRow(String bar) throws IOException {
    assertThat(read("id|t|c\n1|Monitor 27'|'black| grey'\n2|Lamp|red\n".replace("|", bar)))
        .hasSize(2);
  }

  @Test
  void aDryRunChecksAllOfAStream() throws IOException {
    String text = "id,price\n" + "1,5\n".repeat(MANY) + "2,free\n";
    var bytes = new ByteArrayInputStream(text.getBytes(UTF_8));
    try (var source =
        new RowSource(Path.of("-"), bytes, new ReadOptions(), (_, _, _) -> {}, doubts::add)) {
      RowSource.Checked start = source.fit(doubles("price"), false, FilesTest::define);
      assertThatThrownBy(() -> source.checkToEnd(start, FilesTest::define, _ -> {}))
          .hasMessageContaining("line " + (MANY + 2));
    }
  }

  @Test
  void anElementWithInlineTagsKeepsAllItsWords() throws IOException {
    assertThat(read("<r><item><id>1</id><title>A <b>solid <i>oak</i></b> table</title></item></r>"))
        .containsExactly("1 {'title':'A solid oak table'}");
  }

  @Test
  void anyOtherElementIsAColumnOfItsOwn() throws IOException {
    assertThat(read("<r><item><id>1</id><n>7<time>14</time></n></item></r>"))
        .containsExactly("1 {'n.time':14.0,'n':7.0}");
  }

  @Test
  void everyVariantHasWhatItsProductSays() throws IOException {
    assertThat(read("Handle,Variant SKU,Price tier\nshirt,a,top\nshirt,b,\n", "--id=Variant SKU"))
        .hasSize(2)
        .allMatch(row -> row.contains("top"));
    assertThat(read("Handle,Variant SKU,Vendor\nx,a,Elm\nx,b,\nx,c,Elm\n", "--id=Variant SKU"))
        .hasSize(3)
        .allMatch(row -> row.contains("Elm"));
  }

  @Test
  void aQuoteThatSwallowsRowsIsRefusedUnlessTheFormatIsNamed() throws IOException {
    String file = "id,t,n\n1,'Big,1\n2,Lamp,2\n3,27',3\n";
    assertThatThrownBy(() -> read(file)).hasMessageContaining("joins lines 2 to 4");
    assertThat(read(file, "--format=CSV")).hasSize(1);
    assertThat(doubts).filteredOn(doubt -> doubt.startsWith("A quote joins")).hasSize(1);
  }

  @Test
  void aVariantsDeleteAndPatchAreItsOwn() throws IOException {
    String file = "Handle,Title,Variant SKU,Stock,%s\noak,Oak,a,0,true\noak,,b,,%s\n";
    assertThat(lines(file.formatted("_delete", ""), "--id=Variant SKU"))
        .map(line -> line.contains("_delete"))
        .containsExactly(true, false);
    for (List<String> patches :
        List.of(
            lines(file.formatted("_patch", "true"), "--id=Variant SKU"),
            lines(file.formatted("sale", ""), "--id=Variant SKU", "--patch"))) {
      assertThat(patches).allMatch(line -> line.contains("Oak"));
      assertThat(patches).map(line -> line.contains("Stock")).containsExactly(true, false);
    }
    assertThatThrownBy(() -> read("Handle,Variant SKU,_delete\noak,a,\noak,b,true\n"))
        .hasMessageContaining("a product is one row");
  }

  @ParameterizedTest
  @CsvSource({"_delete, true", "_patch, true", "_revision, 1"})
  void aKeyThatIsLeftOutOrRenamedIsNotObeyed(String key, String value) throws IOException {
    String file = "id,t,%s\na,x,%s\n".formatted(key, value);
    assertThat(lines(file, "--ignore=" + key)).singleElement().asString().doesNotContain(key);
    assertThat(lines(file, "--rename=" + key + "=kept"))
        .singleElement()
        .asString()
        .doesNotContain(key)
        .contains("kept");
    String both = "id,%s,%s\na,x,%s\n".formatted(key.substring(1), key, value);
    assertThat(lines(both, "--ignore=" + key.substring(1)))
        .singleElement()
        .asString()
        .contains(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--ignore=_DELETE", "--rename=delete=gone", "--ignore=t,_delete"})
  void aFlagThatJustMissesAKeyIsRefused(String flag) {
    assertThatThrownBy(() -> lines("id,t,_delete\na,x,true\n", flag))
        .hasMessageContaining("give that exactly");
  }

  @Test
  void raisedDigitsInXmlJoinNoNumber() {
    String file = "<r><item><id>a</id><price>19<sup>99</sup></price></item></r>";
    assertThatThrownBy(() -> readInto(doubles("price"), file)).hasMessageContaining("19^99");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,description\na,%s\n",
        "<r><item><id>a</id><description>%s</description></item></r>",
        "<r><item><id>a</id><description><![CDATA[%s]]></description></item></r>"
      })
  void norDoTheyInText(String file) throws IOException {
    String text = "10<b><sup>3</sup></b> m<sup>2</sup> 1<sup>st</sup> 101<sub>2</sub>";
    assertThat(read(file.formatted(text))).singleElement().asString().contains("10^3 m2 1st 101_2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "<sup>1</sup>250 kg                      | ^1 250 kg",
        "2<sup>3</sup>4                          | 2^3 4",
        "10<sup>-3</sup> 10<sup>−3</sup>         | 10^-3 10^−3",
        "10<small><sup>3</sup></small>           | 10^3",
        "x<sub>1</sub><sup>2</sup>               | x1^2",
        "<del>25</del><ins>19</ins>              | 25 19",
        "<s>25</s>19<small>99</small>            | 25 19 99",
        "19<sup>.99</sup> <i>20</i><i>24</i>     | 19.99 2024",
        "H<sub>2</sub>O <ins></ins> <s>ice </s>  | H2O ice"
      })
  void neitherEdgeOfTextThatIsSetApartJoinsNumbers(String html, String shown) throws IOException {
    for (String file :
        List.of(
            "id,description\na,Is <b>%s</b>\n",
            "<r><item><id>a</id><description>Is <b>%s</b></description></item></r>")) {
      assertThat(lines(file.formatted(html)))
          .singleElement()
          .asString()
          .contains("\"Is " + shown + "\"");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "id,product_name,brand_name | ID,Brand Name,Product Name",
        "id,product_name,brand_name | sku,BrandName,productName",
        "id,title,brand,colour      | brand,id,material,finish",
        "id,title,brand,colour      | Brand, ID ,2024,2025",
        "id,title,brand,colour      | ,id,title,finish",
        "id,café,thé                | sku,the\u0301,cafe\u0301",
        "id,title,2024              | 2025,id,title",
        "id,title,brand,1,2,3       | sku,brand,title,1,2,3",
        "id,title,brand             | sku,maker,title",
        "id,title,brand             | SKU,Name,Vendor",
        "id,title,brand             | Product ID,Description,Finish",
        "id,title,brand             | ID,name,maker",
        "id,title,brand             | Name,EAN,Colour",
        "ref,libellé,marque         | id,title,maker",
        "No,title                   | title,No",
        "No.,title,brand,colour     | brand,No.,material,finish",
        "id,$,%                     | sku,%,$"
      })
  void aJoinedHeaderIsKnownHoweverItIsSpelled(String first, String second) {
    String row = first.replaceAll("[^,]+", "x");
    String id = "--id=" + first.substring(0, first.indexOf(','));
    assertThatThrownBy(() -> read(String.join("\n", first, row, second, row), id))
        .hasMessageContaining("another file");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,country,language\njakarta,ID,id\n",
        "id,name,state,county,type\n16001,Ada,ID,Ada,County\n",
        "id,en,de,from,to\nhello,Hello,Hallo,en,de\n",
        "id,title,type,option1,option2\noak,Oak,Table,Title,Type\n",
        "id,100,250,500\nA4,5.00,2.50,1.00\n",
        "id,type,100,250\nA4,Type,2.50,1.00\n",
        "id,1,2,3,4,5\noak,1,1,3,2,40\n",
        "No.,name,type,inventory,blocked\nSP-1,Pot,Inventory,20,No\n",
        "No,name,role,manager,remote\nE-2,Bob,Manager,Cy,no\n",
        "N°,name,role,manager,remote\nE-2,Bob,Manager,Cy,N\n",
        "code,name,capital\nID,Indonesia,Jakarta\n",
        "key,en,de\nsku,SKU,Artikelnummer\n",
        "key,en,de\nprice,Price,Preis\n",
        "ref,title,kind,note\nA-1,Low price,ID,In stock\n",
        "id,#,%\na,-,-\n"
      })
  void aRowMayHaveColumnsNamesAsValues(String file) throws IOException {
    assertThat(read(file, "--id=" + file.substring(0, file.indexOf(',')))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,title,price\na,Oak,4.50\nartikel,preis,bezeichnung\nb,7,Esche\n",
        "id,title,price\na,Oak,4\nartikel,preis,bezeichnung\nb,,Ulme\nc,5,Tanne\n",
        "id,title,price\na,1984,4\nb,Oak,5\nartikel,preis,bezeichnung\nc,7,Esche\n",
        "id;stock;title;note\n1;4;Oak;\n2;;Ash;new\ntuote;nimi;määrä;\n3;Jalava;12;\n"
      })
  void aJoinedHeaderIsKnownByTheNumbersThatMoveBelowIt(String file) throws IOException {
    assertThatThrownBy(() -> read(file)).hasMessageContainingAll("another file", "--format csv");
    assertThat(read(file, "--format=CSV")).hasSize((int) file.lines().count() - 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,title,brand,size/A-1,Oak,Elm,4/A-2,Fir,Elm,4/A-3,Yew,Elm,6/nummer,marke,titel,weite/B-1,Elm,Ash,5",
        "id,title,brand/A-1,Oak,Elm/article,maker,title/B-1,Elm,Ash",
        "id,size,code/oak,42,1/fir,40,3/yew,41,4/tuote,koodi,koko/ash,2,38",
        "id,title,size/oak,Oak,4/article,title,cost/ash,Ash,5"
      })
  void orByBeingWordsWhereTheRowsHaveNumbers(String table) throws IOException {
    String file = table.replace('/', '\n');
    int rows = (int) file.lines().count() - 1;

    assertThatThrownBy(() -> read(file)).hasMessageContainingAll("line " + rows, "another file");
    assertThat(read(file, "--format=CSV")).hasSize(rows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,title,kind/playstation-5,PlayStation 5,Consoles/nintendo-switch,Nintendo Switch,Consoles",
        "id,title/a4,A4 paper/a5,A5 paper/a3,A3 paper/stapler,Stapler",
        "id,title,size/A-1,Boot,42/hat,Hat,S",
        "id,title/1,iPhone 15/2,Pixel 9/3,Galaxy S24/giftcard,Gift card"
      })
  void digitsInIdsAndTitlesAreNoSignOfAHeader(String table) throws IOException {
    assertThat(read(table.replace('/', '\n'))).hasSize(table.split("/", -1).length - 1);
  }

  @Test
  void wordsMayFollowNumbersInAColumn() throws IOException {
    assertThat(read("id,title,brand\n1,Oak,Elm\ngiftcard,Gift card,Elm\n2,Ash,Elm\n")).hasSize(3);
    assertThat(read("id,size,code\nboot,42,9\nhat,none,none\nshoe,43,8\n")).hasSize(3);
    assertThat(read("id,title,size\na,Boot,42\nb,Hat,S\nc,Shoe,43\nd,1984,A\n")).hasSize(4);
    assertThat(read("id,title,size\na,Boot,42\nb,Hat,S\nc,Cap,M\nd,1984,A5\n")).hasSize(4);
  }

  @Test
  @KnownBug(
      id = "CLI-29",
      fails = "Expecting code to raise a throwable",
      limit = "import.md#what-it-cannot-tell")
  void aJoinedHeaderThatSharesFewNamesIsKnownToo() {
    assertThatThrownBy(() -> read("id,title,brand\na,Oak,Elm\narticle,maker,title\nb,Elm,Ash\n"))
        .hasMessageContaining("another file");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,title,brand,size/A-1,Oak,Elm,4/nummer,marke,titel,weite/B-1,Elm,Ash,5",
        "id,size,code/oak,42,1/tuote,koodi,koko/ash,2,38"
      })
  @KnownBug(
      id = "CLI-29",
      fails = "Expecting code to raise a throwable",
      limit = "import.md#what-it-cannot-tell")
  void soIsOneBelowASingleRowOfNumbers(String table) throws IOException {
    String file = table.replace('/', '\n');

    assertThatThrownBy(() -> read(file)).hasMessageContainingAll("line 3", "another file");
    assertThat(read(file, "--format=CSV")).hasSize(3);
  }

  @Test
  void aJoinedFileWithTheSameHeaderGoesOn() throws IOException {
    assertThat(read("\uFEFFid,t\na,x\n\uFEFFid,t\nb,y\n")).hasSize(2);
    assertThat(read("id,t\na,x\n\uFEFF\"id\",\"t\"\nb,y\n")).hasSize(2);
    assertThat(read("id,t\nID,x\nb,id\n")).hasSize(2);
    assertThat(read("id,t\nid,x\n", "--format=CSV")).hasSize(1);
  }

  @Test
  void aReplacementPatchesOnlyItsOwnRows() throws IOException {
    var options = new ReadOptions();
    options.replacing = true;
    Path file = Files.writeString(dir.resolve("rows"), "id,n,_patch\na,1,\na,2,true\n");
    try (var source = new RowSource(file, options, (_, _, _) -> {}, doubts::add)) {
      CollectionSpec spec = specOf(source);
      assertThat(source.check(spec).rows()).isEqualTo(2);
      Files.writeString(file, "id,n,_patch\na,1,\nb,2,true\n");
      assertThatThrownBy(() -> source.check(spec)).hasMessageContaining("would drop that row");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "product product bundle",
        "bundle product product",
        "item product product",
        "product Product"
      })
  void anElementWithAnIdBesideTheRowsIsRefused(String names) throws IOException {
    String file =
        Arrays.stream(names.split(" ", -1))
            .map("<%1$s><id>1</id><t>x</t></%1$s>"::formatted)
            .collect(Collectors.joining("", "<catalog>", "</catalog>"));
    assertThatThrownBy(() -> read(file)).hasMessageContaining("--rows");
    assertThat(read(file, "--rows=product")).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "id,price~b,1~c,2~a,5K€~                          | 5K€",
        "id,price~b,1~c,2~a,2M$~                          | 2M$",
        "id,price~b,1~c,2~a,T 2 €~                        | T 2 €",
        "id,price~b,1~c,2~a,10⁶~                          | 10⁶",
        "id,price~b,1.50~c,2~a,99¢~                       | 99¢",
        "id,brand,maker~a,Elm,Acme~id,maker,brand~b,X,Y~  | another file",
        "id,brand,maker~a,Elm,Acme~ID,Brand,colour~b,X,Y~ | another file",
        "id,title,brand~a,Oak,Elm~sku,brand,title~b,X,Y~  | another file",
        "id,title,brand~a,Oak,Elm~id,maker,name~b,X,Y~    | another file",
        "sku,t,country~A1,Oak,US~A2,Elm,ID~A3,Ash,DE~     | If the header is line 3",
        "{'products':[{'id':1,'n':1},[{'id':2,'n':2}]]}   | expected a JSON object",
        "{'products':['1',{'id':2,'n':2}]}                | expected a JSON object"
      })
  void whatWouldNotBeSavedAsItWasWrittenIsRefused(String file, String says) {
    assertThatThrownBy(() -> read(file.replace('~', '\n'))).hasMessageContaining(says);
  }

  @Test
  void aHeaderBelowAnotherIsTakenIfItsLineIsNamed() throws IOException {
    assertThat(read("Number,Count\nid,n\n1,2\n", "--header-line=2")).hasSize(1);
  }

  @Test
  void twoNamespacesDoNotShareAField() throws IOException {
    String file =
        "<r xmlns:g='g' xmlns:c='c'><item><id>1</id><g:price>10</g:price><c:price>4</c:price></item></r>";
    assertThatThrownBy(() -> read(file)).hasMessageContainingAll("g:price", "c:price");
    assertThat(read(file, "--rename=c:price=cost")).containsExactly("1 {'price':10.0,'cost':4.0}");
    assertThat(read(file, "--ignore=c:price")).containsExactly("1 {'price':10.0}");
  }

  @Test
  void aTextThatMeansNoValueDoesSoAtAnyDepth() throws IOException {
    assertThat(read("{'id':1,'maker':{'name':'n/a'},'tags':['n/a','x']}", "--null=n/a"))
        .singleElement()
        .asString()
        .contains("x")
        .doesNotContain("n/a");
  }

  @Test
  void aCurrencyThatItsFieldDoesNotNameIsRemarkedOn() throws IOException {
    readInto(doubles("price_euro"), "id,Price (€)\n1,2\n");
    assertThat(doubts).isEmpty();
    readInto(doubles("price"), "id,Price (€)\n1,2\n");
    assertThat(doubts).singleElement().asString().contains("Price (€)", "another currency");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,price~a,1~b,2~c,2.5~d,1e3~",
        "id,code~a,7~b,8~c,007~d,x~",
        "id,code~a,007~b,x~c,7~d,8~",
        "id,price~a,$1.50~b,$2~c,$3~d,4~",
        "id;price~a;12,50~b;1~c;1.250~d;2~",
        "id\tprice~a\t12,50~b\t1~c\t1.250~d\t2~",
        "id\tprice~a\t1.250~b\t1~c\t12,50~d\t2~",
        "id,added~a,31/12/2025~b,1/1/2025~c,1/2/2025~d,3/4/2025~",
        "id,title,stock~a,Oak table,~b,Elm chair,~c,Ash bed,3~d,Fir box,4~",
        "id,title,tags~a,Oak table,x~b,Elm chair,y~c,Ash bed,x|y~d,Fir box,~"
      })
  void aFileAPipeAndTwoHalvesGiveTheSameRowsOrSayWhyNot(String table) throws IOException {
    List<String> lines = List.of(table.split("~", -1));
    String text = table.replace('~', '\n');
    List<String> whole = read(text);
    assertThat(pipe(text)).isEqualTo(whole);

    var said = List.copyOf(doubts);
    var halves = new ArrayList<String>();
    try (RowSource first = open(String.join("\n", lines.subList(0, 3)))) {
      CollectionSpec spec = specOf(first);
      halves.addAll(rowsOf(first, spec));
      halves.addAll(
          readInto(spec.fields(), String.join("\n", lines.get(0), lines.get(3), lines.get(4))));
    } catch (ImportException refusal) {
      assertThat(refusal).hasMessageContaining("line");
      return;
    }
    if (said.containsAll(doubts)) {
      assertThat(halves).isEqualTo(whole);
    }
  }

  /** As they are sent. */
  private List<String> lines(String file, String... flags) throws IOException {
    var lines = new ArrayList<String>();
    try (RowSource source = open(file, flags)) {
      CollectionSpec spec = specOf(source);
      source.forEach(spec, line -> lines.add(new String(line.json(), UTF_8)), () -> {}, _ -> spec);
    }
    return lines;
  }

  private static List<Field> doubles(String... names) {
    return Arrays.stream(names).map(name -> Field.of(name, FieldType.DOUBLE)).toList();
  }

  private List<String> readInto(List<Field> fields, String file, String... flags)
      throws IOException {
    try (RowSource source = open(file, flags)) {
      return rowsOf(source, define(source.fit(fields, false, FilesTest::define).fields()));
    }
  }

  private List<String> readBytes(byte[] bytes) throws IOException {
    Path file = Files.write(dir.resolve("rows"), bytes);
    try (var source = new RowSource(file, new ReadOptions(), (_, _, _) -> {}, doubts::add)) {
      return rowsOf(source, specOf(source));
    }
  }

  private List<String> pipe(String text) throws IOException {
    var bytes = new ByteArrayInputStream(text.replace('\'', '"').getBytes(UTF_8));
    try (var source =
        new RowSource(Path.of("-"), bytes, new ReadOptions(), (_, _, _) -> {}, doubts::add)) {
      source.forEach(specOf(source), (row, _) -> saved.add(shown(row)), () -> {});
    }
    return saved;
  }

  private static byte[] gzip(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var zipped = new GZIPOutputStream(bytes)) {
      zipped.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
