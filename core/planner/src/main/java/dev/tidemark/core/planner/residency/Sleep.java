package dev.tidemark.core.planner.residency;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.memory.Shortage;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.ByNode;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.DraftName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Puts on-demand collections to sleep when their room is wanted. All of a collection's copies then
 * leave, as those of a move do: its entries stop admitting, and the barrier frees each copy when no
 * search reads it.
 */
final class Sleep {
  /**
   * Idle collections leave so many of a node's steps spare, for tails and for wakes to begin at
   * once.
   */
  static final int HEADROOM_STEPS = 2;

  /**
   * A copy takes some heap however small it is, so idle ones go past one for each so many bytes.
   */
  private static final long BUDGET_PER_COPY = 64 << 10;

  private static final int FEW_COPIES = 1_024;

  /** So many of a node's idle collections go in a tick, where no claim waits for their room. */
  private static final int UNHURRIED = 32;

  private final PlannerState planner;
  private final Runtimes runtimes;
  private final Ledgers ledgers;
  private final Uses uses;
  private final Victims victims;
  private final Map<ReplicaSet, Wake> wakes;
  private final DraftHolds draftHolds;

  /** Until when one of a node's drafts is held, so that they go after every on-demand copy. */
  private final ByNode<Long> draftsStayUntil = new ByNode<>();

  Sleep(
      PlannerState planner,
      Runtimes runtimes,
      Ledgers ledgers,
      Uses uses,
      Victims victims,
      Map<ReplicaSet, Wake> wakes) {
    this.planner = planner;
    this.runtimes = runtimes;
    this.ledgers = ledgers;
    this.uses = uses;
    this.victims = victims;
    this.wakes = wakes;
    draftHolds = new DraftHolds(planner);
  }

  /** Whether it stays awake whoever needs its room. */
  boolean isHeld(ReplicaSet collection) {
    Wake wake = wakes.get(collection);
    return wake != null && wake.holds();
  }

  /** One that a caller waits for would wake again at once, so it sleeps only if it has to. */
  private boolean isWanted(ReplicaSet collection) {
    return wakes.containsKey(collection);
  }

  void tick() {
    draftHolds.tick();
    for (NodeState each : planner.nodes()) {
      Ledger node = ledgers.of(each);
      if (!node.onDemand().isEmpty()) {
        relieve(node);
        tidy(node);
      }
    }
  }

  /**
   * Makes the room that claims need. Idle collections and newcomers go before drafts and copies for
   * heat, and those in regular use after them.
   */
  void relieve(Ledger node) {
    if (!node.node().isLive()) {
      return;
    }
    Predicate<Uses.Use> cheap = use -> use.isIdle(planner.now()) || use.isNewcomer();
    putToSleep(victims.toFree(node, -node.spare(), this::isWanted, cheap).copies());
    putToSleep(
        victims.toFree(node, -node.spare() - yielding(node), this::isHeld, _ -> true).copies());
    if (node.spare() >= 0) {
      free(node, node.optionalLack(), this::isWanted, cheap);
    }
  }

  /** An idle collection is not worth moving off a node that is draining or lost. */
  private void tidy(Ledger node) {
    Predicate<Uses.Use> idle = use -> use.isIdle(planner.now());
    boolean goes = node.node().isDraining() || node.node().hasExpired();
    long surplus =
        node.onDemand().size() - (goes ? 0 : Math.max(FEW_COPIES, node.budget() / BUDGET_PER_COPY));
    if (surplus > 0) {
      putToSleep(
          victims.inOrder(node, this::isWanted, idle).limit(Math.min(surplus, UNHURRIED)).toList());
    }
    // Beside kept rows that leave little, the headroom would have every collection sleep.
    long headroom = Math.min(HEADROOM_STEPS * node.step(), node.roomToWake(0) / 4);
    if (node.node().isLive()) {
      putToSleep(victims.toFree(node, headroom - node.spare(), this::isWanted, idle).copies());
    }
  }

  /** What a node's drafts and copies for heat would give up to an on-demand collection. */
  long yielding(Ledger node) {
    boolean stay = planner.now() < Objects.requireNonNullElse(draftsStayUntil.get(node.node()), 0L);
    return stay ? 0 : node.evictable() - node.awakeBytes();
  }

  /** Gives a draft that a caller waits for any on-demand copy's room. Says whether any went. */
  boolean makeRoomFor(CollectionRuntime draft) {
    ReplicaSet owner = runtimes.get(DraftName.owner(draft.name())).replicas();
    boolean freed = false;
    for (Shortage lack :
        draft.replicas().isDue()
            ? List.<Shortage>of()
            : draft.unloaded().lastingShortages().toList()) {
      freed |=
          free(
              ledgers.of(lack.node()),
              lack.bytes(),
              it -> it.equals(owner) || isHeld(it),
              _ -> true);
    }
    if (draftHolds.renew(draft) || freed) {
      for (ReplicaState replica : draft.replicas().replicas()) {
        draftsStayUntil.put(replica.node(), planner.now() + Timing.LAG_MS);
      }
      Optional.ofNullable(wakes.get(owner)).ifPresent(Wake::progressed);
    }
    return freed;
  }

  /** Frees all of so many bytes or none, and says which. */
  private boolean free(
      Ledger node, long bytes, Predicate<ReplicaSet> held, Predicate<Uses.Use> mayGo) {
    Victims.Choice choice = victims.toFree(node, bytes, held, mayGo);
    boolean enough = choice.bytes() >= bytes;
    if (enough) {
      putToSleep(choice.copies());
    }
    return enough;
  }

  /**
   * Whether an awake collection no longer fits where it is, even alone. It then sleeps, takes in
   * its writes, and is placed afresh by the next search. Sleep takes in no seal of an engine's own.
   */
  boolean hasOutgrownItsNodes(CollectionRuntime runtime) {
    for (ReplicaState copy : runtime.replicas().replicas()) {
      Ledger node = ledgers.of(copy.node());
      if (copy.node().isLive() && copy.share().kept() > Math.max(0, node.roomToWake(0))) {
        return true;
      }
    }
    CollectionState state = runtime.state();
    return runtime.reservations().sealLacksRoom()
        && (!state.spec().opaque() || state.opening() != null);
  }

  private void putToSleep(List<ReplicaState> copies) {
    copies.forEach(copy -> putToSleep(runtimes.of(copy)));
  }

  void putToSleep(CollectionRuntime runtime) {
    Placement old = runtime.replicas().placement();
    uses.of(runtime.name()).holders = old.entries();
    uses.fellAsleep(runtime.name());
    runtime.replicas().replicas().forEach(replica -> replica.setActive(List.of()));
    runtime.accounts().stopWaiting();
    place(runtime, new Placement(List.of(), List.of(), old.all(), List.of()));
  }

  /** Records a collection's copies, and charges them at once. Its drafts follow in their passes. */
  void place(CollectionRuntime runtime, Placement placement) {
    runtime.replicas().record(new CatalogRecord.Placed(runtime.name(), placement));
    runtime.accounts().book();
    runtime.replicas().wake();
    planner.catalog().draftsOf(runtime.name()).forEach(it -> runtimes.get(it).replicas().wake());
  }
}
