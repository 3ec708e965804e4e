package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives the values of one column the type of its field. */
final class ColumnConverter {
  /** A double holds every whole number of so many digits. */
  private static final int DOUBLE_DIGITS = 15;

  private final Field field;
  private final ReadOptions options;
  private final Guesses guesses;
  private final Consumer<String> doubts;
  private final boolean page;
  private final boolean amount;
  private @Nullable String currency;
  private boolean toldOfMarkup;
  private boolean toldOfDigits;
  private boolean toldOfPoint;

  ColumnConverter(Field field, ReadOptions options, Guesses guesses, Consumer<String> doubts) {
    this.field = field;
    this.options = options;
    this.guesses = guesses;
    this.doubts = doubts;
    page = Meaning.PAGE.fits(field.name());
    amount = Meaning.AMOUNT.fits(field.name());
  }

  /** A value that does not suit the field is left as it is, for the row's parser to refuse. */
  Object typed(Object value) {
    boolean holdsText = field.type() == FieldType.TEXT || field.type() == FieldType.KEYWORD;
    return switch (value) {
      case List<?> several when field.type() != FieldType.VECTOR ->
          several.stream().filter(Objects::nonNull).map(this::typed).toList();
      case Cell cell when field.type() != FieldType.TEXT && cell.array() != null ->
          typed(Objects.requireNonNull(cell.array()));
      case Cell cell -> typed(cell, true);
      case String text -> typed(new Cell(text, false), false);
      case Boolean _, Integer _, Long _, BigInteger _ when holdsText -> value.toString();
      case Double number when field.type() == FieldType.LONG && number != Math.rint(number) ->
          throw notWhole(number.toString());
      case Long _, BigInteger _ when field.type() == FieldType.DOUBLE ->
          typed(new Cell(value.toString(), false), false);
      default -> value;
    };
  }

  private Object typed(Cell cell, boolean exported) {
    return switch (field.type()) {
      case VECTOR -> cell.text();
      case TEXT -> shown(cell.text(), exported);
      case KEYWORD -> {
        doubtDigits(cell);
        yield exported && !options.keepMarkup ? Markup.withoutEntities(cell.text()) : cell.text();
      }
      case DATE -> date(cell.text());
      case BOOLEAN -> Objects.requireNonNullElse(cell.truth(), cell.text());
      case DOUBLE -> number(cell).doubleValue();
      case LONG -> {
        BigDecimal number = number(cell);
        if (number.stripTrailingZeros().scale() > 0) {
          throw notWhole(cell.text());
        }
        yield number.toBigInteger();
      }
    };
  }

  private String shown(String text, boolean exported) {
    String shown = options.keepMarkup ? text : Markup.shown(text, page, exported);
    if (!toldOfMarkup && !shown.equals(text)) {
      toldOfMarkup = true;
      doubts.accept(
          field.name()
              + " has HTML, and is saved as the text that it shows. For the HTML itself, pass --keep-markup.");
    }
    return shown;
  }

  private void doubtDigits(Cell cell) {
    if (!amount && !toldOfDigits && cell.isRounded()) {
      toldOfDigits = true;
      doubts.accept(
          "%s has %s, which is how a spreadsheet rounds a long code. Its digits are gone: export that column as text."
              .formatted(field.name(), cell.text()));
    }
  }

  private String date(String text) {
    Dates.Reading reading = Dates.read(text, options);
    if (reading == null) {
      return Objects.requireNonNullElse(Dates.ofSerial(text), text);
    }
    if (reading.lacksCentury()) {
      throw Checks.bad(
          "%s has a year of two digits, which could be in the 1900s or the 2000s: say where the hundred years begin, as in --first-year 1930 or --first-year 2000"
              .formatted(Checks.quote(text)));
    }
    Dates.Order order = options.dates;
    if (order == null && reading.isAmbiguous()) {
      order = guesses.guess(field.name(), "date", text, all -> all.orderOf(field.name()));
      if (order == null) {
        throw Checks.bad(
            "%s has its day or its month first, and the other dates do not tell which: pass --dates dmy or --dates mdy, or --field %s:keyword if it is no date"
                .formatted(Checks.quote(text), field.name()));
      }
    } else if (order == null) {
      Dates.Order proof = reading.proof();
      if (proof != null) {
        guesses.proved(field.name(), proof, text);
      }
      order = Objects.requireNonNullElse(proof, Dates.Order.DMY);
    }
    return Objects.requireNonNullElse(reading.in(order), text);
  }

  private BigDecimal number(Cell cell) {
    doubtDigits(cell);
    BigDecimal number = read(cell, false);
    if (number != null && !options.declared.contains(field.name())) {
      requireAsWritten(cell.text(), number);
    }
    Money money = number == null ? Money.read(cell.text(), amount) : null;
    if (money != null && !money.currency().isEmpty()) {
      currency = Objects.requireNonNullElse(currency, money.currency());
      if (!currency.equals(money.currency())) {
        throw Checks.bad(
            "field \"%1$s\" has amounts in both %2$s and %3$s. Convert them, or create the collection with --field %1$s:keyword"
                .formatted(field.name(), currency, money.currency()));
      }
    }
    if (money != null) {
      number = read(cell.with(money.amount()), true);
    }
    if (number == null) {
      throw Checks.bad(
          ("field \"%1$s\" must be a number, not %2$s. Correct it, pass --null %2$s, or create"
                  + " the collection with --field %1$s:keyword")
              .formatted(field.name(), Checks.quote(cell.text())));
    }
    return number;
  }

  /** Inference makes a keyword of a column with codes, but it sees only the first file or rows. */
  private void requireAsWritten(String text, BigDecimal number) {
    boolean isDouble = field.type() == FieldType.DOUBLE;
    boolean rounds =
        isDouble
            && number.scale() == 0
            && number.precision() > DOUBLE_DIGITS
            && new BigDecimal(number.doubleValue()).compareTo(number) != 0;
    if (rounds || Evidence.isCode(text, amount)) {
      throw Checks.bad(
          ("field \"%1$s\" holds numbers, so %2$s would not come back as it is written. For codes,"
                  + " import all rows with --replace --field %1$s:keyword. If it is a number, pass --field %1$s:%3$s")
              .formatted(field.name(), Checks.quote(text), isDouble ? "double" : "long"));
    }
  }

  /** A number that could be two is refused, unless the file's other numbers settle it. */
  private @Nullable BigDecimal read(Cell cell, boolean isMoney) {
    if (options.decimal != null) {
      return options.decimal.read(cell.text());
    } else if (!cell.isAmbiguous()) {
      DecimalMark proof = cell.mark();
      if (proof != null) {
        guesses.proved(field.name(), proof, cell.text());
      }
      return cell.number();
    }
    DecimalMark written = cell.text().indexOf(',') >= 0 ? DecimalMark.COMMA : DecimalMark.POINT;
    boolean needsProof = !cell.commas() || written == DecimalMark.COMMA;
    DecimalMark mark =
        isMoney
            ? guesses.guess(field.name(), written, cell.text(), all -> markOfMoney(all, written))
            : guesses.guess(field.name(), needsProof, cell.text(), all -> markBy(all, needsProof));
    if (mark == null) {
      throw Checks.bad(
          "%s is %s with --decimal point and %s with --decimal comma: say which"
              .formatted(
                  Checks.quote(cell.text()),
                  DecimalMark.POINT.read(cell.text()),
                  DecimalMark.COMMA.read(cell.text())));
    }
    return mark.read(cell.text());
  }

  /**
   * Money is written for its readers, whatever the file's other columns do, and seldom has three
   * decimals. Beside a rating of 4.5, Rp 15.000 would be saved as 15 ({@code GuessesTest}).
   */
  private @Nullable DecimalMark markOfMoney(Conventions all, DecimalMark written) {
    DecimalMark mark = all.markOf(field.name());
    return mark != written || all.showsAMarkIn(field.name()) ? mark : null;
  }

  /** A table with commas has a decimal point, unless its numbers show otherwise or disagree. */
  private @Nullable DecimalMark markBy(Conventions all, boolean needsProof) {
    DecimalMark mark = all.markOf(field.name());
    if (mark != null || needsProof || all.showsAMark()) {
      return mark;
    }
    if (!toldOfPoint) {
      toldOfPoint = true;
      doubts.accept(
          field.name()
              + " has a point before three digits, read as a decimal point. If it groups thousands, pass --decimal comma.");
    }
    return DecimalMark.POINT;
  }

  private Misfit notWhole(String text) {
    return new Misfit(
        "field \"%s\" is a long, and %s is no whole number. An import of all its rows with --replace makes it a double"
            .formatted(field.name(), Checks.quote(text)));
  }
}
