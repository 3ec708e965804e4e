package dev.tidemark.core.write;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Saves a write as a seal: ask, parse, build, upload, submit. Any thread may use it.
 *
 * <p>Whatever goes wrong, the catalog has the last word: a write that is refused asks it for the
 * rules again, and is built again if they have changed.
 *
 * @param <W> a write
 * @param <R> its rows
 */
public final class Sealer<W extends Write, R extends Write.Rows> {
  private static final int MAX_TRIES = 3;

  /** The steps that take time. */
  public interface Io<W, R> {
    void admit(Call.Admit call, Outcome<Call.Admitted> outcome);

    void parse(BuildRules rules, W write, Outcome<R> outcome);

    /** Builds one seal, and uploads its objects. */
    void build(BuildRules rules, R rows, Outcome<Change> outcome);

    void submit(Call.Submit call, Outcome<Call.Saved> outcome);
  }

  private final Io<W, R> io;

  public Sealer(Io<W, R> io) {
    this.io = io;
  }

  public void seal(W write, Outcome<Call.Saved> outcome) {
    admit(write, outcome, rules -> attempt(write, rules, 1, outcome));
  }

  private void admit(W write, Outcome<Call.Saved> outcome, Consumer<BuildRules> then) {
    io.admit(
        new Call.Admit(write.collection(), write.identity(), write.bytes()),
        new Outcome<>(
            admitted -> {
              if (admitted.saved() != null) {
                outcome.done().accept(admitted.saved());
              } else {
                then.accept(admitted.rules());
              }
            },
            outcome.refused()));
  }

  private void attempt(W write, BuildRules rules, int tries, Outcome<Call.Saved> outcome) {
    var retrying =
        new Outcome<>(
            outcome.done(),
            why -> {
              if (why.code().retryable() || why.freshToken() != null) {
                outcome.refused().accept(why);
              } else {
                admit(write, outcome, fresh -> retry(write, rules, fresh, tries, why, outcome));
              }
            });
    io.parse(
        rules,
        write,
        new Outcome<>(rows -> save(write, rules, rows, retrying), retrying.refused()));
  }

  /** The rules may have had a dropped collection, old settings, or an epoch that has closed. */
  private void retry(
      W write,
      BuildRules used,
      BuildRules fresh,
      int tries,
      TidemarkException why,
      Outcome<Call.Saved> outcome) {
    // A write's own conflicts refuse its Admit too. Any other is with rules that have changed, even
    // if they have since changed back. See SealerTest.
    if (why.code() != ErrorCode.CONFLICT
        && fresh.spec().equals(used.spec())
        && fresh.uploadEpoch() == used.uploadEpoch()) {
      outcome.refused().accept(why);
    } else if (tries == MAX_TRIES) {
      outcome
          .refused()
          .accept(new TidemarkException(ErrorCode.UNAVAILABLE, "the collection keeps changing"));
    } else {
      attempt(write, fresh, tries + 1, outcome);
    }
  }

  private void save(W write, BuildRules rules, R rows, Outcome<Call.Saved> outcome) {
    if (write.isAbandoned()) {
      outcome
          .refused()
          .accept(
              new TidemarkException(
                  ErrorCode.UNAVAILABLE, "the node that sent the write has gone"));
      return;
    }
    boolean drops = !rules.keepsDeletes() && rows.rewritesDeleted();
    Consumer<Change> submit =
        seal ->
            io.submit(
                Call.Submit.of(
                        rules.spec(),
                        List.of(write.identity().withLines(rows.lines(), rows.isUnrevised())),
                        seal,
                        false)
                    .droppingDeletes(drops),
                outcome);
    io.build(rules, rows, new Outcome<>(submit, outcome.refused()));
  }
}
