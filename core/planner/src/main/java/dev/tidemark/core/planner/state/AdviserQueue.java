package dev.tidemark.core.planner.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An {@link Adviser} for questions that must each be answered. Those that wait go together. */
public final class AdviserQueue {
  private record Question<A>(Supplier<A> work, Consumer<@Nullable A> act) {
    Runnable think() {
      A answer = work.get();
      return () -> act.accept(answer);
    }
  }

  private final Adviser adviser;
  private List<Question<?>> waiting = new ArrayList<>();

  public AdviserQueue(Adviser.Io io) {
    adviser = new Adviser(io);
  }

  /** How many questions the adviser has not been given yet. */
  public int size() {
    return waiting.size();
  }

  /** {@code act} is given the answer, or null if this question or one beside it threw. */
  public <A> void ask(Supplier<A> work, Consumer<@Nullable A> act) {
    waiting.add(new Question<>(work, act));
    askNext();
  }

  private void askNext() {
    if (waiting.isEmpty() || !adviser.isIdle()) {
      return;
    }
    List<Question<?>> asked = waiting;
    waiting = new ArrayList<>();
    adviser.ask(
        () -> asked.stream().map(Question::think).toList(),
        acts -> {
          if (acts == null) {
            asked.forEach(each -> each.act().accept(null));
          } else {
            acts.forEach(Runnable::run);
          }
          askNext();
        });
  }
}
