package dev.tidemark.api;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.TidemarkException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The small guards that the requests share. Each throws a {@code bad_request}. */
public final class Checks {
  private static final int MAX_QUOTED = 80;
  private static final Predicate<String> FIELD =
      Pattern.compile("\\p{L}[\\p{L}\\p{M}\\p{N}_.-]*").asMatchPredicate();

  private Checks() {}

  public static TidemarkException bad(String message) {
    return new TidemarkException(ErrorCode.BAD_REQUEST, message);
  }

  /** A user's text as a message shows it: in quotes, short, and on one line. */
  public static String quote(String text) {
    var quoted = new StringBuilder("\"");
    printable(text).codePoints().limit(MAX_QUOTED).forEach(quoted::appendCodePoint);
    return quoted.append(quoted.length() <= text.length() ? "...\"" : "\"").toString();
  }

  static String printable(String text) {
    var clean = new StringBuilder();
    text.codePoints()
        .map(c -> Character.isISOControl(c) || isSurrogate(c) ? '?' : c)
        .forEach(clean::appendCodePoint);
    return clean.toString();
  }

  public static String collectionName(String name) {
    return name("collection", name, Checks::isPlainName, "a letter or digit");
  }

  public static String draftName(String name) {
    return name("draft", name, Checks::isPlainName, "a letter or digit");
  }

  public static String checkpointName(String name) {
    return name("checkpoint", name, Checks::isPlainName, "a letter or digit");
  }

  public static String cellName(String name) {
    return name("cell", name, Checks::isPlainName, "a letter or digit");
  }

  public static String engineName(String name) {
    return name("engine", name, Checks::isPlainName, "a letter or digit");
  }

  /** Settings that only an engine reads. They go into the catalog, so they are kept small. */
  static Object opaque(String key, Object settings) {
    atMost(key, Json.write(settings).length, Limits.MAX_OPAQUE_BYTES);
    return settings;
  }

  public static String idempotencyKey(String key) {
    if (key.isEmpty()
        || key.length() > Limits.MAX_IDEMPOTENCY_KEY_CHARS
        || key.chars().anyMatch(c -> c < ' ' || c > '~')) {
      throw bad(
          "Idempotency-Key must be 1 to "
              + Limits.MAX_IDEMPOTENCY_KEY_CHARS
              + " printable ASCII characters");
    }
    return key;
  }

  public static String fieldName(String name) {
    if (name.equals("id")) {
      throw bad("\"id\" is part of every row and cannot be declared as a field");
    }
    return name("field", name, FIELD, "a letter");
  }

  /** Every search names a collection, and a pattern would cost it several microseconds. */
  private static boolean isPlainName(String name) {
    for (int at = 0; at < name.length(); at++) {
      char c = name.charAt(at);
      boolean letterOrDigit = c < 128 && Character.isLetterOrDigit(c);
      if (!letterOrDigit && (at == 0 || (c != '_' && c != '.' && c != '-'))) {
        return false;
      }
    }
    return !name.isEmpty();
  }

  private static String name(String kind, String name, Predicate<String> form, String start) {
    if (name.length() > Limits.MAX_NAME_CHARS || !form.test(name)) {
      throw bad(
          "%s name %s must start with %s and have at most %d letters, digits, '_', '-' or '.'"
              .formatted(kind, quote(name), start, Limits.MAX_NAME_CHARS));
    }
    return name;
  }

  public static Field field(CollectionSpec spec, String key, String name) {
    for (Field field : spec.fields()) {
      if (field.name().equals(name)) {
        return field;
      }
    }
    throw bad(key + ": the collection has no field " + quote(name));
  }

  static void between(String key, long value, long min, long max) {
    if (value < min || value > max) {
      throw bad("%s must be from %d to %d, not %d".formatted(key, min, max, value));
    }
  }

  static void atMost(String key, int size, int max) {
    if (size > max) {
      throw bad("%s has a length of %d, and the limit is %d".formatted(key, size, max));
    }
  }

  static <T> T required(String key, @Nullable T value) {
    if (value == null) {
      throw bad(key + " is required");
    }
    return value;
  }

  /** An immutable copy, in which a missing list is empty. */
  static <T> List<T> list(String key, @Nullable List<T> values, int max) {
    if (values == null) {
      return List.of();
    }
    atMost(key, values.size(), max);
    for (T value : values) {
      if (value == null) {
        throw bad(key + " cannot hold null");
      }
    }
    return List.copyOf(values);
  }

  /** Text that UTF-8 can carry unchanged, in at most {@code maxBytes}. */
  static String text(String key, String text, int maxBytes) {
    String fault = faultOf(text, maxBytes);
    if (fault != null) {
      throw bad(key + " " + fault);
    }
    return text;
  }

  /** What keeps it from being such a {@link #text}, if anything. */
  static @Nullable String faultOf(String text, int maxBytes) {
    int at = 0;
    while (at < text.length() && text.charAt(at) < Character.MIN_SURROGATE) {
      at++;
    }
    while (at < text.length()) {
      int c = text.codePointAt(at);
      if (isSurrogate(c)) {
        return "holds half of a surrogate pair";
      }
      at += Character.charCount(c);
    }
    if (text.length() > maxBytes / 3 && text.getBytes(StandardCharsets.UTF_8).length > maxBytes) {
      return "is longer than " + maxBytes + " bytes";
    }
    return null;
  }

  static String id(String key, String id) {
    if (id.isEmpty()) {
      throw bad(key + " cannot be empty");
    }
    return text(key, id, Limits.MAX_ID_BYTES);
  }

  private static boolean isSurrogate(int codePoint) {
    return codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE;
  }
}
