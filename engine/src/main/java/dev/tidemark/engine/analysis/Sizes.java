package dev.tidemark.engine.analysis;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds sizes in folded text: {@code 12x12}, {@code 12" x 12"} and {@code 12 in x 12 in} are one.
 */
final class Sizes {
  private static final String NUMBER = "(?<number>\\d{1,9}+(?:[.,]\\d{1,9}+){0,2}+)";
  private static final String UNIT = "(?<unit>mm|cm|m|inches|inch|in|feet|foot|ft)";

  /** Such as the W of 20W x 30H, but not the D of 49DX600. */
  private static final String AXIS = "(?<axis>(?<=[\"'])[whdl]|[whdl](?= ))";

  private static final Pattern SIDE =
      Pattern.compile(
          NUMBER
              + "(?:[\"']{1,2}| ?"
              + UNIT
              + "\\.?)?(?: ?"
              + AXIS
              + ")?(?<before> {0,2})[x*](?<after> {0,2})(?=\\d)");
  private static final Pattern LAST_SIDE = Pattern.compile(NUMBER + "(?: ?" + UNIT + "(?![a-z]))?");
  private static final int MOST_SIDES = 4;

  /** The x after a side starts within this many characters of it. */
  private static final int LONGEST_SIDE = 40;

  /**
   * A piece of a size that finds it too, as {@code 30} and {@code 30cm} find {@code 30cm x 40cm}.
   */
  record Part(String term, int start, int end) {}

  /** It ends with its last number. A unit after that is an atom of its own. */
  record Size(String term, int end, List<Part> parts) {}

  private record Side(
      String number, @Nullable String unit, @Nullable String axis, int start, int end) {
    static Side of(Matcher found, @Nullable String axis) {
      String number = Joiner.plainNumber(found.group("number"));
      return new Side(number, found.group("unit"), axis, found.start(), found.end("number"));
    }
  }

  private Sizes() {}

  static boolean isStart(String term) {
    return term.length() > 1
        && term.endsWith("x")
        && Character.isDigit(term.charAt(term.length() - 2));
  }

  /** The size whose first digit is at {@code start}, if there is one. */
  static @Nullable Size at(String text, int start) {
    int near = Math.min(text.length(), start + LONGEST_SIDE);
    if (text.indexOf('x', start, near) < 0 && text.indexOf('*', start, near) < 0) {
      return null;
    }
    var sides = new ArrayList<Side>();
    Matcher side = SIDE.matcher(text);
    int at = start;
    for (;
        sides.size() < MOST_SIDES - 1
            && side.region(at, text.length()).lookingAt()
            && isTimes(side);
        at = side.end()) {
      sides.add(Side.of(side, side.group("axis")));
    }
    Matcher last = LAST_SIDE.matcher(text).region(at, text.length());
    if (sides.isEmpty() || !last.lookingAt()) {
      return null;
    }
    sides.add(Side.of(last, null));
    return sizeOf(sides, lettersAt(text, sides.getLast().end));
  }

  /**
   * An x that touches only one side belongs to a model's name. Otherwise Ryzen 2700X 3.4GHz would
   * be a size, and 2700X would not find it ({@code SpellingTest}).
   */
  private static boolean isTimes(Matcher side) {
    return side.group("before").isEmpty() == side.group("after").isEmpty()
        || (side.group("after").isEmpty() && side.start("before") > side.end("number"));
  }

  private static Size sizeOf(List<Side> sides, String suffix) {
    Side last = sides.getLast();
    var term = new StringBuilder();
    var parts = new ArrayList<Part>();
    for (Side side : sides) {
      term.append(term.isEmpty() ? "" : "x").append(side.number);
      parts.add(new Part(side.number, side.start, side.end));
      String mark = side.equals(last) ? suffix : side.unit != null ? side.unit : side.axis;
      if (mark != null && !mark.isEmpty()) {
        parts.add(new Part(side.number + mark, side.start, side.end));
      }
      if (side.start > sides.getFirst().start && side.end < last.end) {
        parts.add(new Part(term.toString(), sides.getFirst().start, side.end));
      }
      // 2 m x 50 cm is not 2 x 50 cm.
      if (side.unit != null && last.unit != null && side.unit.charAt(0) != last.unit.charAt(0)) {
        term.append(side.unit);
      }
    }
    return new Size(term.toString(), last.end, parts);
  }

  /** The few letters that follow a number, such as the ml of 6 x 330 ml. */
  private static String lettersAt(String text, int at) {
    int from = text.startsWith(" ", at) ? at + 1 : at;
    int to = from;
    while (to < text.length() && Letters.of(text.charAt(to)) == Letters.LETTER) {
      to++;
    }
    return to - from <= Joiner.SHORT ? text.substring(from, to) : "";
  }
}
