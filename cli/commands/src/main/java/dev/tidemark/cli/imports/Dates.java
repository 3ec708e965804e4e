package dev.tidemark.cli.imports;

import dev.tidemark.api.DateValue;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.TextStyle;
import java.time.temporal.ChronoField;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Dates as spreadsheets, shops and feeds write them. A pattern cuts one into its parts, and {@code
 * java.time} reads those. Neither the order of day and month nor the century is guessed.
 */
final class Dates {
  /** The order of a date in numbers that ends in its year. */
  enum Order {
    DMY,
    MDY
  }

  /**
   * A date in ISO 8601 by each order, or null where that order makes none of it.
   *
   * @param lacksCentury whether programs disagree about its year, which is then only one reading
   */
  record Reading(@Nullable String dayFirst, @Nullable String monthFirst, boolean lacksCentury) {
    Reading(@Nullable String dayFirst, @Nullable String monthFirst) {
      this(dayFirst, monthFirst, false);
    }

    @Nullable String in(Order order) {
      return order == Order.DMY ? dayFirst : monthFirst;
    }

    boolean isAmbiguous() {
      return dayFirst != null && monthFirst != null && !dayFirst.equals(monthFirst);
    }

    /** The order that it proves, as 23/11/2025 does. */
    @Nullable Order proof() {
      return dayFirst == null ? Order.MDY : monthFirst == null ? Order.DMY : null;
    }
  }

  private static final int MIN_CHARS = 6;
  private static final int MAX_CHARS = 64;

  private static final Pattern ISO = Pattern.compile("\\d{4}-\\d\\d-\\d\\d([T ]\\d\\d:\\S+)?");
  private static final Pattern EAST_ASIAN = Pattern.compile("^(\\d{4})年(\\d\\d?)月(\\d\\d?)日");
  private static final Pattern FORM =
      Pattern.compile(
          """
          (?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\\.?,?\\h)?
          (?: (?<one>\\d{4}|\\d\\d?) (?<by>[-/.]) (?<two>\\d\\d?) \\k<by> (?<three>\\d{4}|\\d\\d?)
            | (?: (?<day>\\d\\d?)(?:st|nd|rd|th|\\.)? [-/\\h] (?:de\\h)? (?<month>\\p{L}{3,10})\\.?
                | (?<monthAhead>\\p{L}{3,9})\\.? [-\\h] (?<dayBehind>\\d\\d?)(?:st|nd|rd|th)? )
              ,?[-/\\h] (?:de\\h)? (?<year>\\d{4}|\\d\\d) )
          (?: (?:T|,?\\h(?:at\\h)?) (?<time>\\d\\d?(?=:|\\h?[ap])(?::\\d\\d){0,2}(?:\\.\\d{1,9})?)
              (?:\\h?(?<half>[ap])\\.?m\\.?)?
              \\h? (?<zone>Z|[A-Z]{2,4})? (?<offset>[-+]\\d\\d?(?::?\\d\\d)?)? )?
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  private static final DateTimeFormatter ALL_DAY = timeFormat("H", "");
  private static final DateTimeFormatter HALF_DAY = timeFormat("h", "a");

  /** Those of RFC 822, which feeds follow, and of central Europe. */
  private static final Map<String, Integer> ZONE_HOURS =
      Map.ofEntries(
          Map.entry("Z", 0),
          Map.entry("UT", 0),
          Map.entry("UTC", 0),
          Map.entry("GMT", 0),
          Map.entry("EST", -5),
          Map.entry("EDT", -4),
          Map.entry("CST", -6),
          Map.entry("CDT", -5),
          Map.entry("MST", -7),
          Map.entry("MDT", -6),
          Map.entry("PST", -8),
          Map.entry("PDT", -7),
          Map.entry("CET", 1),
          Map.entry("CEST", 2));

  /**
   * Programs put a year of two digits in the hundred years from some year between these two. So 70
   * to 99 and 00 to 29 mean the same to all of them, and the rest do not.
   */
  private static final int EARLIEST_FIRST_YEAR = 1930;

  private static final int LATEST_FIRST_YEAR = 1970;

  /** A spreadsheet counts days from here. */
  private static final LocalDateTime SERIAL_ZERO = LocalDate.of(1899, 12, 30).atStartOfDay();

  /** Such a count, from 1927 to 2064, with the time of day as a fraction. */
  private static final Pattern SERIAL = Pattern.compile("[1-5]\\d{4}([.,]\\d+)?");

  private Dates() {}

  /** The date that a spreadsheet saved as its number, or null if the text is no such number. */
  static @Nullable String ofSerial(String text) {
    if (!SERIAL.matcher(text).matches()) {
      return null;
    }
    long seconds =
        Math.round(Double.parseDouble(text.replace(',', '.')) * Duration.ofDays(1).toSeconds());
    LocalDateTime time = SERIAL_ZERO.plusSeconds(seconds);
    return (time.toLocalTime().equals(LocalTime.MIDNIGHT) ? time.toLocalDate() : time).toString();
  }

  /** Null if the text is no date. A date that the cluster takes stays as it is. */
  static @Nullable Reading read(String text, ReadOptions options) {
    if (text.length() < MIN_CHARS || text.length() > MAX_CHARS || !hasDigits(text)) {
      return null;
    } else if (ISO.matcher(text).matches() && DateValue.parse(text).isPresent()) {
      return new Reading(text, text);
    }
    Matcher form =
        FORM.matcher(
            text.indexOf('年') < 0 ? text : EAST_ASIAN.matcher(text).replaceFirst("$1-$2-$3"));
    String time = form.matches() ? timeOf(form) : null;
    if (time == null) {
      return null;
    }
    int firstYear = Objects.requireNonNullElse(options.firstYear, LATEST_FIRST_YEAR);
    Reading reading = readingOf(form, time, options.dates, firstYear);
    if (reading.dayFirst == null && reading.monthFirst == null) {
      return null;
    }
    boolean disputed =
        options.firstYear == null
            && !reading.equals(readingOf(form, time, options.dates, EARLIEST_FIRST_YEAR));
    return disputed ? new Reading(reading.dayFirst, reading.monthFirst, true) : reading;
  }

  private static Reading readingOf(
      Matcher form, String time, @Nullable Order given, int firstYear) {
    return form.group("by") == null
        ? named(form, time, firstYear)
        : numbered(form, time, given, firstYear);
  }

  private static Reading named(Matcher form, String time, int firstYear) {
    String name = Objects.requireNonNullElse(form.group("month"), form.group("monthAhead"));
    String day = Objects.requireNonNullElse(form.group("day"), form.group("dayBehind"));
    Month month = monthOf(name, form.group("year").length() == 4);
    String iso =
        month == null ? null : iso(form.group("year"), "" + month.getValue(), day, time, firstYear);
    return new Reading(iso, iso);
  }

  private static Reading numbered(Matcher form, String time, @Nullable Order given, int firstYear) {
    String one = form.group("one");
    String two = form.group("two");
    String three = form.group("three");
    String by = form.group("by");
    if (one.length() == 4) {
      String iso = three.length() == 4 ? null : iso(one, two, three, time, firstYear);
      return new Reading(iso, iso);
    }
    // 10-10-10 is a fertiliser, and 1.2.10 a version.
    boolean code = by.equals("-") || (by.equals(".") && one.length() + two.length() < 4);
    if (three.length() == 1 || (three.length() == 2 && code && time.isEmpty() && given == null)) {
      return new Reading(null, null);
    }
    String dayFirst = iso(three, two, one, time, firstYear);
    // With points, the day comes first everywhere.
    return new Reading(
        dayFirst,
        by.equals(".") && given == null ? dayFirst : iso(three, one, two, time, firstYear));
  }

  private static @Nullable String iso(
      String year, String month, String day, String time, int firstYear) {
    int number = Integer.parseInt(year);
    int whole = year.length() == 4 ? number : firstYear + Math.floorMod(number - firstYear, 100);
    try {
      return LocalDate.of(whole, Integer.parseInt(month), Integer.parseInt(day)) + time;
    } catch (DateTimeException noSuchDay) {
      return null;
    }
  }

  /** What follows the day in ISO 8601, which may be nothing. Null for no real time or zone. */
  private static @Nullable String timeOf(Matcher form) {
    String clock = form.group("time");
    if (clock == null) {
      return "";
    }
    String half = form.group("half");
    String zone = form.group("zone");
    String offset = form.group("offset");
    Integer hours = zone == null ? null : ZONE_HOURS.get(zone.toUpperCase(Locale.ROOT));
    if (zone != null && hours == null) {
      return null;
    }
    try {
      LocalTime time =
          half == null
              ? LocalTime.parse(clock, ALL_DAY)
              : LocalTime.parse(clock + half + "m", HALF_DAY);
      boolean seconds = clock.indexOf(':') != clock.lastIndexOf(':');
      return "T"
          + (seconds ? DateTimeFormatter.ISO_LOCAL_TIME.format(time) : time)
          + (offset != null
              ? ZoneOffset.of(offset)
              : hours != null ? ZoneOffset.ofHours(hours) : "");
    } catch (DateTimeException noSuchTime) {
      return null;
    }
  }

  private static DateTimeFormatter timeFormat(String hour, String half) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(hour + "[:mm[:ss")
        .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
        .appendPattern("]]" + half)
        .toFormatter(Locale.US);
  }

  private static @Nullable Month monthOf(String name, boolean inAnyLanguage) {
    for (Month month : Month.values()) {
      if (month.name().regionMatches(true, 0, name, 0, name.length())) {
        return month;
      }
    }
    return inAnyLanguage ? OtherLanguages.MONTHS.get(name.toLowerCase(Locale.ROOT)) : null;
  }

  /** Every date has three digits or more. Most text has not, and is spared the patterns. */
  private static boolean hasDigits(String text) {
    int digits = 0;
    for (int at = 0; at < text.length(); at++) {
      digits += text.charAt(at) >= '0' && text.charAt(at) <= '9' ? 1 : 0;
    }
    return digits >= 3;
  }

  /** A class of its own, so that few imports load the JDK's tables of languages. */
  private static final class OtherLanguages {
    static final Map<String, Month> MONTHS = new HashMap<>();

    static {
      for (String language : List.of("de", "es", "fr", "it", "nl", "pt")) {
        for (Month month : Month.values()) {
          for (TextStyle style : List.of(TextStyle.FULL, TextStyle.SHORT)) {
            String name = month.getDisplayName(style, Locale.of(language));
            MONTHS.put(name.replace(".", "").toLowerCase(Locale.ROOT), month);
          }
        }
      }
    }
  }
}
