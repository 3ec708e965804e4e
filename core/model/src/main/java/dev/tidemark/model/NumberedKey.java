package dev.tidemark.model;

import org.jspecify.annotations.Nullable;

/**
 * What an idempotency key of the form {@code tidemark-seq:WRITER:NUMBER:FIRST_OPEN:UNIQUE} says. It
 * is a key like any other, except that the catalog may drop its receipt as soon as its writer has
 * stopped waiting for it.
 *
 * @param writer a random name of one client or node
 * @param number rises with each of the writer's calls, whichever collection or cell that is for
 * @param firstOpen the writer's lowest number whose call had not ended when this one began
 */
public record NumberedKey(String writer, long number, long firstOpen) {
  private static final String PREFIX = "tidemark-seq:";

  /** Null for a key of any other form. */
  public static @Nullable NumberedKey parse(String key) {
    if (!key.startsWith(PREFIX)) {
      return null;
    }
    String[] parts = key.split(":", -1);
    if (parts.length != 5) {
      return null;
    }
    try {
      long number = Long.parseLong(parts[2]);
      long firstOpen = Long.parseLong(parts[3]);
      return 0 <= firstOpen && firstOpen <= number
          ? new NumberedKey(parts[1], number, firstOpen)
          : null;
    } catch (NumberFormatException _) {
      return null;
    }
  }

  /** The same in a sequence that only this collection has. No writer's own name has a colon. */
  public NumberedKey within(String collection) {
    return new NumberedKey(DraftName.owner(collection) + ":" + writer, number, firstOpen);
  }

  /**
   * Two clones of one process have the same name and numbers. {@code unique} keeps the write of one
   * from being answered with the receipt of the other ({@code NumberedWritesTest}).
   */
  public String text(String unique) {
    return PREFIX + writer + ":" + number + ":" + firstOpen + ":" + unique;
  }
}
