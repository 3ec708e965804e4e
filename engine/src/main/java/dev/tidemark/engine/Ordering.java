package dev.tidemark.engine;

import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The order of a search's hits. A hit's <em>position</em> is its sort values and id as bytes whose
 * unsigned order is that order, so merging and paging need not know what was sorted on.
 */
public record Ordering(List<Key> keys) {
  private static final byte PRESENT = 0;
  private static final byte MISSING = 1;

  /** The first key's first byte also has the grade, as a multiple of this. */
  private static final int GRADE = 2;

  /**
   * One sort key.
   *
   * @param field null for the score, which is a double
   */
  public record Key(@Nullable Field field, boolean descending) {
    static final Key SCORE = new Key(null, true);

    public boolean isKeyword() {
      return field != null && field.type() == FieldType.KEYWORD;
    }

    private int mask() {
      return descending ? -1 : 0;
    }
  }

  /**
   * What a position is made of.
   *
   * @param values one for each key, as {@link SortableBytes}, and null where it is missing
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Parts(List<byte @Nullable []> values, byte[] id) {}

  /** The place of the score among the keys, or -1. */
  public int scoreKey() {
    int place = keys.size() - 1;
    while (place >= 0 && keys.get(place).field != null) {
      place--;
    }
    return place;
  }

  public boolean isByScoreAlone() {
    return keys.size() == 1 && keys.getFirst().field == null;
  }

  public byte[] position(Parts parts) {
    int length = parts.id.length + keys.size();
    for (int k = 0; k < keys.size(); k++) {
      byte[] value = parts.values.get(k);
      length += value == null ? 0 : value.length + (keys.get(k).isKeyword() ? 1 : 0);
    }
    var position = new byte[length];
    int at = 0;
    for (int k = 0; k < keys.size(); k++) {
      Key key = keys.get(k);
      byte[] value = parts.values.get(k);
      position[at++] = value == null ? MISSING : PRESENT;
      if (value != null) {
        // UTF-8 has no byte 0xFF, so adding one to each leaves 0 free to end a keyword.
        int shift = key.isKeyword() ? 1 : 0;
        for (byte b : value) {
          position[at++] = (byte) ((b + shift) ^ key.mask());
        }
        if (key.isKeyword()) {
          position[at++] = (byte) key.mask();
        }
      }
    }
    System.arraycopy(parts.id, 0, position, at, parts.id.length);
    return position;
  }

  /**
   * Moves a position behind all those of lower grades, in place. Each starts at grade 0, and only
   * one with a key can have another.
   */
  public static byte[] graded(byte[] position, int grade) {
    position[0] += (byte) (GRADE * grade);
    return position;
  }

  public int gradeOf(byte[] position) {
    return keys.isEmpty() ? 0 : Byte.toUnsignedInt(position[0]) / GRADE;
  }

  /**
   * The reverse of {@link #position}.
   *
   * @throws java.nio.BufferUnderflowException if it is cut short
   */
  public Parts parts(byte[] position) {
    var in = ByteBuffer.wrap(position);
    var values = new ArrayList<byte @Nullable []>(keys.size());
    for (Key key : keys) {
      values.add(in.get() % GRADE == PRESENT ? value(key, in) : null);
    }
    return new Parts(values, Arrays.copyOfRange(position, in.position(), position.length));
  }

  private static byte[] value(Key key, ByteBuffer in) {
    var value = new byte[in.remaining()];
    int length = 0;
    while (key.isKeyword() || length < Long.BYTES) {
      int b = in.get() ^ key.mask();
      if (key.isKeyword() && b == 0) {
        break;
      }
      value[length++] = (byte) (key.isKeyword() ? b - 1 : b);
    }
    return Arrays.copyOf(value, length);
  }
}
