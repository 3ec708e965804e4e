package dev.tidemark.api;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the usual kind of saved line, which has no escape, exponent, null or inner object. Each
 * copy and worker reads a patch several times, and setting up a full parser costs more than that.
 *
 * <p>The line must have been checked when it was saved. At anything unusual it gives up, and the
 * caller starts again with the full parser.
 */
final class PlainLine {
  private static final int MOST_LONG_DIGITS = 18;

  /** So many digits and their power of ten are exact doubles, so their quotient rounds rightly. */
  private static final int MOST_DOUBLE_DIGITS = 15;

  private final byte[] bytes;
  private final int end;
  private int at;

  PlainLine(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    at = offset;
    end = offset + length;
  }

  /** Passes over a mark of punctuation, if it is next. */
  boolean take(char mark) {
    boolean found = peek() == mark;
    at += found ? 1 : 0;
    return found;
  }

  /** Reads a key and its colon. Returns its index among some ASCII names, or else -1. */
  int key(String[] names) {
    int close = take('"') ? closingQuote() : -1;
    for (int index = 0; close >= 0 && index < names.length; index++) {
      if (isNext(names[index], close - at)) {
        at = close + 1;
        return take(':') ? index : -1;
      }
    }
    return -1;
  }

  /** A string, number or boolean, or a list of those. Null if it is unusual. */
  @Nullable Object value() {
    if (!take('[')) {
      return scalar();
    }
    List<Object> items = new ArrayList<>();
    while (!take(']')) {
      Object item = items.isEmpty() || take(',') ? scalar() : null;
      if (item == null) {
        return null;
      }
      items.add(item);
    }
    return items;
  }

  /** Passes over a value. False if it is unusual. */
  boolean skipValue() {
    if (!take('"')) {
      return value() != null;
    }
    int close = closingQuote();
    at = close + 1;
    return close >= 0;
  }

  private @Nullable Object scalar() {
    return switch (peek()) {
      case '"' -> string();
      case 't' -> word("true", true);
      case 'f' -> word("false", false);
      default -> number();
    };
  }

  private Object word(String word, Object value) {
    at += word.length();
    return value;
  }

  private @Nullable String string() {
    int from = ++at;
    int close = closingQuote();
    at = close + 1;
    return close < 0 ? null : new String(bytes, from, close - from, StandardCharsets.UTF_8);
  }

  private @Nullable Number number() {
    int sign = take('-') ? -1 : 1;
    int from = at;
    long digits = digitsAfter(0);
    int point = at;
    boolean fraction = take('.');
    digits = fraction ? digitsAfter(digits) : digits;
    int most = fraction ? MOST_DOUBLE_DIGITS + ".".length() : MOST_LONG_DIGITS;
    if (point == from || at - from > most || at == end || (bytes[at] | ' ') == 'e') {
      return null;
    }
    if (!fraction) {
      return sign * digits;
    }
    double scale = 1;
    for (int place = point + 1; place < at; place++) {
      scale *= 10;
    }
    return sign * (digits / scale);
  }

  private long digitsAfter(long earlier) {
    long number = earlier;
    while (at < end && bytes[at] >= '0' && bytes[at] <= '9') {
      number = 10 * number + bytes[at++] - '0';
    }
    return number;
  }

  /** Where the present string ends, or -1 if it has an escape. */
  private int closingQuote() {
    int next = EightBytes.findEither('"', '\\', bytes, at, end);
    return next < end && bytes[next] == '"' ? next : -1;
  }

  private boolean isNext(String name, int length) {
    boolean same = name.length() == length;
    for (int i = 0; same && i < length; i++) {
      same = name.charAt(i) == bytes[at + i];
    }
    return same;
  }

  /** The next byte that is no space, or 0 at the end. */
  private int peek() {
    while (at < end && bytes[at] == ' ') {
      at++;
    }
    return at < end ? bytes[at] : 0;
  }
}
