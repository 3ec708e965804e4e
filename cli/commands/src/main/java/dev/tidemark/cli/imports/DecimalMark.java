package dev.tidemark.cli.imports;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The two ways to write numbers: 1,234.5 and 1.234,5. Either may group by space or apostrophe. */
enum DecimalMark {
  POINT('.', ','),
  COMMA(',', '.');

  static final int MAX_CHARS = 100;

  /** India groups as 1,29,999. */
  private static final String LAKHS = "|[1-9]\\d?(,\\d\\d)+,\\d{3}";

  private final char mark;
  private final Pattern form;
  private final Pattern grouping;

  DecimalMark(char mark, char group) {
    this.mark = mark;
    this.grouping = Pattern.compile("[ '\u2019" + group + "]");
    this.form =
        Pattern.compile(
            "[-+]?(?=[%1$s]?\\d)(\\d*|[1-9]\\d{0,2}(?<by>%2$s)\\d{3}(\\k<by>\\d{3})*%3$s)([%1$s]\\d*)?([eE][-+]?\\d{1,3})?"
                .formatted(mark, grouping, group == ',' ? LAKHS : ""));
  }

  /** The number that {@code text} is when written this way, if it is one. */
  @Nullable BigDecimal read(String text) {
    if (text.length() > MAX_CHARS) {
      return null;
    }
    if (isPlain(text)) {
      return new BigDecimal(text.replace(mark, '.'));
    }
    if (text.codePoints().anyMatch(c -> Character.getType(c) == Character.OTHER_NUMBER)) {
      return null; // Normalized, 10⁶ would be 106.
    }
    String plain = Normalizer.normalize(text, Normalizer.Form.NFKC).replace('\u2212', '-').strip();
    return form.matcher(plain).matches()
        ? new BigDecimal(grouping.matcher(plain).replaceAll("").replace(mark, '.'))
        : null;
  }

  /** Digits with at most one mark among them, as nearly every number is written. */
  private boolean isPlain(String text) {
    int marks = 0;
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if ((c < '0' || c > '9') && (c != mark || ++marks > 1)) {
        return false;
      }
    }
    return text.length() > marks;
  }
}
