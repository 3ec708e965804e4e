package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Hit;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.model.IndexSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A word matches however it is written, and only that word does. */
class SpellingTest extends ShelfTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Crème brûlée|Cre\u0300me bru\u0302le\u0301e|CREME BRULEE",
        "Jalapeño|jalapeno",
        "Straße|STRASSE|STRAẞE",
        "İSTANBUL|istanbul|ıstanbul",
        "Łódź|lodz",
        "smørrebrød|smorrebrod",
        "œuf|oeuf",
        "Phở Việt|pho viet",
        "ﬁlter|filter|ＦＩＬＴＥＲ|𝐟𝐢𝐥𝐭𝐞𝐫|fil\u00adter",
        "ΚΑΦΈΣ|καφες|καφεσ",
        "Ёлка|елка",
        "чай|чаи\u0306|ЧАЙ",
        "قَهْوَة|قهوة|قهـــوة",
        "أحمد|احمد",
        "שָׁלוֹם|שלום",
        "٢٥٠ ml|250ml|२५० ML|２５０ｍｌ|250㎖|250\u00a0ml",
        "Men's|Men’s|men´s|menʼs|men`s|mens",
        "L’Atelier|l'atelier",
        "KX-T450|KXT450|kx t450|kx–t450|KX‑T450|KX-T 450|kx t 450|kxt 450|kx_t450",
        "18V|18 V|18-v",
        "iPhone 15|iphone15|iPhone-15",
        "iPhone 15 Pro|iphone15pro|iphone15 pro|iphone 15pro",
        "6 x 330 ml|6x330ml|6 x 330ml|6x 330 ml",
        "T450B|t450 b|t 450 b|t-450-b",
        "B12|B-12|b 12",
        "2x4|2 x 4|2×4|2 × 4",
        "10 m²|10m2",
        "e-mail|email|E‐Mail",
        "U.S.A.|usa",
        "M&M's|m&ms|mms",
        "978-0-13-468599-1|9780134685991",
        "1,000 mg|1000mg",
        "1,5 l|1.5L",
        "1½ cups|1 1/2 cups",
        "Nike™ Air|Nike® air|nike air",
        "oak\u200btable|oak table",
        "ｶﾞｲﾄﾞ|ガイド|カ\u3099イト\u3099|がいど",
        "한국|\u1112\u1161\u11ab\u1100\u116e\u11a8",
        "☕|☕\ufe0f"
      })
  void spellingsFindEachOther(String spellings) {
    List<String> all = List.of(spellings.split("\\|"));
    for (String analyzer : List.of("folded", "folded@2", "english_folded@2")) {
      save(analyzer, all.stream().map(each -> "Fine " + each + " (new)").toList());
      all.forEach(each -> assertThat(find(each)).as(each).hasSameSizeAs(all));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "atelier|L’Atelier",
        "men|Men’s socks",
        "shirt|T-shirt",
        "wi fi|Wi-Fi",
        "oak-table|table of oak",
        "450|KXT450",
        "iphone|iPhone15",
        "18|18V",
        "330ml|6x330ml",
        "rye|bread:rye",
        "手机|华为智能手机壳",
        "茶|有机绿茶叶",
        "掃除機|コードレス掃除機の替えフィルター",
        "usb ケーブル|USBケーブル2m",
        "청소기|무선청소기를",
        "무선청소기|무선 청소기",
        "ข้าว|ข้าวหอมมะลิ",
        "चाय|मसाला चाय"
      })
  void aPartFindsItsWhole(String pair) {
    assertThat(finds("folded", pair)).isTrue();
    assertThat(finds("folded@2", pair)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "men's|Women's jacket",
        "s|Men's jacket",
        "creme|Cream jug",
        "kx-t450|KX-T460 450 W",
        "a2|A1 B2",
        "b|Vitamin B12",
        "18v|12V, 18 mm",
        "12|1-2 years",
        "12|1/2 inch",
        "12|1 2",
        "35|3.5 mm",
        "car pet|carpet",
        "パン|バン",
        "ビール|ビル",
        "ข้าว|ขาว",
        "कल|काल",
        "мой|мои",
        "京都|東京の都"
      })
  void otherWordsDoNotMatch(String pair) {
    assertThat(finds("folded", pair)).isFalse();
    assertThat(finds("folded@2", pair)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "english_folded:batteries|Battery",
        "danish:stole|stolen",
        "dutch:stoelen|stoel",
        "finnish:tuolit|tuoli",
        "french:chevaux|cheval",
        "french:cremes|Crème",
        "german:Stühle|Stuhl",
        "german:stuehle|Stühlen",
        "italian:sedie|sedia",
        "norwegian:stoler|stolen",
        "portuguese:cadeiras|cadeira",
        "russian:красная|красный",
        "spanish:lámparas|lampara",
        "spanish:estación|estaciones",
        "swedish:stolar|stolen"
      })
  void aLanguageFindsOtherForms(String example) {
    String[] parts = example.split(":", 2);
    assertThat(finds(parts[0], parts[1])).isTrue();
    assertThat(finds(parts[0] + "@2", parts[1])).isTrue();
    assertThat(finds("folded", parts[1])).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "8x10|8 x 10|8\" x 10\"|8”×10”|8″ X 10″|8*10|8'' x 10''",
        "30x40cm|30 x 40 cm|30cm x 40cm|30 cm × 40 cm",
        "5x7 inch|5 inch x 7 inch|5 x 7 inch",
        "60x1,5x90|60 x 1.5 x 90|60W x 1.5D x 90",
        "2x3x4x5|2 x 3 x 4 x 5"
      })
  void aSizeIsOneThing(String spellings) {
    List<String> all = List.of(spellings.split("\\|"));
    save("folded@2", all.stream().map(each -> "Fine " + each + " frame").toList());
    all.forEach(each -> assertThat(find(each)).as(each).hasSameSizeAs(all));
  }

  @ParameterizedTest
  @CsvSource({
    "8 x 8, 8 x 10, false",
    "10 x 8, 8 x 10, false",
    "2 x 50 cm, 2 m x 50 cm, false",
    "10, 8 x 10, true",
    "2700x, Ryzen 2700X 3.4GHz, true",
    "x4, FX 4320 X4, true",
    "8x10, 8x 10, true",
    "49dx600, TX-49DX600, true",
    "30cm, 30 cm x 40 cm, true",
    "330 ml, 6 x 330 ml, true",
    "20x30, 20 x 30 x 45, true",
    "20x30x45, 20x30x45cm, true",
    "8x10, 8in x 10in, true"
  })
  void aSizeIsFoundByItsSidesAndByNoOtherSize(String search, String title, boolean found) {
    assertThat(finds("folded@2", search + "|" + title)).isEqualTo(found);
  }

  @ParameterizedTest
  @CsvSource({
    "spanish, decoración, decoraciones, decoracion",
    "french, brodé, brodée, brode",
    "french, l'été brodé, été brodées, ete brode",
    "portuguese, iluminação, iluminações, iluminacao"
  })
  void aWordIsStemmedWithItsAccents(String language, String one, String other, String plain) {
    save(language + "@2", List.of(one, other));
    assertThat(find(other)).contains(one);
    assertThat(find(one.replace("l'", ""))).contains(other);
    assertThat(find(plain)).contains(one);
  }

  @Test
  void aSizeDoesNotMakeItsRowCountAsShorter() {
    save("folded@2", List.of("Rug 2 x 3 x 4", "Rug wool grey", "Rug of soft thick red wool"));
    List<Hit> hits =
        shelf.search(shelf.slice(), SearchRequest.builder().query("rug").build()).hits();
    assertThat(hits.getFirst().id()).isEqualTo("Rug wool grey");
    assertThat(hits.get(1).score()).isEqualTo(hits.get(2).score());
  }

  @Test
  void anIndexOfTheFirstRevisionAnswersBesideOneOfTheSecond() {
    save("folded", List.of("Old 8 x 10"));
    save("folded@2", List.of("New 8x10"));
    assertThat(find("8 x 10")).containsExactly("New 8x10", "Old 8 x 10");
  }

  private boolean finds(String analyzer, String pair) {
    String[] searchAndTitle = pair.split("\\|", 2);
    save(analyzer, List.of(searchAndTitle[1]));
    return !find(searchAndTitle[0]).isEmpty();
  }

  private void save(String analyzer, List<String> titles) {
    shelf.want("title", IndexSettings.Text.named(analyzer));
    var parser = new RowParser(shelf.spec());
    shelf.seal(titles.stream().map(title -> parser.row(title, Map.of("title", title))).toList());
  }
}
