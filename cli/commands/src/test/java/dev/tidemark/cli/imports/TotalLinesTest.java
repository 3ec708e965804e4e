package dev.tidemark.cli.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.known.KnownBug;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slash ends a line of these tables. */
class TotalLinesTest extends FilesTest {
  private static final List<String> MODES = List.of("--id=id", "--upsert", "--patch");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,title,brand,price,stock,tag,/a,Oak,Elm,1299.99,1500,x,/b,Ash,Elm,10.75,12,y,/Total,,,1310.74,1512,,",
        "price,title,id/4,Oak,a/5,Ash,b/9,,Total",
        "id,price/a,1.2E+03/b,5.0E-01/Total,1.2005E+03",
        "id,price,title/a,4,Oak/b,5,Ash/ Grand Total ,9",
        "id,price,_upsert/a,4.25,true/b,-1,true/Total,3.25,",
        "id,price/a,'$1,000.50'/b,$20/Sum,'$1,020.50'",
        "id;price/a;1.000,50 €/b;20 €/Summe;1.020,50 €",
        "id,price/a,33.33/b,33.33/Total,66.67",
        "id,price/a,10.25/b,20.50/soma,30.75",
        "id,stock/a,1/b,2/Jumlah,3",
        "id,title,stock,_revision/a,Oak,1,1/b,Ash,2,1/Total,,3,2",
        "id,title,stock/a,Oak,4/b,Ash,5/Subtotal,,9/,,/Total,,9"
      })
  void aLineOfSumsStopsTheImportUntilItIsTakenOut(String table) throws IOException {
    String rows = String.join("/", List.of(table.split("/", -1)).subList(0, 3));
    for (String mode : MODES) {
      assertThatThrownBy(() -> ids(table, mode, "--format=CSV"))
          .hasMessageContainingAll("line 4", "out of the input", "--no-totals");
      assertThat(ids(rows, mode)).containsExactly("a", "b");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,title,stock/a,Oak,4/b,Ash,5/Total,Cereal,8",
        "brand,id,price,stock/Shell,100231,31.5,4/Total,100232,28.9,7/Total,100233,8.9,12",
        "brand,id,price,offer/Shell,1,31.5,1/Shell,2,4,0/Total,7,28.9,1",
        "id,title,stock/a,Oak,4/b,Ash,5/Colgate Total,,3",
        "id,title,stock/1,Oak,4/2,Ash,5/3,Total,9",
        "id,stock,_delete/a,4,/b,,1/Total,,1"
      })
  void rowsThatAreOnlyCalledSoAreKept(String table) throws IOException {
    for (String mode : MODES) {
      assertThat(ids(table, mode)).as(mode).hasSize(3);
    }
  }

  @Test
  void aPatchThatCouldBeEitherStopsTheImport() throws IOException {
    String table = "id,title,price/a,Oak,4/b,Ash,5/Total,,7";

    assertThatThrownBy(() -> ids(table, "--upsert"))
        .hasMessageContainingAll("line 4", "totals", "--no-totals");
    assertThat(ids(table, "--upsert", "--no-totals")).containsExactly("a", "b", "Total");
    assertThatThrownBy(() -> ids(table)).hasMessageContaining("line 4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,title,price/a,Oak,4/b,,5/Total,,9",
        "id,title,stock/a,Oak,4/b,Ash,5/Total,Cereal,9",
        "id,title,stock/a,Oak,104/b,Ash,25/Total,,129",
        "id,uses/the,40/of,25/sum,3",
        "id,stock/a,0/b,0/Total,0",
        "id,stock/a,4/b,5/Colgate Total,9",
        "id,title,brand,price/a,Oak,Elm,4/b,Ash,Elm,5/Total,2 products,,9",
        "id,price,stock/a,4.5,1/b,5,2/TOTAL:,4.75,3",
        "id,stock/a,4/Subtotal,4/b,5/Subtotal,5/,/Total,9",
        "id,title,stock/a,Oak,4/a Total,,4/b,Ash,5/b Total,,5",
        "title,id,stock/Oak,a,4/Ash,b,5/Total,2,9",
        "id,price,stock/advil,5.5,10/soma,7.5,10/zinc,3,1",
        "id,price,_upsert/a,4,true/b,-1,true/Total,3,",
        "id,stock/a,4/Total,4/id,stock/b,5/Total,5",
        "id,title,price/1,Mug,$4/Total,,$4",
        "id,name,price/1,Mug,4/Sum,,4",
        "id,stock/advil,5/bayer,5/soma,10",
        "id,note,stock/advil,new,5/bayer,,5/soma,,10",
        "id,title,stock/advil,Advil,10/soma,,10",
        "id,title,stock,price/advil,Advil,4,3.5/bayer,Bayer,5,2/soma,,9,19.99/zinc,Zinc,1,4",
        "id,title,price,stock/advil,Advil,3.5,4/bayer,Bayer,2,5/suma,,5.5,1",
        "id,brand,note,price/Fresh,Colgate,new,2.99/Colgate Total,Colgate,,2.99"
      })
  void noLineThatCouldBeARowIsLeftOut(String table) throws IOException {
    int rows = table.replace("/,/", "/").replace("/id,stock/", "/").split("/", -1).length - 1;
    for (String mode : MODES) {
      assertThatThrownBy(() -> ids(table, mode)).hasMessageContainingAll("totals", "--no-totals");
      assertThat(ids(table, mode, "--no-totals")).hasSize(rows);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,title,price/A-1,Oak,4/A-2,Ash,5/Average,,4.5",
        "id,price,stock/A-1,4,1/A-2,5,2/Purata,4.5,1.5",
        "id,title,stock/oak,Oak,1/ash,Ash,2/Jumlah,Semua,3",
        "id,title,stock/OAK,Oak,1/ASH,Ash,2/Kokku,Kõik,3"
      })
  void aLastLineThatAddsUpUnderAnIdUnlikeTheOthersStopsTheImport(String table) throws IOException {
    assertThatThrownBy(() -> ids(table)).hasMessageContainingAll("line 4", "--no-totals");
    assertThat(ids(table, "--no-totals")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "title,id,stock/Oak,a,4/Ash,b,5/Total,,9",
        "id,title,stock/a,Oak,4/b,Ash,5/,Total,9/c,Elm,1",
        "id,title,stock/a,Oak,4/b,Ash,5/,Total,9/Items,in all,2"
      })
  void aTotalWithoutAnIdIsNotLeftOutEither(String table) {
    for (String mode : MODES) {
      assertThatThrownBy(() -> ids(table, mode)).hasMessageContainingAll("line 4", "totals");
      assertThatThrownBy(() -> ids(table, mode, "--no-totals"))
          .hasMessageContainingAll("line 4", "no id");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total,3,60.75,EUR", "Total,3,20.25,", "Jumlah,3,60.75,"})
  void aTotalThatHasTheCountOfRowsAsItsIdReplacesNoRow(String total) {
    String table = "name,id,price,currency/Oak,1,10.25,EUR/Ash,2,20.50,EUR/Elm,3,30,EUR/" + total;

    assertThatThrownBy(() -> ids(table)).hasMessageContainingAll("line 5", "totals");
  }

  @Test
  void aLabelMayBeARowsValue() throws IOException {
    assertThat(ids("brand,id,stock/Shell,a,4/Total,b,5/Total,c,2/Elf,d,1"))
        .containsExactly("a", "b", "c", "d");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total\u00a0", "Total\u00a0:", "Grand\u00a0Total", "Total*"})
  void aKnownLabelCountsHoweverItIsWritten(String label) {
    assertThatThrownBy(() -> ids("id,title,stock/a,Oak,4/b,Ash,5/" + label + ",,77"))
        .hasMessageContainingAll("line 4", "totals", "--no-totals");
  }

  @Test
  @KnownBug(id = "IMPORT-17", fails = "Items", limit = "import.md#what-it-cannot-tell")
  void aNoteThatHasTheFormOfARowIsNotImported() throws IOException {
    assertThat(ids("id,title,stock/a,Oak,4/b,Ash,5/Items,in all,2")).doesNotContain("Items");
  }

  @Test
  void aStreamIsNotHandedALineThatItsEndWillShowToBeSuspect() throws IOException {
    var text = new BufferedReader(new StringReader("id,stock\nA-1,4\nA-2,5\nJumlah,9\n"));
    var rows = new CsvRows(text, new ReadOptions(), doubts::add);

    assertThat(List.of(rows.next().line(), rows.next().line())).containsExactly(2L, 3L);
    assertThatThrownBy(rows::next).hasMessageContainingAll("line 4", "totals");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,title,stock/a,Oak,4/b,Ash,5/Jumlah,,9",
        "id,title,stock/a,Oak,4/b,Ash,5/Σ,,9",
        "id,title,stock/a,Oak,4/b,Ash,5/Total 2025,,9",
        "id;title;price/a;Oak;4,5/b;Ash;5/Total (EUR);;9,5",
        "id,title,brand,stock/a,Oak,Elm,4/b,Ash,Elm,5/All,2 products,,9",
        "id,stock/A-1,4/A-2,5/Σύνολο,9",
        "id,stock/oak,4/ash,5/elm,7/Kokku,16",
        "id,price/A-1,10.25/A-2,20.50/Tables Total,30.75/B-1,3/Chairs Total,3",
        "id,price/A-1,10.25/A-2,20.50/Total EUR,30.75/VAT,5.84",
        "id,title,price/A-1,Oak,10.25/A-2,Ash,20.50/TOTAL_2026,,30.75",
        "id,stock/oak,4/ash,5/Kokku,9/Printed on Monday,",
        "id,stock/oak,4/ash,5/Lauad,9/elm,1/fir,7/Toolid,8",
        "id,title,price/oak,Oak,10.25/ash,Ash,20.50/Jumlah,Semua,30.75",
        "id,title,stock/A-1,Oak,4/A-2,Ash,5/A-3,Elm,7/Ukupno,All products,16",
        "id,title,stock/A-1,Oak,4/A-2,Ash,5/Tables,,9/B-1,Elm,1"
      })
  void aSumUnderAnUnknownLabelStopsTheImport(String table) throws IOException {
    for (String mode : MODES) {
      assertThatThrownBy(() -> ids(table, mode)).hasMessageContainingAll("totals", "--no-totals");
      assertThat(ids(table, mode, "--no-totals")).hasSize(table.split("/", -1).length - 1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,stock/oak,1/ash,2/elm,3/fir,4",
        "id,title,stock/a,Oak,1/b,Ash,2/c,,3",
        "id,title,stock/A-1,Oak,1/A-2,Ash,2/A-3,,3",
        "id,title,stock/oak,Oak,1/ash,Ash,2/elm,,3/fir,Fir,1",
        "id,title,stock/oak,Oak,1/ash,Ash,2/elm,Elm,3/fir,Fir,6",
        "id,stock/A-1,5/A-2,5/giftcard,5",
        "id,title,stock/A-1,Oak,4/A-2,Ash,6/giftcard,Gift card,5",
        "id,title,stock/A-1,Oak,4/gift card,,4"
      })
  void aRowThatIsASumByChanceIsKept(String table) throws IOException {
    assertThat(ids(table)).hasSize(table.split("/", -1).length - 1);
  }

  @Test
  @KnownBug(id = "CLI-38", fails = "jumlah", limit = "import.md#what-it-cannot-tell")
  void aTotalThatLooksJustLikeARowIsNotImported() throws IOException {
    assertThat(ids("id,title,stock/oak,Oak,1/ash,Ash,2/jumlah,Semua,3")).doesNotContain("jumlah");
  }

  private List<String> ids(String table, String... flags) throws IOException {
    return read(table.replace('/', '\n') + "\n", flags).stream()
        .map(row -> row.substring(0, row.indexOf(" {")))
        .toList();
  }
}
