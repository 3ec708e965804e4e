package dev.tidemark.core.entry;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Whoever wants a search, and knows what it looks for, which the entry does not. Its methods are
 * called one at a time, and exactly one of the last three ends it.
 *
 * @param <P> what a slice finds
 */
public interface Caller<P> {
  /** Whether nobody wants the answer any more. The search is then refused at the next tick. */
  default boolean hasGone() {
    return false;
  }

  /**
   * Starts an attempt, and says which shards it needs.
   *
   * @throws TidemarkException if it is not a valid search of this collection
   */
  ShardSet prepare(CollectionSpec spec);

  /** Sends {@code ask} to its node. An ask of this very node is always the last of its round. */
  void send(ShardRequest<P> ask);

  /**
   * Whether these parts, which cover every shard, call for another round at the same version. The
   * asks that follow are for that round. It must not say so for ever.
   */
  default boolean asksAgain(List<Part<P>> parts) {
    return false;
  }

  /** Whether it takes the parts of one copy at a time, in {@link #takeStep}. */
  default boolean goesInSteps() {
    return false;
  }

  /**
   * Takes the parts of some of the shards that it asked for. Then or later, it gives {@code next}
   * the shards to ask at the same version. If it gives none, it gets an answer without parts.
   */
  default void takeStep(Answer<P> step, Consumer<ShardSet> next) {
    throw new IllegalStateException("this search does not go in steps");
  }

  void answer(Answer<P> answer);

  void refuse(TidemarkException why);

  /** This node is not an entry of the collection, so the search should go to one that is. */
  void forward();
}
