package dev.tidemark.coordinator;

import dev.tidemark.coordinator.backup.RemoteCatalog;
import dev.tidemark.coordinator.cells.CellFence;
import dev.tidemark.coordinator.cells.CellHeartbeat;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.planner.RestoreStep;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.wire.Failures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes a collection's restore to the planner, with the time and the first cell's consent. */
record RestoreSteps(
    Inbox inbox,
    CatalogReplica replica,
    CellFence fence,
    CellHeartbeat heartbeat,
    Acknowledgements acknowledgements) {
  /** It blocks. */
  RestoreStep.Progress take(RestoreStep step) {
    var _ = ask(new Call.Confirm(List.of())); // A cell that may have been replaced refuses this.
    boolean needsName = step instanceof RestoreStep.Begin || step instanceof RestoreStep.Commit;
    Call.Home home = needsName ? bind(step.collection()) : null;
    long base = Restore.base(System.currentTimeMillis());
    Supplier<CompletableFuture<RestoreStep.Progress>> taken =
        () -> inbox.ask((planner, to) -> planner.restore(step, home, base, to));
    return Failures.await(
        step instanceof RestoreStep.Commit ? acknowledgements.guardChange(taken) : taken.get());
  }

  /** Drops a collection that is to be restored in another cell. It blocks. */
  boolean drop(RemoteCatalog.Drop drop) {
    var call = new Call.Drop(drop.collection());
    var _ = ask(new Call.Guarded<>(call, drop.key(), drop.token()));
    return true;
  }

  private Call.@Nullable Home bind(String name) {
    Cells cells = replica.cells().orElse(null);
    if (cells == null) {
      return null;
    }
    CellId self = cells.self();
    // A first cell that nobody has joined is not on its own list.
    boolean alone = self.isFirst() && cells.all().isEmpty();
    var bind = new Call.Bind(name, alone ? null : self.name(), 0);
    return self.isFirst() ? ask(bind) : heartbeat.askFirstCell(bind);
  }

  private <R> R ask(Call<R> call) {
    return Failures.await(
        acknowledgements.guard(call, () -> fence.guard(call, () -> inbox.call(call))));
  }
}
