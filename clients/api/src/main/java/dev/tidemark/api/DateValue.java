package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonValue;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;

/**
 * The value of a {@code date} field.
 *
 * @param micros since 1970 in UTC, which is what filters, sorts and facets compare
 * @param text as it was written, which is what a hit returns
 */
public record DateValue(long micros, @JsonValue String text) {
  private static final DateTimeFormatter ISO_8601 =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendValue(ChronoField.YEAR, 4)
          .appendPattern("-MM-dd['T'")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .parseLenient()
          .optionalStart()
          .appendOffset("+HH", "Z")
          .optionalEnd()
          .optionalEnd()
          .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
          .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  /**
   * Reads a day, or a day and a time after a {@code T} or a space. A missing time is midnight, and
   * a missing offset is UTC.
   */
  public static Optional<DateValue> parse(String text) {
    try {
      Instant instant = ISO_8601.parse(text.replace(' ', 'T'), OffsetDateTime::from).toInstant();
      long micros = instant.getEpochSecond() * 1_000_000 + instant.getNano() / 1_000;
      return Optional.of(new DateValue(micros, text));
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }

  /** An instant, written in UTC unless only an offset keeps its year within four digits. */
  public static DateValue ofMicros(long micros) {
    Instant instant = Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    int year = instant.atOffset(ZoneOffset.UTC).getYear();
    return new DateValue(
        micros,
        year >= 0 && year <= 9999
            ? instant.toString()
            : instant.atOffset(year < 0 ? ZoneOffset.MAX : ZoneOffset.MIN).toString());
  }

  /** Whether it was written without a time. */
  public boolean isDay() {
    return text.length() == "2025-05-31".length();
  }

  @Override
  public String toString() {
    return text;
  }
}
