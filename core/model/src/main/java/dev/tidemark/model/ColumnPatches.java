package dev.tidemark.model;

/**
 * Which patches are <em>column patches</em>, and what they cost a copy. Such a patch leaves its row
 * where it is, with its indexes. The copy puts the new values in <em>layers</em> over the columns
 * of that row's segment.
 *
 * <p>A patch adds at most {@link #rowBytes} and a {@link #fieldBytes} for each field that it names,
 * whatever the row holds and whatever patched it before.
 */
public final class ColumnPatches {
  /** A row's place in a layer's lists, and their headers if it is the first there. */
  private static final int CELL_BYTES = 48;

  /** A value's place in those lists, beside its own bytes. */
  private static final int VALUE_BYTES = 20;

  /** The number of a row's last write, and its revision. */
  private static final int STATE_BYTES = 20;

  private ColumnPatches() {}

  /** A patch that sets or removes only such fields is a column patch. */
  public static boolean covers(Field field) {
    return field.type() != FieldType.TEXT && field.type() != FieldType.VECTOR;
  }

  /** What any column patch may add to the layers, in a collection of so many fields. */
  public static long rowBytes(int fields) {
    return CELL_BYTES + STATE_BYTES + (long) fields;
  }

  /**
   * What one of its fields may add.
   *
   * @param values how many it is given, which is 0 if it is removed
   * @param textBytes the length of those values in UTF-8, if they are keywords or dates
   */
  public static long fieldBytes(FieldType type, int values, long textBytes) {
    long cell = CELL_BYTES + (long) VALUE_BYTES * values;
    return switch (type) {
      case LONG, DOUBLE, BOOLEAN -> cell + (long) Long.BYTES * values;
      case KEYWORD -> cell + textBytes;
      case DATE -> 2 * cell + (long) Long.BYTES * values + textBytes;
      case TEXT, VECTOR -> throw new IllegalArgumentException(type + " fields have no layers");
    };
  }

  /**
   * The most that one slice's layers count against a node's budget, if its patches add up to {@code
   * bytes} and lie over so many segments. A later slice shares them until it merges them, and so
   * needs at most as much again.
   */
  public static long charge(long bytes, int segments) {
    if (bytes == 0) {
      return 0;
    }
    // Each segment has an object for each size of layer, and all share one for the newest.
    long objects = Math.clamp(bytes / rowBytes(0), 1, 1 + 3L * segments);
    return objects * new StoredObject("", 0, Math.ceilDiv(bytes, objects), 0).charge();
  }
}
