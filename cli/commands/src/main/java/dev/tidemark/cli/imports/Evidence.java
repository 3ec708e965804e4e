package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Limits;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.lang.Character.UnicodeScript;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What one column's values have looked like, and the type that follows. Where two types would fit,
 * it takes the one that loses nothing, and says so.
 *
 * <p>The first of these that fits decides. A column that
 *
 * <ul>
 *   <li>has arrays of numbers, of one length, that look like embeddings or are named so: {@code
 *       vector}
 *   <li>is named as a code, size or list, such as {@code sku}, {@code ean} or {@code tags}: {@code
 *       keyword}, unless it has JSON numbers
 *   <li>is empty: {@code double} if named as a price, {@code text} if as a title or description,
 *       and otherwise no field yet
 *   <li>has numbers, but also words, or numbers that would not come back as written ({@code 007},
 *       {@code +44}, {@code 2E3}): {@code keyword}. If it is named as an amount, such as price or
 *       stock, only a leading zero does that, and a word is an error.
 *   <li>has whole numbers, and is named as a count or id, or has over 7 digits and is no amount:
 *       {@code long}
 *   <li>has other numbers, or amounts such as {@code $15.00}: {@code double}. A second currency is
 *       an error.
 *   <li>has only true, false, yes or no; or only dates: {@code boolean}; {@code date}
 *   <li>has HTML, is named as a title or description, or has phrases and is not named as a brand,
 *       category or the like: {@code text}, searched by words
 *   <li>has anything else: {@code keyword}, filtered, sorted and counted by its exact value
 * </ul>
 */
final class Evidence {
  private static final Pattern TWO_WORDS =
      Pattern.compile("\\p{L}[\\p{L}\\p{M}]\\P{L}*\\s\\P{L}*\\p{L}[\\p{L}\\p{M}]");

  /** Nothing shows where a word ends in these, so two letters may already be a phrase. */
  private static final Set<UnicodeScript> WITHOUT_SPACES =
      EnumSet.of(
          UnicodeScript.HAN,
          UnicodeScript.HIRAGANA,
          UnicodeScript.KATAKANA,
          UnicodeScript.BOPOMOFO,
          UnicodeScript.YI,
          UnicodeScript.THAI,
          UnicodeScript.LAO,
          UnicodeScript.KHMER,
          UnicodeScript.MYANMAR,
          UnicodeScript.TIBETAN,
          UnicodeScript.TAI_LE,
          UnicodeScript.NEW_TAI_LUE,
          UnicodeScript.TAI_THAM,
          UnicodeScript.TAI_VIET,
          UnicodeScript.JAVANESE,
          UnicodeScript.BALINESE);

  /** Postal codes, bar codes and telephone numbers, which would lose digits as numbers. */
  private static final Pattern CODE = Pattern.compile("[0+]\\d+|\\d{19,}");

  /** A program would write 2E+03 or 2.0e3, so this is more likely a model's name. */
  private static final Pattern BARE_EXPONENT = Pattern.compile("\\d+[eE]\\d+");

  private static final Pattern WITH_UNIT = Pattern.compile("-?\\d[\\d.,]*\\h?[\\p{L}%°]{1,4}");
  private static final Pattern NO_VALUE =
      Pattern.compile("(?i)#?n/?a|null|none|nan|[-–—?]+|#[a-z/0]+[!?]|0000-00-00.*");

  /** A longer whole number is an id or a time, which a double would print with an exponent. */
  private static final int DIGITS_IN_FULL = 7;

  private static final int MANY_VALUES = 1_000;

  /** Arrays of whole numbers, or of a few prices, are lists. From these lengths they are not. */
  private static final int LONG_ARRAY = 32;

  private static final int LONG_ARRAY_OF_FRACTIONS = 8;

  private record Traits(boolean date, boolean phrase, boolean separator, boolean unit) {}

  private final String name;
  private final ReadOptions options;
  private final boolean namesDate;
  private final boolean namesAmount;
  private final Set<DecimalMark> marks = EnumSet.noneOf(DecimalMark.class);
  private final Set<Dates.Order> orders = EnumSet.noneOf(Dates.Order.class);

  /** The marks that would make a fraction of a number such as 1,300. */
  private final Set<DecimalMark> fractionIf = EnumSet.noneOf(DecimalMark.class);

  /** The first texts that it met. Most columns repeat a few, which are then looked at once. */
  private final Map<String, Traits> distinct = new HashMap<>();

  private final Map<BigDecimal, String> spellings = new HashMap<>();
  private long values;
  private long booleans;
  private long numbers;
  private long jsonNumbers;
  private long quotedNumbers;
  private long fractions;
  private long codes;
  private long phrases;
  private long withUnits;
  private long withSeparators;
  private long dates;
  private long serials;
  private boolean markup;
  private boolean large;
  private boolean tooLongForKeyword;
  private boolean beyondUnit;
  private boolean negative;
  private long arrays;
  private int shortestArray = Integer.MAX_VALUE;
  private int longestArray;

  /** A value that would not come back as it was written if the column held numbers. */
  private @Nullable String lossy;

  /** The first value that is no number or date, nor a mark for having none. */
  private @Nullable String stray;

  Evidence(String name, ReadOptions options) {
    this.options = options;
    this.namesDate = Meaning.DATE.fits(name);
    this.namesAmount = Meaning.AMOUNT.fits(name);
    this.name = name;
  }

  boolean isEmpty() {
    return values == 0;
  }

  void add(@Nullable Object value) {
    switch (value) {
      case null -> {}
      case List<?> list -> {
        arrays++;
        shortestArray = Math.min(shortestArray, list.size());
        longestArray = Math.max(longestArray, list.size());
        list.forEach(this::add);
      }
      case Cell cell when cell.array() != null -> add(cell.array());
      default -> addOne(value);
    }
  }

  private void addOne(Object value) {
    values++;
    switch (value) {
      case Boolean _ -> booleans++;
      case Number number -> {
        numbers++;
        jsonNumbers++;
        fractions += number.doubleValue() == Math.rint(number.doubleValue()) ? 0 : 1;
        large |= Math.abs(number.doubleValue()) >= Math.pow(10, DIGITS_IN_FULL);
        beyondUnit |= Math.abs(number.doubleValue()) > 1;
        negative |= number.doubleValue() < 0;
      }
      case Cell cell -> {
        Traits known = distinct.get(cell.text());
        if (known != null) {
          count(known);
        } else if (addNumber(cell)) {
          return;
        } else if (cell.truth() != null) {
          booleans++;
        } else {
          addText(cell.text());
        }
      }
      default -> {
        if (addNumber(new Cell(value.toString(), false))) {
          quotedNumbers++;
        } else {
          addText(value.toString());
        }
      }
    }
  }

  /** Whether a number is written as only a code is. In an amount, an exponent is no sign of one. */
  static boolean isCode(String number, boolean isAmount) {
    return CODE.matcher(number).matches() || (!isAmount && BARE_EXPONENT.matcher(number).matches());
  }

  /** Counts the cell if it is written as a number. */
  private boolean addNumber(Cell cell) {
    String text = cell.text();
    if (!mayBeNumber(text)) {
      return false;
    }
    if (CODE.matcher(text).matches() || (cell.isRounded() && !namesAmount)) {
      codes++;
      return true;
    }
    Cell amount = cell;
    BigDecimal number = cell.number();
    Money money = number == null ? Money.read(text, namesAmount) : null;
    if (money != null) {
      amount = cell.with(money.amount());
      number = amount.number();
      fractions += number == null ? 0 : 1;
    }
    if (number == null) {
      return false;
    }
    numbers++;
    serials += namesDate && Dates.ofSerial(text) != null ? 1 : 0;
    large |= number.precision() - number.scale() > DIGITS_IN_FULL;
    boolean comma = amount.text().indexOf(',') >= 0;
    if (amount.isAmbiguous()) {
      fractionIf.add(comma ? DecimalMark.COMMA : DecimalMark.POINT);
      return true;
    }
    DecimalMark mark = amount.mark();
    if (mark != null) {
      marks.add(mark);
    }
    if (number.scale() != 0) {
      BigDecimal shortest = number.stripTrailingZeros();
      fractions += shortest.scale() > 0 ? 1 : 0;
      if (lossy == null) {
        noteSpelling(text, shortest);
      }
    }
    return true;
  }

  /** Spares plain words the patterns. Outside ASCII there are other digits, such as wide ones. */
  private static boolean mayBeNumber(String text) {
    if (text.length() > DecimalMark.MAX_CHARS) {
      return CODE.matcher(text).matches();
    }
    for (int at = 0; at < text.length(); at++) {
      if (text.charAt(at) >= 0x80 || Character.isDigit(text.charAt(at))) {
        return true;
      }
    }
    return false;
  }

  private void noteSpelling(String text, BigDecimal number) {
    String other = spellings.get(number);
    if (BARE_EXPONENT.matcher(text).matches()) {
      lossy = "%s would become %s".formatted(Checks.quote(text), number.toPlainString());
    } else if (other != null
        && other.length() != text.length()
        && (other.startsWith(text) || text.startsWith(other))) {
      lossy = "%s and %s would become the same".formatted(Checks.quote(other), Checks.quote(text));
    } else if (spellings.size() < MANY_VALUES) {
      spellings.put(number, text);
    }
  }

  private void addText(String text) {
    Dates.Reading reading = Dates.read(text, options);
    if (reading != null) {
      Dates.Order proved = reading.proof();
      if (proved != null) {
        orders.add(proved);
      }
    } else if (stray == null && !NO_VALUE.matcher(text).matches()) {
      stray = text;
    }
    markup |= Markup.isFormatted(text);
    tooLongForKeyword |= text.length() > Limits.MAX_KEYWORD_BYTES / 4;
    boolean unit = WITH_UNIT.matcher(text).matches();
    var traits =
        new Traits(
            reading != null,
            TWO_WORDS.matcher(text).find() || (!unit && mayBeUnspacedWords(text)),
            text.indexOf('|') >= 0 || text.indexOf(',') >= 0,
            unit);
    if (distinct.size() <= MANY_VALUES && text.length() <= Limits.MAX_KEYWORD_BYTES) {
      distinct.put(text, traits);
    }
    count(traits);
  }

  private static boolean mayBeUnspacedWords(String text) {
    for (int at = 0; at < text.length(); at++) {
      // Thai is the first of those scripts, and looking one up takes a search.
      if (text.charAt(at) >= '\u0e00'
          && WITHOUT_SPACES.contains(UnicodeScript.of(text.codePointAt(at)))) {
        return text.codePoints().filter(Character::isAlphabetic).count() > 1;
      }
    }
    return false;
  }

  private void count(Traits text) {
    dates += text.date ? 1 : 0;
    phrases += text.phrase ? 1 : 0;
    withSeparators += text.separator ? 1 : 0;
    withUnits += text.unit ? 1 : 0;
  }

  /** Whether the values are words that someone might search for. */
  boolean hasWords() {
    return distinct.keySet().stream()
        .anyMatch(text -> text.codePoints().allMatch(c -> !Character.isDigit(c)));
  }

  /** The decimal marks that its numbers prove. Sizes such as 38,40 prove none. */
  Set<DecimalMark> marks() {
    return isNumeric() && !Meaning.CODE.fits(name) && whyNotNumbers() == null ? marks : Set.of();
  }

  /** The orders that its dates prove. */
  Set<Dates.Order> orders() {
    return dates * 2 > values ? orders : Set.of();
  }

  boolean hasFractions(Conventions conventions) {
    DecimalMark mark = options.decimal != null ? options.decimal : conventions.markOf(name);
    return fractions > 0
        || fractionIf.contains(Objects.requireNonNullElse(mark, DecimalMark.POINT));
  }

  /** Its field, or null if it has no value yet and its name does not tell. */
  @Nullable Field field(Conventions conventions, Consumer<String> doubts) {
    if (isVector()) {
      return new Field(name, FieldType.VECTOR, longestArray);
    }
    FieldType type = type(conventions, doubts);
    if (type == FieldType.KEYWORD
        && arrays == 0
        && withSeparators > 0
        && Meaning.PLURAL.fits(name)) {
      doubts.accept(
          "%1$s has commas or bars, and each cell is one value. For a list, pass --split %1$s or --split '%1$s=|'."
              .formatted(name));
    }
    return type == null ? null : Field.of(name, type);
  }

  private @Nullable FieldType type(Conventions conventions, Consumer<String> doubts) {
    boolean typed = values > 0 && jsonNumbers == values;
    boolean prose = Meaning.PROSE.fits(name) || Meaning.PAGE.fits(name);
    if ((Meaning.CODE.fits(name) || Meaning.LIST.fits(name)) && !typed && !tooLongForKeyword) {
      return FieldType.KEYWORD;
    } else if (values == 0) {
      return prose ? FieldType.TEXT : Meaning.PRICE.fits(name) ? FieldType.DOUBLE : null;
    } else if (serials > 0 && (serials + dates) * 2 > values && numbers + dates == values) {
      throw new ImportException(
          "%1$s has numbers that could be a spreadsheet's dates: pass --field %1$s:date or --field %1$s:double"
              .formatted(name));
    } else if (isNumeric() && !prose) {
      return numeric(conventions, doubts);
    } else if (booleans == values && arrays == 0) {
      return FieldType.BOOLEAN;
    } else if (dates == values) {
      return FieldType.DATE;
    } else if (dates * 2 > values) {
      return dateOrKeyword(doubts);
    }
    if (Meaning.PRICE.fits(name) && stray != null && !markup && !tooLongForKeyword) {
      doubts.accept(asKeyword(Checks.quote(stray) + " is no number"));
      return FieldType.KEYWORD;
    }
    boolean varied =
        !Meaning.LABEL.fits(name) && distinct.size() > Math.min(MANY_VALUES, values * 3 / 4);
    if (prose || markup || tooLongForKeyword || (varied && phrases * 2 > values)) {
      return FieldType.TEXT;
    }
    if (withUnits * 2 > values) {
      doubts.accept(asKeyword("its numbers have units"));
    }
    return FieldType.KEYWORD;
  }

  /** No keyword takes a JSON fraction, so beside one a mark such as n/a is what to report. */
  private boolean isNumeric() {
    return (numbers + codes) * 2 > values || (jsonNumbers > 0 && fractions > 0 && stray == null);
  }

  /** Whole numbers today may have fractions tomorrow, and a double holds both. */
  private FieldType numeric(Conventions conventions, Consumer<String> doubts) {
    String reason = whyNotNumbers();
    if (reason != null) {
      doubts.accept(asKeyword(reason + ". For numbers, pass --field " + name + ":double"));
      return FieldType.KEYWORD;
    }
    boolean whole = Meaning.COUNT.fits(name) || (large && !namesAmount);
    return whole && !hasFractions(conventions) ? FieldType.LONG : FieldType.DOUBLE;
  }

  /** Marks such as n/a leave it a date, so that they are reported and not hidden. */
  private FieldType dateOrKeyword(Consumer<String> doubts) {
    if (stray == null && numbers == 0) {
      return FieldType.DATE;
    }
    doubts.accept(asKeyword("only some of its values are dates"));
    return FieldType.KEYWORD;
  }

  private boolean isVector() {
    if (arrays == 0 || jsonNumbers != values || longestArray == 0) {
      return false;
    }
    boolean direction = fractions > 0 && (negative || !beyondUnit);
    int longEnough = fractions > 0 ? LONG_ARRAY_OF_FRACTIONS : LONG_ARRAY;
    return Meaning.VECTOR.fits(name)
        || (values == arrays * longestArray
            && shortestArray == longestArray
            && (direction || longestArray >= longEnough));
  }

  private @Nullable String whyNotNumbers() {
    if (codes > 0) {
      return "some of its values are codes, with a leading zero or plus or too many digits";
    } else if (namesAmount) {
      return null;
    } else if (stray != null) {
      return Checks.quote(stray) + " is no number";
    } else if (quotedNumbers == numbers
        && fractions == 0
        && marks.isEmpty()
        && fractionIf.isEmpty()) {
      return "its values are whole numbers in quotes";
    }
    return lossy;
  }

  private String asKeyword(String reason) {
    return "%s is a keyword, which sorts and compares as text, since %s.".formatted(name, reason);
  }
}
