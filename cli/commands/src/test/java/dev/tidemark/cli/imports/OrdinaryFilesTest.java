package dev.tidemark.cli.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.tidemark.api.Edit;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as shops have them, read into a new collection: no row is lost, merged or mistyped. */
class OrdinaryFilesTest extends FilesTest {
  static Stream<Arguments> files() {
    return Stream.of(
        arguments("{'id':1,'p':'9.50'}\n{'id':2,'p':'106.00'}", "1 {'p':9.5}|2 {'p':106.0}"),
        arguments("{'id':1,'price':'9'}\n{'id':2,'price':10}", "1 {'price':9.0}|2 {'price':10.0}"),
        arguments("{'id':1,'zip':'12345'}", "1 {'zip':'12345'}"),
        arguments("{'id':1,'size':38}\n{'id':2,'size':'M'}", "1 {'size':'38'}|2 {'size':'M'}"),
        arguments(
            "id,p\n1,$15.00\n2,'$1,299.50'\n3,-$2\n", "1 {'p':15.0}|2 {'p':1299.5}|3 {'p':-2.0}"),
        arguments("id;p\n1;15,50 €\n2;1.299,00 €\n", "1 {'p':15.5}|2 {'p':1299.0}"),
        arguments("id\tp\n1\t15.00 USD\n2\tUSD 7\n", "1 {'p':15.0}|2 {'p':7.0}"),
        arguments(
            "{'id':1,'sizes':[38,39],'tags':['a','b']}",
            "1 {'sizes':[38.0,39.0],'tags':['a','b']}"),
        arguments(
            "{'id':1,'v':[{'size':'S','n':1},{'size':'M','n':2}]}",
            "1 {'v.size':['S','M'],'v.n':[1.0,2.0]}"),
        arguments(
            "id,tags\n1,'[''a'',''b'']'\n2,[new]\n", "1 {'tags':['a','b']}|2 {'tags':'[new]'}"),
        arguments(
            "id,at\n1,2025/5/31\n2,31.05.2025\n3,2025-05-31 9:30:00 -0400\n",
            "1 {'at':'2025-05-31'}|2 {'at':'2025-05-31'}|3 {'at':'2025-05-31T09:30:00-04:00'}"),
        arguments(
            """
            Handle,Title,Tags,Option1 Value,Variant Price,Variant Taxable,Image Src
            shirt,Blue shirt,'men, cotton',S,10.00,true,a.jpg
            shirt,,,M,11.00,true,
            shirt,,,,,,b.jpg
            hat,Red hat,,One,5.00,false,
            """,
            "shirt {'Handle':'shirt','Title':'Blue shirt','Tags':['men','cotton'],'option1_value':['S','M'],'variant_price':[10.0,11.0],'variant_taxable':true,'image_src':['a.jpg','b.jpg']}"
                + "|hat {'Handle':'hat','Title':'Red hat','option1_value':'One','variant_price':5.0,'variant_taxable':false}"),
        arguments(
            "id,at\n1,2 Jan 2025\n2,'March 14, 2025 10:30'\n",
            "1 {'at':'2025-01-02'}|2 {'at':'2025-03-14T10:30'}"),
        arguments("id,part\n1,PEN100\n2,PEN200\n", "1 {'part':'PEN100'}|2 {'part':'PEN200'}"),
        arguments("id,model\n1,1.10\n2,1.1\n", "1 {'model':'1.10'}|2 {'model':'1.1'}"),
        arguments("id,model\n1,2E3\n2,15\n", "1 {'model':'2E3'}|2 {'model':'15'}"),
        arguments("id,price\n1,1.10\n2,1.1\n", "1 {'price':1.1}|2 {'price':1.1}"),
        arguments(
            "id,Größe,Preis (€),商品名,मूल्य\n1,M,3,靴,4\n",
            "1 {'Größe':'M','preis':3.0,'商品名':'靴','मूल्य':4.0}"),
        arguments(
            "{'id':1,'p':{'amount':3,'unit':'EUR'}}\n{'id':2,'p':null}",
            "1 {'p.amount':3.0,'p.unit':'EUR'}|2 {}"),
        arguments(
            "id\tt\tn\n1\t'Big Joe' chair\t1\n2\t5' nail\t2\n",
            "1 {'t':'\\'Big Joe\\' chair','n':1.0}|2 {'t':'5\\' nail','n':2.0}"),
        arguments(
            "id\tt\tn\n1\t'Big\t1\n2\tLamp\t2\n3\t27'\t3\n",
            "1 {'t':'\\'Big','n':1.0}|2 {'t':'Lamp','n':2.0}|3 {'t':'27\\'','n':3.0}"),
        arguments(
            "id\tt\n1\t'Big\n2\tLamp\n3\t27'\n", "1 {'t':'\\'Big'}|2 {'t':'Lamp'}|3 {'t':'27\\''}"),
        arguments(
            "id\tt\tn\n1\t'27'''\t1\n2\t'a\tb\nc'\t2\n",
            "1 {'t':'27\\'','n':1.0}|2 {'t':'a\\tb\\nc','n':2.0}"),
        arguments("id\tt\n1\t'a\n\nb'\n2\tc\n", "1 {'t':'a\\n\\nb'}|2 {'t':'c'}"),
        arguments(
            """
            <?xml version='1.0'?>
            <rss xmlns:g='urn:feed'><channel><title>Shop</title>
            <item><g:id>1</g:id><title>Oak &amp; <![CDATA[<ash>]]></title><g:price>9.50 USD</g:price>
            <g:shipping><g:country>US</g:country></g:shipping></item></channel></rss>
            """,
            "1 {'title':'Oak & <ash>','price':9.5,'shipping.country':'US'}"));
  }

  /** Single quotes stand for double ones, and a bar stands between rows. */
  @ParameterizedTest
  @MethodSource("files")
  void readsWhatWasMeant(String file, String rows) throws IOException {
    assertThat(String.join("|", read(file))).isEqualTo(rows);
  }

  static Stream<Arguments> surprises() {
    return Stream.of(
        arguments("id,n\n1,1\n2,2\n1,3\n1,4\n", "2 of the 4 rows replace an earlier one"),
        arguments("id,model\n1,1.10\n2,1.1\n", "\"1.10\" and \"1.1\" would become the same"),
        arguments("{'id':1,'n':'12'}", "n is a keyword, which sorts and compares as text"),
        arguments("id,n\n11.0,1\n12.0,2\n", "The id on line 2 ends in .0"),
        arguments("Handle,Title,Variant SKU\ncap,Cap,1\nCap,,2\n", "Line 3 has no title"),
        arguments("id,n\n1,12 kg\n2,9 kg\n", "its numbers have units"),
        arguments("id,kind\n1,MILK\n2,MILK\n", "will not see the keywords kind"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("surprises")
  void saysOnceWhatMayNotBeMeant(String file, String doubt) throws IOException {
    read(file);
    assertThat(doubts).filteredOn(said -> said.contains(doubt)).hasSize(1);
  }

  @Test
  void refusesWhatWouldMergeOrMistype() {
    assertThatThrownBy(() -> read("id,p\n1,$5\n2,€5\n"))
        .hasMessageContaining("line 3: field \"p\" has amounts in both $ and €");
    assertThatThrownBy(() -> read("<rss>\n<item><id>1</item>"))
        .hasMessageStartingWith("line 2: bad XML");
  }

  @Test
  void flagsSayHowDatesAndListsAreWritten() throws IOException {
    String file = "id,at,colours\n1,01/02/2025,red|green\n";
    assertThat(read(file, "--dates=MDY", "--split=colours=|"))
        .containsExactly("1 {'at':'2025-01-02','colours':['red','green']}");
    assertThat(read(file, "--dates=DMY"))
        .containsExactly("1 {'at':'2025-02-01','colours':'red|green'}");
  }

  @Test
  void aFlagOrAColumnMakesALineAnUpsert() throws IOException {
    var edits = new ArrayList<Edit>();
    try (RowSource source = open("id,price\n1,5\n", "--upsert")) {
      source.forEach(specOf(source), (row, _) -> edits.add(row.edit()), () -> {});
    }
    try (RowSource source = open("id,price,_upsert\n1,5,true\n2,6,false\n")) {
      source.forEach(specOf(source), (row, _) -> edits.add(row.edit()), () -> {});
    }
    var upsert = new Edit(true, true, List.of(), Edit.NO_REVISION, List.of());
    assertThat(edits).containsExactly(upsert, upsert, Edit.NONE);
  }

  @Test
  void aPatchRemovesOnlyWhatIsSpelledNull() throws IOException {
    var edits = new ArrayList<Edit>();
    for (String file : List.of("id,a,price,_revision\n1,5,,7\n", "{'id':1,'a':5,'price':null}")) {
      try (RowSource source = open(file, "--patch")) {
        source.forEach(specOf(source), (row, _) -> edits.add(row.edit()), () -> {});
      }
    }
    assertThat(edits)
        .containsExactly(
            new Edit(true, List.of(), 7, List.of()),
            new Edit(true, List.of("price"), Edit.NO_REVISION, List.of()));
  }

  @Test
  void aVariantHasWhatItsProductSays() throws IOException {
    String export =
        """
        Handle,Title,Option1 Value,Variant SKU,Image Src
        shirt,Linen shirt,S,LS-S,
        shirt,,M,LS-M,
        shirt,,,,c.jpg
        """;
    assertThat(read(export, "--id=Variant SKU"))
        .containsExactly(
            "LS-S {'Handle':'shirt','Title':'Linen shirt','option1_value':'S','image_src':'c.jpg'}",
            "LS-M {'Handle':'shirt','Title':'Linen shirt','option1_value':'M','image_src':'c.jpg'}");
  }

  @Test
  void onlyWhatLooksLikeAVectorBecomesOne() throws IOException {
    String row = "{'id':1,'sizes':[38,39,40],'prices':[9.5,12.5],'look':[0.1,-0.7],'vec':[1,0]}";
    try (RowSource source = open(row)) {
      assertThat(source.inferFields(List.of()))
          .extracting(Field::type)
          .containsExactly(FieldType.DOUBLE, FieldType.DOUBLE, FieldType.VECTOR, FieldType.VECTOR);
    }
  }

  /** It would hang if any reader waited for more than the rows that have come. */
  @ParameterizedTest
  @Timeout(60)
  @ValueSource(
      strings = {"id,n\n1,1\n|2,2\n", "id\tn\n1\t1\n|2\t2\n", "{'id':1,'n':1}\n|{'id':2,'n':2}\n"})
  void anOpenPipeGivesItsRowsAsTheyCome(String parts) throws Exception {
    var pipe = new PipedOutputStream();
    var bytes = new PipedInputStream(pipe);
    var atPauses = new LinkedBlockingQueue<String>();
    var done =
        CompletableFuture.runAsync(
            () -> {
              var batch = new ArrayList<String>();
              try (var source =
                  new RowSource(Path.of("-"), bytes, new ReadOptions(), (_, _, _) -> {}, _ -> {})) {
                source.forEach(
                    specOf(source),
                    (row, _) -> batch.add(row.id()),
                    () -> {
                      atPauses.addAll(batch);
                      batch.clear();
                    });
              } catch (IOException e) {
                throw new AssertionError(e);
              }
            });
    int id = 0;
    for (String part : parts.replace('\'', '"').split("\\|", -1)) {
      pipe.write(part.getBytes(UTF_8));
      pipe.flush();
      assertThat(atPauses.take()).isEqualTo(Integer.toString(++id));
    }
    pipe.close();
    done.join();
  }
}
