package dev.tidemark.engine.search;

import dev.tidemark.api.Checks;
import dev.tidemark.engine.Ordering;
import dev.tidemark.engine.Query;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.TidemarkException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A position as text: URL-safe Base64 of a format number, a checksum, the type of each sort key and
 * the position. The checksum also covers the keys' names and directions, so a cursor that was
 * damaged or is of another order is refused.
 */
public final class CursorText {
  /** That of a search whose words go {@link dev.tidemark.engine.Loosening#byTiers by tiers}. */
  private static final byte FORMAT_3 = 3;

  private static final byte FORMAT_2 = 2;

  /** It names no types. */
  private static final byte FORMAT_1 = 1;

  private CursorText() {}

  static String write(Query query, byte[] position) {
    Ordering ordering = query.ordering();
    byte format = query.ranksWords() && query.loosening().byTiers() ? FORMAT_3 : FORMAT_2;
    byte[] types = typesOf(ordering);
    var bytes = ByteBuffer.allocate(1 + Integer.BYTES + types.length + position.length);
    bytes.put(format).putInt(checksum(ordering, position)).put(types).put(position);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
  }

  /**
   * Whether a cursor that has been {@link #read} goes on by tiers. Pages would repeat and skip rows
   * if the rule changed between them, when an upgrade is finalized.
   */
  public static boolean isByTiers(String cursor) {
    return Base64.getUrlDecoder().decode(cursor)[0] == FORMAT_3;
  }

  public static byte[] read(CollectionSpec spec, Ordering ordering, String cursor) {
    try {
      var in = ByteBuffer.wrap(Base64.getUrlDecoder().decode(cursor));
      byte format = in.get();
      int checksum = in.getInt();
      var types = new byte[format == FORMAT_1 ? 0 : ordering.keys().size()];
      var position = new byte[in.get(types).remaining()];
      in.get(position);
      if (format >= FORMAT_1 && format <= FORMAT_3 && checksum == checksum(ordering, position)) {
        // Only a publish or a rollback changes a type.
        if (format == FORMAT_1 ? spec.edition() != 0 : !Arrays.equals(types, typesOf(ordering))) {
          throw new TidemarkException(
              ErrorCode.CURSOR_EXPIRED,
              "the cursor was made under other types of its sort fields; start from the first page");
        }
        byte[] plain = ordering.position(ordering.parts(position));
        int grade = format == FORMAT_3 ? ordering.gradeOf(position) : 0;
        if (Arrays.equals(position, grade == 0 ? plain : Ordering.graded(plain, grade))) {
          return position;
        }
      }
    } catch (IllegalArgumentException | BufferUnderflowException e) {
      throw new TidemarkException(ErrorCode.BAD_REQUEST, "cursor is not one that a search gave", e);
    }
    throw Checks.bad("cursor is damaged, or belongs to a search with another order");
  }

  private static byte[] typesOf(Ordering ordering) {
    var types = new byte[ordering.keys().size()];
    for (int k = 0; k < types.length; k++) {
      types[k] = (byte) codeOf(ordering.keys().get(k).field());
    }
    return types;
  }

  /** The score has no field. */
  private static int codeOf(@Nullable Field field) {
    return field == null
        ? 0
        : switch (field.type()) {
          case KEYWORD -> 'k';
          case LONG -> 'l';
          case DOUBLE -> 'd';
          case BOOLEAN -> 'b';
          case DATE -> 't';
          case TEXT, VECTOR -> throw new IllegalArgumentException(field + " has no order");
        };
  }

  private static int checksum(Ordering ordering, byte[] position) {
    var crc = new CRC32C();
    for (Ordering.Key key : ordering.keys()) {
      Field field = key.field();
      crc.update((field == null ? "" : field.name()).getBytes(StandardCharsets.UTF_8));
      crc.update(key.descending() ? 1 : 0);
    }
    crc.update(position);
    return (int) crc.getValue();
  }
}
