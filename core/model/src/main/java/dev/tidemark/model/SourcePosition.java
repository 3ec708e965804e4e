package dev.tidemark.model;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How far into a stream a write reaches, written {@code feed-3=1042} or {@code feed-3=1042;
 * after=1041}.
 *
 * @param after the position that must be the saved one. A source that has none is at 0.
 * @param history unless it is 0, the {@link SourceHistory#id} that the collection must have
 * @param mark any 32 bits by which a reader knows the stream's record at this position
 */
public record SourcePosition(
    String source, long position, @Nullable Long after, long history, @Nullable Long mark) {
  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9_.:/-]{0,127}";
  private static final Pattern SOURCE = Pattern.compile(NAME);
  private static final Pattern FORM =
      Pattern.compile(
          "(" + NAME + ")=([0-9]{1,19})" + option("after") + option("history") + option("mark"));

  public SourcePosition(String source, long position, @Nullable Long after) {
    this(source, position, after, 0, null);
  }

  public SourcePosition {
    if (!SOURCE.matcher(source).matches()
        || position < 0
        || history < 0
        || (mark != null && mark >>> Integer.SIZE != 0)
        || (after != null && (after < 0 || after >= position))) {
      throw malformed();
    }
  }

  public static SourcePosition parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw malformed();
    }
    try {
      return new SourcePosition(
          parts.group(1),
          Long.parseLong(parts.group(2)),
          parts.group(3) == null ? null : Long.valueOf(parts.group(3)),
          parts.group(4) == null ? 0 : Long.parseLong(parts.group(4)),
          parts.group(5) == null ? null : Long.valueOf(parts.group(5)));
    } catch (NumberFormatException _) {
      throw malformed();
    }
  }

  private static String option(String name) {
    return "(?: *; *" + name + "=([0-9]{1,19}))?";
  }

  private static TidemarkException malformed() {
    return new TidemarkException(
        ErrorCode.BAD_REQUEST,
        "a source's position is written like feed-3=1042, or feed-3=1042; after=1041 with a lower number. After that may come history=N, and then mark=N of at most 32 bits");
  }

  @Override
  public String toString() {
    return source
        + "="
        + position
        + (after == null ? "" : "; after=" + after)
        + (history == 0 ? "" : "; history=" + history)
        + (mark == null ? "" : "; mark=" + mark);
  }
}
