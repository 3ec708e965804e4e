package dev.tidemark.core.planner.state;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Does one kind of background work off the promoting thread, one question at a time. A question may
 * read only immutable values, and state that nothing but this adviser's questions touch. Its answer
 * comes back late, so whoever acts on it must check it again.
 */
public final class Adviser {
  /** The shell's part. */
  public interface Io {
    /**
     * Runs {@link Question#think} on another thread. Then, even if that threw, it runs {@link
     * Question#conclude} on the planner's, as an event like any other.
     */
    void consult(Question question);
  }

  /** One piece of work, and what the planner does with its result. */
  public interface Question {
    void think();

    void conclude();
  }

  private final Io io;
  private boolean busy;

  public Adviser(Io io) {
    this.io = io;
  }

  /** Whether it can be asked. */
  public boolean isIdle() {
    return !busy;
  }

  /** {@code act} is given the answer, or null if {@code work} threw. */
  public <A> void ask(Supplier<A> work, Consumer<@Nullable A> act) {
    Invariant.check(!busy, "an adviser has one question at a time");
    busy = true;
    io.consult(
        new Question() {
          private @Nullable A answer;

          @Override
          public void think() {
            answer = work.get();
          }

          @Override
          public void conclude() {
            busy = false;
            act.accept(answer);
          }
        });
  }
}
