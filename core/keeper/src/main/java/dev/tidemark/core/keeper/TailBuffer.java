package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.TailProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tail on top of one open slice, as searches read it. It hides what the engine does to make a
 * length searchable.
 *
 * @param <S> the engine's open form of a slice
 */
interface TailBuffer<S> {
  /** Takes in the entries that the node has come to hold for the slice. */
  void apply(long nowMs);

  /** Forgets every entry past a length. */
  void discardAfter(long length);

  /** The slice at exactly this length, if it can be searched now. Any thread may call it. */
  @Nullable PinnedSnapshot<S> at(long length);

  /** Runs {@code then} once {@link #at} has a length, or will not have it. */
  void want(long length, Runnable then, long nowMs);

  /** Whether only its own work is between the node and a length. Any thread may call it. */
  boolean holds(long length);

  /** The longest length that a search may be sent here for. */
  long readable();

  /** Whether searches may be sent to it: it can read what is in service, or is about to. */
  boolean keepsUp(long nowMs);

  /** What another open of the same replica may take over, if anything. */
  @Nullable PinnedSnapshot<S> lendable();

  /** Adds its rows and bytes, if the planner has yet to hear of them. */
  void reportTo(List<TailProgress.Built> news, long nowMs);

  /** Lets go of what is no longer in use. Says whether it needs another tick. */
  boolean tick(long nowMs);

  /** The slice takes no more searches. */
  void close();
}
