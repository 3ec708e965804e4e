package dev.tidemark.core.planner.memory;

import dev.tidemark.core.planner.state.ByNode;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;

/** Every node's ledger. */
public final class Ledgers {
  private final PlannerState planner;
  private final ByNode<Ledger> ledgers = new ByNode<>();

  private final WakeRoom wakeRoom;

  public Ledgers(PlannerState planner) {
    this.planner = planner;
    wakeRoom = new WakeRoom(planner, this::of);
  }

  public WakeRoom wakeRoom() {
    return wakeRoom;
  }

  public Ledger of(NodeState node) {
    Ledger ledger = ledgers.get(node);
    if (ledger == null) {
      ledger = new Ledger(planner, node);
      ledgers.put(node, ledger);
    }
    return ledger;
  }

  public void forget(NodeState node) {
    ledgers.remove(node);
  }

  public void tick() {
    wakeRoom.tick();
    ledgers.values().forEach(Ledger::tick);
  }
}
