package dev.tidemark.core.planner.state;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a replica's node has been told of it in the present session. */
public final class Told {
  /** An assignment, on which the next one builds. */
  public record Last(
      CollectionSpec spec,
      Version current,
      @Nullable Version next,
      List<HeldObjects.Slice> slices,
      List<HeldObjects.Stage> stages,
      boolean entry) {}

  /** A replica has one message waiting for the log at most. */
  public enum Queue {
    EMPTY,
    WAITING,
    /** Another message may be due after the one that waits. */
    MORE
  }

  private @Nullable Last last;
  private long command = Long.MAX_VALUE;
  private Queue queue = Queue.EMPTY;

  /** Null before the first assignment, and after a release. */
  public @Nullable Last last() {
    return last;
  }

  public void last(@Nullable Last assignment) {
    last = assignment;
  }

  /** The command that last carried an assignment. */
  public long command() {
    return command;
  }

  public void command(long sequence) {
    command = sequence;
  }

  public Queue queue() {
    return queue;
  }

  public void queue(Queue now) {
    queue = now;
  }
}
