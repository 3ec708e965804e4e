package dev.tidemark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.analysis.Phrases;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PhrasesTest {
  private static final List<String> BITS =
      List.of(
          " ",
          " ",
          " ",
          " ",
          " ",
          " ",
          " ",
          "a",
          "X",
          "of",
          "the",
          "Pro",
          "mini",
          "table",
          "iPhone",
          "milk",
          "chairs",
          "2",
          "15",
          "inch",
          " x ",
          "12 inch",
          "*",
          "330",
          "1,000",
          "-",
          "'",
          "'s",
          ".",
          ",",
          "/",
          "_",
          "`",
          "^",
          ":",
          "\t",
          "\n",
          "é",
          "\u0301",
          "™",
          "½",
          "\u00ad",
          "한",
          "ข้าว",
          "😀",
          "k".repeat(130));

  @Test
  void plainWordsStandAloneAndCodesStayTogether() {
    assertThat(phrases("Solid oak table for the iPhone 15 Pro with glass"))
        .containsExactly("Solid", "oak", "table", "for the", "iPhone 15 Pro", "with", "glass");
  }

  @ParameterizedTest
  @ValueSource(strings = {"folded", "folded@2", "french@2", "standard", "english", "whitespace"})
  void aTextHasTheTermsOfItsPhrases(String name) {
    Analysis analysis = Analysis.named(name);
    var random = new SplittableRandom(1);
    for (int i = 0; i < 30_000; i++) {
      var text = new StringBuilder();
      random.ints(random.nextInt(16), 0, BITS.size()).mapToObj(BITS::get).forEach(text::append);
      if (random.nextBoolean()) {
        text.insert(0, "oaken ").append(" table");
      }
      assertThat(terms(analysis, phrases(text.toString())))
          .as("%s", text)
          .isEqualTo(terms(analysis, List.of(text.toString())));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"folded", "folded@2", "french", "french@2", "english_folded@2"})
  void aPhraseOfWordsHasThoseInLowerCaseAsItsTerms(String name) {
    Analysis analysis = Analysis.named(name);
    assertThat(analysis.keepsWords()).isTrue();
    var random = new SplittableRandom(2);
    int plain = 0;
    for (int i = 0; i < 30_000; i++) {
      var text = new StringBuilder();
      random.ints(random.nextInt(6), 0, BITS.size()).mapToObj(BITS::get).forEach(text::append);
      byte[] utf8 = text.toString().getBytes(UTF_8);
      if (Phrases.isOfWords(utf8, 0, utf8.length)) {
        Stream<String> words = Pattern.compile(" ").splitAsStream(text).filter(it -> !it.isEmpty());
        assertThat(terms(analysis, List.of(text.toString())))
            .isEqualTo(words.map(it -> "WORD " + it.toLowerCase(Locale.ROOT)).sorted().toList());
        plain++;
      }
    }
    assertThat(plain).isGreaterThan(5_000);
  }

  private static List<String> terms(Analysis analysis, List<String> texts) {
    return texts.stream()
        .flatMap(text -> analysis.tokens(text).stream())
        .map(token -> token.role() + " " + token.term())
        .sorted()
        .toList();
  }

  private static List<String> phrases(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    var phrases = new ArrayList<String>();
    for (int from = 0, end; from < utf8.length; from = end + 1) {
      end = Phrases.end(utf8, from, utf8.length);
      phrases.add(new String(utf8, from, end - from, UTF_8));
    }
    return phrases;
  }
}
