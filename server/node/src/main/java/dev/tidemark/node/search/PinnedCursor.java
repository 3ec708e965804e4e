package dev.tidemark.node.search;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * A pinned cursor as clients see it: the engine's cursor, then where its pin is held, all joined by
 * dots. A plain cursor is the engine's alone, which has no dot.
 */
record PinnedCursor(String position, String node, long id, long version) {
  static @Nullable PinnedCursor parse(@Nullable String cursor) {
    return cursor == null || cursor.indexOf('.') < 0 ? null : require(cursor);
  }

  static PinnedCursor require(String cursor) {
    String[] parts = cursor.split("\\.", 4);
    try {
      return new PinnedCursor(
          parts[0],
          new String(Base64.getUrlDecoder().decode(parts[1]), StandardCharsets.UTF_8),
          Long.parseLong(parts[2]),
          Long.parseLong(parts[3]));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new TidemarkException(ErrorCode.BAD_REQUEST, "cursor is not one that a search gave", e);
    }
  }

  @Override
  public String toString() {
    String entry =
        Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString(node.getBytes(StandardCharsets.UTF_8));
    return position + "." + entry + "." + id + "." + version;
  }
}
