package dev.tidemark.engine;

import dev.tidemark.api.Checks;
import dev.tidemark.api.SearchRequest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The ids of a search's {@code promote}. Their rows make a {@link Matches#PROMOTED level} of their
 * own, whose hits come before all others.
 *
 * <p>Such a hit's position has no sort values, and in place of its id a byte that UTF-8 lacks and
 * its place in the list. So a cursor can stand among these hits too.
 *
 * @param ids each once, and only those that the search's {@code ids} allow
 * @param shown how many of them come before the cursor
 * @param othersAfter the position that the hits of the other levels must come after
 */
@SuppressWarnings("ArrayRecordComponent")
public record PromotedIds(List<String> ids, int shown, byte @Nullable [] othersAfter) {
  private static final byte MARK = (byte) 0xFF;
  private static final int MARKED_BYTES = 1 + Character.BYTES;

  static PromotedIds of(SearchRequest request, Ordering ordering, byte @Nullable [] cursor) {
    List<String> ids = request.promote();
    if (!ids.isEmpty()) {
      Set<String> allowed = new HashSet<>(Objects.requireNonNullElse(request.ids(), ids));
      ids = ids.stream().distinct().filter(allowed::contains).toList();
    }
    if (cursor == null) {
      return new PromotedIds(ids, 0, null);
    }
    var last = ByteBuffer.wrap(ordering.parts(cursor).id());
    if (last.remaining() != MARKED_BYTES || last.get() != MARK) {
      return new PromotedIds(ids, ids.size(), cursor);
    }
    int place = last.getChar();
    if (place >= ids.size()) {
      throw Checks.bad("cursor belongs to a search with another promote");
    }
    return new PromotedIds(ids, place + 1, null);
  }

  public static byte[] position(Ordering ordering, int place) {
    byte[] marked = ByteBuffer.allocate(MARKED_BYTES).put(MARK).putChar((char) place).array();
    List<byte @Nullable []> none = Arrays.asList(new byte[ordering.keys().size()][]);
    return ordering.position(new Ordering.Parts(none, marked));
  }
}
