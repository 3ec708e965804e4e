package dev.tidemark.core.planner;

import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.status.Statuses;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TailSpan;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The reads that wait for a collection's tail: a status for its count of rows, and a listing for
 * its flush.
 */
final class TailReads {
  /** After this long a status goes without its count. */
  private static final long COUNT_MS = 1_000;

  /** It ends before the caller's node tries another coordinator. */
  private static final long FLUSH_MS = 2_500;

  private static final int MAX_WAITING = 4_096;

  private record Read(
      CollectionRuntime runtime,
      BooleanSupplier isReady,
      long deadline,
      Runnable answer,
      Consumer<TidemarkException> refuse) {}

  private final PlannerState planner;

  private final List<Read> waiting = new ArrayList<>();
  private final Shares places = new Shares(MAX_WAITING);

  TailReads(PlannerState planner) {
    this.planner = planner;
  }

  /**
   * Runs {@code answer} once the rows in service are counted. A node counts them unasked only at a
   * tick.
   */
  void whenCounted(CollectionRuntime runtime, Runnable answer, Consumer<TidemarkException> refuse) {
    ReplicaSet collection = runtime.replicas();
    BooleanSupplier isReady =
        () -> {
          boolean ready =
              !collection.servedTail().hasServed()
                  || Statuses.rows(runtime) != null
                  || !collection.isCoveredBy(collection.inSync());
          collection.lengths().count(!ready);
          return ready;
        };
    await(
        runtime,
        isReady,
        COUNT_MS,
        () -> {
          collection.lengths().count(false);
          answer.run();
        },
        refuse);
  }

  /** Runs {@code answer} once current's segments have the tail's entries up to a change. */
  void whenFlushed(
      CollectionRuntime runtime,
      long through,
      Runnable answer,
      Consumer<TidemarkException> refuse) {
    BooleanSupplier isReady =
        () -> {
          TailSpan span = runtime.state().current().tail();
          return span.flushed() >= runtime.state().tail().log().lastThrough(through)
              && !span.hasEntries();
        };
    if (!isReady.getAsBoolean()) {
      runtime.jobs().flushes().wantThrough(through);
    }
    await(
        runtime,
        isReady,
        FLUSH_MS,
        () -> {
          if (isReady.getAsBoolean()) {
            answer.run();
          } else {
            refuse.accept(
                new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "the newest small writes of "
                        + runtime.name()
                        + " are in no segment yet; that needs a worker and the store"));
          }
        },
        refuse);
  }

  private void await(
      CollectionRuntime runtime,
      BooleanSupplier isReady,
      long patienceMs,
      Runnable answer,
      Consumer<TidemarkException> refuse) {
    if (isReady.getAsBoolean() || !places.tryTake(DraftName.owner(runtime.name()), 1)) {
      answer.run();
    } else {
      waiting.add(new Read(runtime, isReady, planner.now() + patienceMs, answer, refuse));
    }
  }

  void advance() {
    waiting.removeIf(
        read -> {
          boolean ends = tryEnd(read);
          if (ends) {
            places.release(DraftName.owner(read.runtime().name()), 1);
          }
          return ends;
        });
  }

  private boolean tryEnd(Read read) {
    if (read.runtime().replicas().isDropped()) {

      read.refuse()
          .accept(
              new TidemarkException(
                  ErrorCode.NOT_FOUND, read.runtime().name() + " has been dropped"));
      return true;
    }
    boolean ends = planner.now() >= read.deadline() || read.isReady().getAsBoolean();
    if (ends) {
      read.answer().run();
    }
    return ends;
  }
}
