package dev.tidemark.core.write;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Saves writes: parse, build, submit. Any thread may use it.
 *
 * <p>A small write is built with the rules that were last heard, shares its seal with its
 * neighbours, and goes into the log. A large one asks the catalog first, and is uploaded. Whatever
 * goes wrong, the catalog has the last word: a write that is refused asks it for the rules again,
 * and is built again if they have changed.
 *
 * @param <W> a write
 * @param <R> its rows
 */
public final class Sealer<W extends Write, R extends Write.Rows> {
  /** Rows of up to this much JSON go into the log. See journal/small-seals-in-the-log.md. */
  public static final int SMALL_BYTES = 128 << 10;

  private static final int MAX_TRIES = 3;

  /** The steps that take time. */
  public interface Io<W, R> {
    void admit(Call.Admit call, Outcome<Call.Admitted> outcome);

    void parse(BuildRules rules, W write, Outcome<R> outcome);

    /** Builds one seal. Its objects are uploaded, unless they are to be {@code logged}. */
    void build(BuildRules rules, List<R> rows, boolean logged, Outcome<Change> outcome);

    void submit(Call.Submit call, Outcome<Call.Saved> outcome);
  }

  /** Only decides how long writes wait for each other. */
  public interface Clock {
    long nowMicros();

    void after(long delayMicros, Runnable task);
  }

  /**
   * One try at a write.
   *
   * @param again starts it over with other rules
   */
  record Parsed<W extends Write, R extends Write.Rows>(
      W write, BuildRules rules, R rows, Outcome<Call.Saved> outcome, Consumer<BuildRules> again) {}

  private final Io<W, R> io;
  private final GroupCommit<W, R> groups;

  /** What the catalog last said of each collection. */
  private final Map<String, Call.Admitted> known = new ConcurrentHashMap<>();

  public Sealer(Io<W, R> io, Clock clock) {
    this.groups = new GroupCommit<>(clock, this::saveGroup);
    this.io = io;
  }

  /** Forgets rules that were heard long ago, and so those of dropped collections. */
  public void epochIs(long epoch) {
    known.values().removeIf(last -> last.rules().uploadEpoch() < epoch - Catalog.OPEN_EPOCHS);
  }

  /** Takes news of a collection's rules, if it has had writes to that very collection. */
  public void rulesAre(BuildRules rules) {
    known.computeIfPresent(
        rules.spec().name(),
        (_, last) ->
            last.rules().spec().id() == rules.spec().id()
                ? new Call.Admitted(null, rules, last.createdAt())
                : last);
  }

  public void seal(W write, Outcome<Call.Saved> outcome) {
    Call.Admitted last = known.get(write.collection());
    WriteToken token = write.identity().token();
    // A token that is bound to be refused would spoil the seal that it shared.
    if (last == null
        || write.bytes() > SMALL_BYTES
        || (token != null && token.revision() < last.createdAt())) {
      admit(write, outcome, rules -> attempt(write, rules, 1, outcome));
    } else {
      attempt(write, last.rules(), 1, outcome);
    }
  }

  private void admit(W write, Outcome<Call.Saved> outcome, Consumer<BuildRules> then) {
    io.admit(
        new Call.Admit(write.collection(), write.identity(), write.bytes()),
        new Outcome<>(
            admitted -> {
              known.put(write.collection(), admitted);
              if (admitted.saved() != null) {
                outcome.done().accept(admitted.saved());
              } else {
                then.accept(admitted.rules());
              }
            },
            outcome.refused()));
  }

  private void attempt(W write, BuildRules rules, int tries, Outcome<Call.Saved> outcome) {
    Consumer<TidemarkException> refused =
        why -> {
          if (why.code().retryable() || why.freshToken() != null) {
            outcome.refused().accept(why);
          } else {
            admit(write, outcome, fresh -> retry(write, rules, fresh, tries, why, outcome));
          }
        };
    io.parse(
        rules,
        write,
        new Outcome<>(
            rows -> {
              var parsed =
                  new Parsed<>(
                      write,
                      rules,
                      rows,
                      new Outcome<>(outcome.done(), refused),
                      fresh -> attempt(write, fresh, tries, outcome));
              if (write.bytes() <= SMALL_BYTES) {
                groups.add(parsed);
              } else {
                save(List.of(parsed), false, parsed.outcome());
              }
            },
            refused));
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

  /**
   * One write can get a whole group refused, so each then goes alone. That is safe even if the
   * group may yet be saved: the catalog takes whichever comes first, and knows the other by its
   * key.
   */
  private void saveGroup(List<Parsed<W, R>> group, Runnable ended) {
    var wanted = new ArrayList<Parsed<W, R>>(group.size());
    for (Parsed<W, R> each : group) {
      if (each.write().isAbandoned()) {
        each.outcome().refused().accept(abandoned());
      } else {
        wanted.add(each);
      }
    }
    if (wanted.isEmpty()) {
      ended.run();
      return;
    }
    save(
        wanted,
        true,
        new Outcome<>(
            saved -> {
              wanted.forEach(each -> each.outcome().done().accept(saved));
              ended.run();
            },
            why -> {
              Runnable apart =
                  () -> {
                    for (Parsed<W, R> each : wanted) {
                      if (wanted.size() == 1 || why.code().retryable()) {
                        each.outcome().refused().accept(why);
                      } else {
                        save(List.of(each), true, each.outcome());
                      }
                    }
                    ended.run();
                  };
              if (why.code() == ErrorCode.CONFLICT) {
                startOverIfPublished(wanted, ended, apart);
              } else {
                apart.run();
              }
            }));
  }

  /**
   * After a publish or rollback, a refused group is built again with all that wait behind it. Each
   * write would otherwise find out for itself, through two more refusals. See {@code SealerTest}.
   */
  private void startOverIfPublished(List<Parsed<W, R>> group, Runnable ended, Runnable otherwise) {
    CollectionSpec used = group.getFirst().rules().spec();
    admit(
        group.getFirst().write(),
        new Outcome<>(_ -> otherwise.run(), _ -> otherwise.run()),
        fresh -> {
          if (fresh.spec().id() != used.id() || fresh.spec().edition() <= used.edition()) {
            otherwise.run();
            return;
          }
          List<Parsed<W, R>> behind = groups.withdraw(used.id());
          group.forEach(each -> each.again().accept(fresh));
          behind.forEach(each -> each.again().accept(fresh));
          ended.run();
        });
  }

  private void save(List<Parsed<W, R>> writes, boolean logged, Outcome<Call.Saved> outcome) {
    if (writes.stream().allMatch(each -> each.write().isAbandoned())) {
      outcome.refused().accept(abandoned());
      return;
    }
    BuildRules rules = writes.getFirst().rules();
    List<Call.Write> identities = writes.stream().map(each -> each.write().identity()).toList();
    Consumer<TidemarkException> refused =
        why -> {
          if (why.code() == ErrorCode.BACKLOG) {
            known.remove(rules.spec().name()); // So the writes after it ask before they are built.
          }
          if (logged && why.code() == ErrorCode.LOG_FULL) {
            save(writes, false, outcome);
          } else {
            outcome.refused().accept(why);
          }
        };
    boolean drops =
        !rules.keepsDeletes() && writes.stream().anyMatch(each -> each.rows().rewritesDeleted());
    Consumer<Change> submit =
        seal ->
            io.submit(
                Call.Submit.of(rules.spec(), identities, seal, false).droppingDeletes(drops),
                new Outcome<>(outcome.done(), refused));
    io.build(
        rules,
        writes.stream().map(Parsed::rows).toList(),
        logged,
        new Outcome<>(submit, outcome.refused()));
  }

  private static TidemarkException abandoned() {
    return new TidemarkException(ErrorCode.UNAVAILABLE, "the node that sent the write has gone");
  }
}
