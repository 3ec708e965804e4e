package dev.tidemark.engine.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoldedTextTest {
  /** Each took minutes, and takes a fraction of a second. */
  @ParameterizedTest
  @ValueSource(strings = {"\u0301\u0323", "\u0e48\u0e38", "\u0301\u00ad\u0323"})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aRowOfStackedMarksDoesNotHang(String marks) {
    var terms = new ArrayList<String>();
    Analysis.named("english_folded@2")
        .split(
            "oak a" + marks.repeat(500_000) + " elm",
            (term, _, _, _) -> terms.add(term.toString()));
    assertThat(terms).contains("oak", "elm");
  }

  @Test
  void aLongTextHasTheTermsOfItsShortParts() {
    String part = "6 x 330 ml KX T450-b iPhone 15 Pro; ";
    var expected = new ArrayList<String>();
    var found = new ArrayList<String>();
    Analysis analysis = Analysis.named("folded");
    for (int n = 0; n < 5_000; n++) {
      analysis.split(part, (term, role, _, _) -> expected.add(term + " " + role));
    }
    analysis.split(part.repeat(5_000), (term, role, _, _) -> found.add(term + " " + role));
    assertThat(found).isEqualTo(expected);
  }

  @Test
  void aLongTextFoldsAsItsWordsDo() {
    List<String> words =
        List.of(
            "Cafe\u0301",
            "ﬁn",
            "½",
            "ﾊﾟﾝ",
            "は\u309a",
            "\u1100\u1161\u11a8",
            "ข้าว",
            "𝐀😀",
            "и\u0306");
    var random = new SplittableRandom(1);
    var text = new StringBuilder();
    var folded = new StringBuilder();
    var starts = new ArrayList<int[]>();
    while (text.length() < 200_000) {
      String word = words.get(random.nextInt(words.size()));
      starts.add(new int[] {folded.length(), text.length()});
      text.append(word).append('-');
      folded.append(FoldedText.of(word).text()).append('-');
    }
    FoldedText whole = FoldedText.of(text.toString());
    assertThat(whole.text()).isEqualTo(folded.toString());
    assertThat(starts).allMatch(start -> whole.origin().applyAsInt(start[0]) == start[1]);
  }
}
