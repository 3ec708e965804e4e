package dev.tidemark.core.planner.status;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.Adviser;
import dev.tidemark.core.planner.state.AdviserQueue;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.NamePage;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers status calls from immutable views, on advisers' threads.
 *
 * <p>One adviser keeps the latest view of every collection. A listing begins a <em>pass</em>, in
 * which the promoting thread hands it new views of those that may have changed, a few in each turn.
 * A pass begins after its callers have arrived, so an answer is never older than its call, and all
 * callers who wait together share one.
 */
public final class Listings {
  /** A view costs a few microseconds for each replica. */
  private static final int REPLICAS_PER_TURN = 96;

  private static final int MAX_WAITING = 8_192;

  /** Only a pass lets go of dropped collections, so this many begin one that nobody asked for. */
  private static final int MAX_DROPPED = 64;

  /** How long a new planner gives its peers to report. It is less than any caller's patience. */
  private static final long ROLL_CALL_MS = Timing.SILENCE_MS;

  /** A caller, and what it wants to know. */
  private record Asker(Function<CellView, Object> read, Outcome<Object> outcome) {}

  /** The callers whom it will answer, and the collections that it has yet to look at. */
  private record Pass(List<Asker> askers, Iterator<CollectionRuntime> left) {}

  private final PlannerState planner;
  private final Runtimes runtimes;
  private final Statuses statuses;
  private final Adviser lister;

  /** Apart from the lister, so that one collection's status waits for no pass. */
  private final AdviserQueue describer;

  private final ViewTable views = new ViewTable();

  /** Those whose view may be out of date. That of an unsettled one always is, as its waits age. */
  private Set<CollectionRuntime> stale;

  /** Those that were dormant when this planner began, until the lister has them. */
  private List<CollectionState> inherited;

  /** The last views of those that have become so since the lister's last step, by name. */
  private Map<String, CollectionView> retired = new HashMap<>();

  private List<Asker> askers = new ArrayList<>();

  /** The calls that wait for the roll call, or null once it is over. */
  private @Nullable List<Runnable> held;

  private @Nullable Pass pass;
  private int dropped;

  public Listings(PlannerState planner, Runtimes runtimes, Statuses statuses, Adviser.Io io) {
    this.planner = planner;
    this.runtimes = runtimes;
    this.statuses = statuses;
    lister = new Adviser(io);
    describer = new AdviserQueue(io);
    stale = new LinkedHashSet<>(runtimes.all());
    inherited = runtimes.dormant();
    held = planner.nodes().isEmpty() ? null : new ArrayList<>();
  }

  /** To be called when a collection may leave the agenda, and when it is dropped. */
  public void changed(CollectionRuntime runtime) {
    stale.add(runtime);
    dropped += runtime.replicas().isDropped() ? 1 : 0;
  }

  /** To be called just before a collection becomes dormant. */
  public void retiring(CollectionRuntime runtime) {
    stale.remove(runtime);
    retired.put(runtime.name(), statuses.view(runtime));
  }

  /** Gives {@code outcome} the collection's status as it is now. */
  public void describe(CollectionRuntime runtime, Outcome<Object> outcome) {
    if (hasRoom(describer.size(), outcome)) {
      describer.ask(statuses.view(runtime)::status, outcome::answer);
    }
  }

  /** Runs a call once the roll call is over. Its collection may have been dropped by then. */
  public void afterRollCall(Runnable call, Outcome<Object> outcome) {
    if (held == null) {
      try {
        call.run();
      } catch (TidemarkException gone) {
        outcome.refused().accept(gone);
      }
    } else if (hasRoom(held.size(), outcome)) {
      held.add(() -> afterRollCall(call, outcome));
    }
  }

  /** Gives {@code outcome} what {@code read} makes of the cell, on another thread. */
  public void list(Function<CellView, Object> read, Outcome<Object> outcome) {
    if (hasRoom(askers.size(), outcome)) {
      askers.add(new Asker(read, outcome));
    }
  }

  /** Its equals lets callers who want the same page share it. */
  private record Summarize(NamePage page) implements Function<CellView, Object> {
    @Override
    public Object apply(CellView cell) {
      return cell.summaries(page);
    }
  }

  public void listCollections(NamePage page, Outcome<Object> outcome) {
    list(new Summarize(page), outcome);
  }

  /**
   * The lister measures the sizes. The totals are the catalog's, and so are added on this thread.
   */
  public void listUsage(NamePage page, Outcome<Object> outcome) {
    list(
        cell -> CollectionSizes.of(cell, page),
        new Outcome<>(
            sizes ->
                outcome.done().accept(((CollectionSizes) sizes).with(planner.catalog().usage())),
            outcome.refused()));
  }

  private static boolean hasRoom(int waiting, Outcome<Object> outcome) {
    if (waiting >= MAX_WAITING) {
      outcome
          .refused()
          .accept(new TidemarkException(ErrorCode.OVERLOADED, "too many calls wait for status"));
    }
    return waiting < MAX_WAITING;
  }

  /** Takes the next step of a pass, and says whether one was due. */
  public boolean advance() {
    if (awaitsRollCall()) {
      return false;
    }
    if (pass == null && (!askers.isEmpty() || dropped > MAX_DROPPED)) {
      planner
          .agenda()
          .forEach(
              due -> {
                if (due.hasRuntime()) {
                  stale.add(runtimes.get(due.name()));
                }
              });
      pass = new Pass(askers, stale.iterator());
      askers = new ArrayList<>();
      stale = new LinkedHashSet<>();
      dropped = 0;
    }
    if (pass == null || !lister.isIdle()) {
      return false;
    }
    goOn(pass);
    return true;
  }

  /**
   * A new planner says nothing until its peers have reported, or have had time to. At each failover
   * it would otherwise call every node down, and every collection blocked (HealthTest).
   */
  private boolean awaitsRollCall() {
    if (held != null && (planner.now() >= ROLL_CALL_MS || statuses.hasHeardFromAll())) {
      List<Runnable> calls = held;
      held = null;
      calls.forEach(Runnable::run);
    }
    return held != null;
  }

  private void goOn(Pass now) {
    var fresh = new ArrayList<CollectionView>();
    var gone = new ArrayList<CollectionSpec>();
    for (int left = REPLICAS_PER_TURN; left > 0 && now.left().hasNext(); ) {
      CollectionRuntime runtime = now.left().next();
      left -= 1 + runtime.replicas().replicas().size();
      if (runtime.replicas().isDropped()) {
        gone.add(runtime.state().spec());
        continue;
      } else if (!runtime.replicas().hasRuntime()) {
        continue;
      }
      CollectionView view = statuses.view(runtime);
      fresh.add(view);
      if (view.state() != State.SETTLED && !view.isQuiet()) {
        stale.add(runtime);
      }
    }
    boolean last = !now.left().hasNext();
    CellView.Totals totals = last ? statuses.totals() : null;
    pass = last ? null : now;
    List<CollectionState> first = inherited;
    Collection<CollectionView> dormant = retired.values();
    inherited = List.of();
    retired = new HashMap<>();
    lister.ask(
        () -> {
          first.forEach(state -> views.put(CollectionView.ofDormant(state)));
          dormant.forEach(views::put);
          gone.forEach(views::remove);
          fresh.forEach(views::put);
          return totals == null ? List.of() : read(now.askers(), totals);
        },
        answers -> {
          for (int at = 0; last && at < now.askers().size(); at++) {
            now.askers().get(at).outcome().answer(answers == null ? null : answers.get(at));
          }
        });
  }

  /** Callers who ask the same share its answer. */
  private List<Object> read(List<Asker> all, CellView.Totals totals) {
    CellView cell = views.read(totals);
    var answers = new HashMap<Function<CellView, Object>, Object>();
    return all.stream()
        .map(asker -> answers.computeIfAbsent(asker.read(), read -> read.apply(cell)))
        .toList();
  }
}
