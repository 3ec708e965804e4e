package dev.tidemark.model;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/** Gives out one writer's {@link NumberedKey numbered keys}. Any thread may use it. */
public final class KeySequence {
  /** The key of one call, for all its attempts. */
  public record Ticket(String key, long number) {}

  private final LongSupplier unguessable;
  private final SequencedSet<Long> open = new LinkedHashSet<>();
  private String writer;
  private long next;

  public KeySequence(LongSupplier unguessable) {
    this.unguessable = unguessable;
    writer = draw();
  }

  public synchronized Ticket begin() {
    long number = next++;
    open.add(number);
    return new Ticket(new NumberedKey(writer, number, open.getFirst()).text(draw()), number);
  }

  /**
   * The call will not be sent again. After a failure the writer takes a new name, since the cause
   * may be that a clone of this process has run ahead under the old one.
   */
  public synchronized void end(Ticket ticket, boolean saved) {
    open.remove(ticket.number());
    if (!saved) {
      writer = draw();
    }
  }

  private String draw() {
    return Long.toHexString(unguessable.getAsLong());
  }
}
