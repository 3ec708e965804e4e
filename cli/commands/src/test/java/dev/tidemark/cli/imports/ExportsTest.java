package dev.tidemark.cli.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The conventions and shapes of shops' exports. */
class ExportsTest extends FilesTest {
  static Stream<Arguments> conventions() {
    return Stream.of(
        arguments(
            "id,gtin,delta\n`007,`0042,`-3.5\n8,='0043',`+2\n",
            "007 {'gtin':'0042','delta':'-3.5'}|8 {'gtin':'0043','delta':'+2'}"),
        arguments("id,qty\n1,`-3\n2,4\n", "1 {'qty':-3}|2 {'qty':4}"),
        arguments(
            "id,era\n1,`90s\n2,`Tis\n3,`=SUM(A1)\n",
            "1 {'era':'`90s'}|2 {'era':'`Tis'}|3 {'era':'=SUM(A1)'}"),
        arguments("id;price;qty\n1;4,50;2.500\n", "1 {'price':4.5,'qty':2500}"),
        arguments("id,weight\n1,'0,75'\n2,1.250\n", "1 {'weight':0.75}|2 {'weight':1250.0}"),
        arguments("id,size,weight\n1,'38,40',1.250\n", "1 {'size':'38,40','weight':1.25}"),
        arguments(
            "id,from,to\n1,02/03/2024,12/31/2024\n", "1 {'from':'2024-02-03','to':'2024-12-31'}"),
        arguments(
            "id,width\n1,40\n2,50\n3,Custom\n",
            "1 {'width':'40'}|2 {'width':'50'}|3 {'width':'Custom'}"),
        arguments("id,npk,version\n1,10-10-10,1.2.10\n", "1 {'npk':'10-10-10','version':'1.2.10'}"),
        arguments(
            "id,Categories,Images\n1,'Home > Rugs\\, mats, Sale','http://c/w_1,h_2/a.jpg, http://c/b.jpg'\n",
            "1 {'Categories':['Home > Rugs, mats','Sale'],'Images':['http://c/w_1,h_2/a.jpg','http://c/b.jpg']}"),
        arguments(
            "{'id':1,'title':'The <b>x</b> tag &amp; more'}",
            "1 {'title':'The <b>x</b> tag &amp; more'}"),
        arguments("id,stock,miles\n1,4.0,45500\n", "1 {'stock':4,'miles':45500.0}"),
        arguments("id,tags\n1,new|oak\n", "1 {'tags':['new','oak']}"),
        arguments(
            "id,title,description\n1,Salt &amp; <b>pepper</b>,Cr&egrave;me<br>jug<style>p{top:0}</style>\n2,R&D,a < b\n",
            "1 {'title':'Salt & pepper','description':'Crème jug'}|2 {'title':'R&D','description':'a < b'}"),
        arguments("{'id':1,'care':'<ul><li>Wash</li><li>Dry</li></ul>'}", "1 {'care':'Wash Dry'}"),
        arguments(
            "id,Photo,Photo,Photo 2\n1,a,b,c\n", "1 {'Photo':'a','photo_3':'b','photo_2':'c'}"),
        arguments(
            "id,Preis (€),Preis ($),3D view\n1,5,6,x\n",
            "1 {'preis_euro':5.0,'preis_dollar':6.0,'column_3d_view':'x'}"));
  }

  static Stream<Arguments> prices() {
    return Stream.of(
        arguments("id;Preis\n1;1.299,00 €\n2;49,- €\n", "1 {'Preis':1299.0}|2 {'Preis':49.0}"),
        arguments("id;price\n1;1.200,-\n2;9,50 €\n", "1 {'price':1200.0}|2 {'price':9.5}"),
        arguments("id;price\n1;99,90 zł\n2;129 zł\n", "1 {'price':99.9}|2 {'price':129.0}"),
        arguments(
            "id,price\n1,'Rs. 1,29,999'\n2,Rs 499\n", "1 {'price':129999.0}|2 {'price':499.0}"),
        arguments("id,model,length\n1,R 100,6 Ft\n", "1 {'model':'R 100','length':'6 Ft'}"),
        arguments(
            "id,Weight (kg)\n1,0.35 kg\n2,12KG\n", "1 {'weight_kg':0.35}|2 {'weight_kg':12.0}"),
        arguments(
            "id,Mass (g)\n1,2 kg\n2,3 kg\n3,5 g\n",
            "1 {'mass_g':'2 kg'}|2 {'mass_g':'3 kg'}|3 {'mass_g':'5 g'}"));
  }

  static Stream<Arguments> cellsAndNames() {
    return Stream.of(
        arguments("id,shoeSize,Size (EU)\n1,38,39\n", "1 {'shoeSize':'38','size_eu':'39'}"),
        arguments(
            "id,productTags,'Categories (x,y,z...)',Image URLs\n1,'a, b','Home,Gifts',http://c/a;http://c/b\n",
            "1 {'productTags':['a','b'],'categories_x_y_z':['Home','Gifts'],'image_urls':['http://c/a','http://c/b']}"),
        arguments(
            "id,tags,brand\n1,Bed &amp; bath;new,Black &amp; Blue\n",
            "1 {'tags':['Bed & bath','new'],'brand':'Black & Blue'}"),
        arguments(
            "id,description\n1,&lt;p&gt;Salt &amp;amp; oil&lt;/p&gt;\n",
            "1 {'description':'Salt & oil'}"),
        arguments("id,from\n1,0000-00-00\n2,2026年3月5日\n", "1 {}|2 {'from':'2026-03-05'}"),
        arguments("Prices\nid,'Price\n(incl. VAT)'\n1,9.5\n", "1 {'price_incl_vat':9.5}"),
        arguments("id,title\n1,Mug\nTotal,Cereal\n", "1 {'title':'Mug'}|Total {'title':'Cereal'}"));
  }

  @ParameterizedTest
  @CsvSource({
    "静音ワイヤレスマウス, キーボード",
    "鼠标, 无线键盘",
    "USB充電器, まくら",
    "โต๊ะไม้สัก, เก้าอี้สำนักงาน",
    "ໂຕະໄມ້, ຕັ່ງນັ່ງ",
    "តុឈើ, កៅអីការិយាល័យ",
    "သစ်သားစားပွဲ, ကုလားထိုင်",
    "लकड़ी की मेज़, नीली सूती साड़ी"
  })
  void phrasesAreTextInAnyScript(String one, String other) throws IOException {
    try (RowSource source =
        open(
            "id,x,same,ブランド,size2\n1,%1$s,%1$s,%1$s,10万円\n2,%2$s,%1$s,%2$s,20万円\n"
                .formatted(one, other))) {
      assertThat(source.inferFields(List.of()))
          .extracting(Field::type)
          .containsExactly(FieldType.TEXT, FieldType.KEYWORD, FieldType.KEYWORD, FieldType.KEYWORD);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"商品名", "商品名称", "产品名称", "商品標題", "상품명", "ชื่อสินค้า"})
  void soIsAColumnOfNamesThatVariantsRepeat(String column) throws IOException {
    try (RowSource source = open("id," + column + "\n1,水筒\n2,水筒\n3,水筒\n")) {
      assertThat(source.inferFields(List.of())).containsExactly(Field.of(column, FieldType.TEXT));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':1,'price':'n/a'}\n{'id':2,'price':9.25}",
        "{'id':1,'x':'n/a'}\n{'id':2,'x':9.25}\n{'id':3,'x':'n/a'}",
        "id,販売価格\n1,1980\n2,2480\n3,n/a\n4,inf\n5,300\n"
      })
  void aWordAmongPricesOrJsonFractionsIsNamed(String file) {
    assertThatThrownBy(() -> read(file)).hasMessageContaining("--null \"n/a\"");
  }

  @Test
  void aShortFileKeepsLabelsFilterableAndNamesSearchable() throws IOException {
    try (RowSource source =
        open("id,productName,availability,salePrice\n1,Mug,in stock,\n2,Jug,out of stock,\n")) {
      assertThat(source.inferFields(List.of()))
          .containsExactly(
              Field.of("productName", FieldType.TEXT),
              Field.of("availability", FieldType.KEYWORD),
              Field.of("salePrice", FieldType.DOUBLE));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          id,price      | 1,from 5 to 9 | price is a keyword
          id,rooms      | 1,'hall,loft' | --split rooms
          Handle,Variant SKU | cap,S/cap,M | pair of values in one of its variants
          """)
  void saysWhatItCouldNotTell(String header, String lines, String doubt) throws IOException {
    read(header + "\n" + lines.replace('/', '\n') + "\n");

    assertThat(doubts).anyMatch(each -> each.contains(doubt));
  }

  static Stream<Arguments> wrappers() {
    return Stream.of(
            "{'meta':{'n':2},'data':{'articles':[{'id':'a','t':'x'},{'id':'b','t':'y'}]},'next':null}",
            "{'links':[{'rel':'self'}],'items':[{'id':'a','t':'x'},{'id':'b','t':'y'}]}",
            "<export><made>today</made><artikel id='a'><t>x</t></artikel><artikel id='b' t='y'/></export>",
            "<shop><id>7</id>"
                + "<offers><offer id='a'><t>x</t></offer><offer id='b'><t>y</t></offer></offers></shop>",
            "<all><group><product id='a' t='x'/></group><group><product id='b' t='y'/></group></all>")
        .map(file -> arguments(file, "a {'t':'x'}|b {'t':'y'}"));
  }

  @ParameterizedTest
  @MethodSource({"conventions", "prices", "cellsAndNames", "wrappers"})
  void readsWhatWasMeant(String file, String rows) throws IOException {
    assertThat(String.join("|", read(file))).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          7/14/24, 12:05 AM               | 2024-07-14T00:05
          14/7/99                         | 1999-07-14
          Jul 14, 2024, 4:05:09\u202fPM   | 2024-07-14T16:05:09
          Sun, 14 Jul 2024 16:05:09 GMT   | 2024-07-14T16:05:09Z
          Sunday, July 14th, 2024 at 4pm  | 2024-07-14T16:00
          14-Jul-24                       | 2024-07-14
          2024-07-14 16:05:09 EST         | 2024-07-14T16:05:09-05:00
          2024.07.14                      | 2024-07-14
          04.07.24                        | 2024-07-04
          14. März 2024                   | 2024-03-14
          14 de julio de 2024             | 2024-07-14
          """)
  void readsADate(String written, String meant) throws IOException {
    assertThat(read("id\tat\n1\t" + written)).containsExactly("1 {'at':'" + meant + "'}");
  }

  @Test
  void asksOnlyWhereAFileIsUnclear() throws IOException {
    assertThatThrownBy(() -> read("id,at\n1,3/4/24 9:00\n")).hasMessageContaining("--dates dmy");
    assertThatThrownBy(() -> read("id,at\n1,13/4/24\n2,4/13/24\n3,3/4/24\n"))
        .hasMessageStartingWith("line 4: \"3/4/24\" has its day or its month first");
    assertThatThrownBy(() -> read("id,a,b,c\n1,1.5,'2,5','1,300'\n"))
        .hasMessageContaining("--decimal");
    String twoLists = "{'shirts':[{'id':'a','t':'x'}],'hats':[{'id':'b','t':'y'}]}";
    assertThatThrownBy(() -> read(twoLists))
        .hasMessageContaining("\"shirts\", \"hats\": name them with --rows");
    assertThat(read(twoLists, "--rows=hats")).containsExactly("b {'t':'y'}");
  }

  @Test
  void anObjectKeyedByIdsHoldsRows() throws IOException {
    String rows = "{'a':{'t':'x','size':{'w':'s'}},'b':{'t':'y'}}";
    List<String> meant = List.of("a {'t':'x','size.w':'s'}", "b {'t':'y'}");
    assertThat(read(rows, "--rows=.")).isEqualTo(meant);
    assertThat(doubts)
        .contains("The rows are the values of the object, and its keys are their ids.");
    assertThat(read(rows, "--rows=.", "--id=sku")).isEqualTo(meant);
    assertThat(read("{'meta':{'n':2},'data':" + rows + ",'more':{'a':{'t':'z'}}}", "--rows=data"))
        .isEqualTo(meant);
    assertThat(read("{'products':{'a':{'t':'x'}}}", "--rows=products"))
        .containsExactly("a {'t':'x'}");
    assertThat(read("{'-Nx':{'id':'a','v':[{'id':'s'}]},'-Ny':{'id':'b'}}"))
        .containsExactly("a {'v.id':'s'}", "b {}");
  }

  @Test
  void anObjectOfAnyLengthIsReadToItsEnd() throws IOException {
    var file = new StringBuilder("{");
    for (int i = 1; i <= 3_000; i++) {
      file.append("'p%d':{'t':'%s'},".formatted(i, "x".repeat(500)));
    }
    assertThat(read(file + "'last':{'t':'y'}}", "--rows=."))
        .hasSize(3_001)
        .endsWith("last {'t':'y'}");
    assertThatThrownBy(() -> read(file + "\n'count':3000}", "--rows=."))
        .hasMessage("line 2: expected a JSON object");
  }

  @Test
  void keysThatMayNotBeIdsAreNotTakenForThem() throws IOException {
    String positions = "{'0':{'sku':'a'},'1':{'sku':'b'}}";
    assertThat(read(positions, "--id=sku")).containsExactly("a {}", "b {}");
    for (String file :
        List.of(
            positions,
            "{'sku':{'0':'a','1':'b'},'t':{'0':'x','1':'y'}}",
            "{'t':{'a':'x','b':'y'},'price':{'a':1,'b':2}}",
            "{'net':{'eur':1},'gross':{'eur':2}}\n{'net':{'eur':3},'gross':{'eur':4}}")) {
      assertThatThrownBy(() -> read(file)).as(file).hasMessageContaining("--id");
    }
    String two = "{'en':{'a':{'t':'x'},'b':{'t':'y'}},'de':{'a':{'t':'u'},'b':{'t':'v'}}}";
    assertThatThrownBy(() -> read(two)).hasMessageContaining("\"en\", \"de\": name them");
    assertThat(read(two, "--rows=de")).containsExactly("a {'t':'u'}", "b {'t':'v'}");
    String nested = "{'a':{'t':'x','skus':[{'id':'s'}]},'b':{'t':'y'}}";
    assertThatThrownBy(() -> read(nested)).hasMessageContaining("\".\", \"a.skus\": name them");
    assertThat(read(nested, "--rows=."))
        .containsExactly("a {'t':'x','skus.id':'s'}", "b {'t':'y'}");
    assertThat(read("{'data':[{'id':'a'}],'links':{'up':{'to':'x'},'next':{'to':'y'}}}"))
        .containsExactly("a {}");
  }

  @Test
  void aFileIsSavedAlikeWhetherOrNotItsCheckedLinesFitInMemory() throws IOException {
    for (long keptBytes : List.of(0L, 150L, 1L << 20)) {
      try (RowSource source = open("id,t\na,x\n\nb,y\na,z\n")) {
        source.keptBytes = keptBytes;
        var spec = specOf(source);
        source.check(spec);
        var rows = new ArrayList<String>();
        source.forEach(spec, (row, line) -> rows.add(line + " " + shown(row)), () -> {});
        assertThat(rows).containsExactly("2 a {'t':'x'}", "4 b {'t':'y'}", "5 a {'t':'z'}");
      }
    }
  }

  @Test
  void aRowsOwnArraysAreNoWrapper() throws IOException {
    assertThat(read("{'items':[{'id':'v'}],'id':'a'}")).containsExactly("a {'items.id':'v'}");
    assertThatThrownBy(() -> read("{'sku':'a','items':[{'id':'v'}]}\n{'sku':'b'}"))
        .hasMessageContaining("--id");
    assertThat(
            read(
                "<all><thing><id>a</id><item id='1'/><item id='2'/></thing><thing><id>b</id></thing></all>"))
        .hasSize(2)
        .first()
        .asString()
        .startsWith("a ");
  }

  @Test
  void aWrapperMayBeLongerThanTheLookAtIt() throws IOException {
    String row = "{'id':'a','title':'%s'},".formatted("oak ".repeat(250));
    assertThat(read("{'products':[" + row.repeat(3_000) + "{'id':'z'}]}")).hasSize(3_001);
  }

  @Test
  void longHeadersThatStartAlikeGetAFieldEach() throws IOException {
    String start = "Material of the outer layer, as printed on the label of the garment ";
    try (RowSource source = open("id\t" + start + "(en)\t" + start + "(de)\n1\twool\tWolle\n")) {
      assertThat(source.inferFields(List.of()))
          .extracting(Field::name)
          .hasSize(2)
          .allMatch(name -> name.startsWith("material_of_the_outer_layer") && name.length() == 64);
    }
  }

  @Test
  void saysThatASpreadsheetHasRoundedACode() throws IOException {
    assertThat(read("id;part\n1;4,00638E+12\n")).containsExactly("1 {'part':'4,00638E+12'}");
    assertThat(doubts).anyMatch(said -> said.startsWith("part has 4,00638E+12"));
  }

  @Test
  void flagsKeepACellAsItIs() throws IOException {
    assertThat(read("id,body,tags\n1,<p>Oak</p>,'a, b'\n", "--keep-markup", "--split=tags="))
        .containsExactly("1 {'body':'<p>Oak</p>','tags':'a, b'}");
  }
}
