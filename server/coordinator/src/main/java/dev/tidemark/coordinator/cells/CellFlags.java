package dev.tidemark.coordinator.cells;

import dev.tidemark.coordinator.CoordinatorConfig;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Method;
import dev.tidemark.wire.Wire;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The flags that make a coordinator a member of its cell. A leader without them reports to no first
 * cell, which then takes the running cell for dead (CellCuresTest).
 *
 * @param joining null for a cluster on its own, and for the first cell
 */
public record CellFlags(CoordinatorConfig.@Nullable Joining joining) {
  private static final Method<Boolean, CellFlags> ASK =
      Method.of(17, Boolean.class, CellFlags.class);
  private static final long TIMEOUT_MS = 5_000;

  /** Asks a member for its own. */
  public static CellFlags of(Wire wire, String address) {
    return Failures.await(wire.call(address, ASK, true, TIMEOUT_MS));
  }

  public Handlers addTo(Handlers handlers) {
    return handlers.serveAnyCluster(ASK, (_, _) -> CompletableFuture.completedFuture(this));
  }

  /** Why a member with these flags must stop, once its catalog says which cell it is of. */
  public Optional<String> mismatch(CellId self) {
    if (self.name().equals(joining == null ? CellId.FIRST.name() : joining.cell())) {
      return Optional.empty();
    }
    return Optional.of(
        self.isFirst()
            ? "this group is the first cell; start this coordinator without --cell and --join"
            : "this group is cell %s; start this coordinator with --cell %s, and --join as the others have it"
                .formatted(self.name(), self.name()));
  }

  /** As they are typed, each after a space. */
  public String text() {
    return joining == null
        ? ""
        : " --cell %s --join %s".formatted(joining.cell(), String.join(",", joining.first()));
  }
}
