package dev.tidemark.core.write;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DefinitionParts;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TidemarkException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Saves small writes from the node that takes them: check, append. Any thread may use it.
 *
 * <p>A write is checked by the definition that was last heard. Whatever goes wrong, the catalog has
 * the last word: a write that is refused asks it for the definition, and is checked again if that
 * has changed.
 */
public final class TailWriter {
  private static final int MAX_TRIES = 3;

  /** A node may write to every sleeper of its cell, and is charged for none of them. */
  static final long MAX_DEFINITION_BYTES = 16 << 20;

  /** The steps that take time. */
  public interface Io {
    <R> void call(Call<R> call, Outcome<R> outcome);

    /** Refuses whatever a segment could not be built from. */
    void check(CollectionSpec spec, Outcome<List<ShardLines>> outcome);
  }

  /** What the catalog last said of each collection. */
  private final Map<String, BuildRules> known = new ConcurrentHashMap<>();

  private final DefinitionParts parts = new DefinitionParts();
  private long epoch;

  /** It is refused with LOG_FULL if it has to go to a worker instead. */
  public void append(Call.Admit write, Io io, Outcome<Call.Saved> outcome) {
    BuildRules last = known.get(write.collection());
    var attempts = new Attempts(write, io, outcome);
    if (last == null) {
      attempts.admit(attempts::make);
    } else {
      attempts.make(last.spec());
    }
  }

  /** Also forgets what was heard long ago, and so the dropped collections, or what does not fit. */
  private synchronized void remember(BuildRules rules) {
    if (rules.uploadEpoch() > epoch) {
      epoch = rules.uploadEpoch();
      known.values().stream()
          .filter(old -> old.uploadEpoch() < epoch - Catalog.OPEN_EPOCHS)
          .toList()
          .forEach(this::forget);
    }

    parts.hold(DefinitionParts.of(rules.spec()));
    for (Iterator<BuildRules> others = known.values().iterator();
        parts.bytes() > MAX_DEFINITION_BYTES && others.hasNext(); ) {
      forget(others.next());
    }
    BuildRules replaced = known.put(rules.spec().name(), rules);
    if (replaced != null) {
      parts.release(DefinitionParts.of(replaced.spec()));
    }
  }

  private void forget(BuildRules rules) {
    known.remove(rules.spec().name());
    parts.release(DefinitionParts.of(rules.spec()));
  }

  /** One write's tries, which follow each other. */
  private final class Attempts {
    private final Call.Admit write;
    private final Io io;
    private final Outcome<Call.Saved> outcome;
    private int made;

    Attempts(Call.Admit write, Io io, Outcome<Call.Saved> outcome) {
      this.write = write;
      this.io = io;
      this.outcome = outcome;
    }

    void admit(Consumer<CollectionSpec> then) {
      io.call(
          write,
          new Outcome<>(
              admitted -> {
                remember(admitted.rules());
                if (admitted.saved() != null) {
                  outcome.done().accept(admitted.saved());
                } else {
                  then.accept(admitted.rules().spec());
                }
              },
              outcome.refused()));
    }

    void make(CollectionSpec spec) {
      made++;
      Consumer<TidemarkException> refused =
          why -> {
            if (why.code().retryable()
                || why.code() == ErrorCode.LOG_FULL
                || why.freshToken() != null) {
              outcome.refused().accept(why);
            } else {
              admit(fresh -> retry(spec, fresh, why));
            }
          };
      io.check(
          spec,
          new Outcome<>(
              lines ->
                  io.call(
                      Call.Append.of(spec, write.write(), lines),
                      new Outcome<>(outcome.done(), refused)),
              refused));
    }

    private void retry(CollectionSpec used, CollectionSpec fresh, TidemarkException why) {
      if (why.code() != ErrorCode.CONFLICT && fresh.equals(used)) {
        outcome.refused().accept(why);
      } else if (made == MAX_TRIES) {
        outcome
            .refused()
            .accept(new TidemarkException(ErrorCode.UNAVAILABLE, "the collection keeps changing"));
      } else {
        make(fresh);
      }
    }
  }
}
