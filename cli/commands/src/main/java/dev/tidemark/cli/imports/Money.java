package dev.tidemark.cli.imports;

import java.util.Currency;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An amount with a currency's sign or code on either side: $15.00, 15,- € or 15.00 USD. */
record Money(String amount, String currency) {
  /** Other letters before a sign may multiply the amount, as in 5K€ or 2M$. */
  private static final String SIGN =
      "(?:US|CA|AU|NZ|HK|SG|MX|NT|RD|AR|CL|CO|[ACJNRSU])\\$|(?:CN|JP)¥|E£|\\p{Sc}";

  private static final String CURRENCY = SIGN + "|\\p{L}{1,3}\\.?";

  /** Signs made of letters. Only a column's name tells them from units and part numbers. */
  private static final Set<String> LETTER_SIGNS =
      Set.of(
          "zł", "kr", "Kč", "Ft", "lei", "лв", "грн", "руб", "Fr", "TL", "R", "Rs", "Rp", "RM", "円",
          "元", "원");

  /** After an amount, these count parts of a currency: 99¢ is not 99. */
  private static final Set<String> PARTS = Set.of("¢", "￠", "₥", "₰");

  private static final Pattern FORM =
      Pattern.compile(
          "(?<minus>-?)(?:(?<before>%1$s)\\h*)?(?<amount>-?[\\d.,'\\h]*\\d)(?<noCents>[.,][-–]{1,2})?(?:\\h*(?<after>%1$s))?"
              .formatted(CURRENCY));
  private static final Set<String> CODES =
      Currency.availableCurrencies().map(Currency::getCurrencyCode).collect(Collectors.toSet());

  /** {@code inAmounts} is whether the column is named as an amount. */
  static @Nullable Money read(String text, boolean inAmounts) {
    Matcher form = FORM.matcher(text);
    if (text.length() > DecimalMark.MAX_CHARS || !form.matches()) {
      return null;
    }
    if (PARTS.contains(Objects.requireNonNullElse(form.group("after"), ""))) {
      return null;
    }
    String before = form.group("before");
    if (before != null
        && form.group("after") != null
        && !before.matches(SIGN)
        && !CODES.contains(before)) {
      return null;
    }
    String currency =
        Objects.requireNonNullElse(form.group("after"), Objects.requireNonNullElse(before, ""));
    boolean sign =
        currency.codePoints().anyMatch(c -> Character.getType(c) == Character.CURRENCY_SYMBOL);
    // A code that touches its digits, as in PEN100, is a part number and not Peruvian soles.
    boolean code = CODES.contains(currency) && !text.matches("[A-Z]+\\d+|\\d+[A-Z]+");
    String bare = currency.replace(".", "");
    String noCents = form.group("noCents");
    boolean local = inAmounts && (bare.isEmpty() ? noCents != null : LETTER_SIGNS.contains(bare));
    String cents = noCents == null ? "" : noCents.charAt(0) + "00";
    return sign || code || local
        ? new Money(form.group("minus") + form.group("amount") + cents, bare)
        : null;
  }
}
