package dev.tidemark.core.planner.memory;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.SavedRows;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Weighs a whole restore against the nodes that have joined. A wrong refusal would stop a recovery,
 * so it asks only for the least that could serve it: one copy of each collection that stays in
 * memory, and of the largest that is on demand.
 */
public final class RestoreRoom {
  private RestoreRoom() {}

  /** Why the nodes of {@code live} could not serve {@code backup}. With no node it cannot tell. */
  public static Optional<String> obstacle(CatalogImage live, CatalogImage backup) {
    long budgets = live.nodes().stream().mapToLong(node -> node.info().budgetBytes()).sum();
    long needed = charges(backup, false).sum() + charges(backup, true).max().orElse(0);
    return live.nodes().isEmpty() || needed <= budgets
        ? Optional.empty()
        : Optional.of(
            ("its collections need at least %d bytes of memory, and the query nodes have %d. Start"
                    + " more nodes, give them a larger budget, or restore some with --collection")
                .formatted(needed, budgets));
  }

  private static LongStream charges(CatalogImage backup, boolean onDemand) {
    return backup.collections().stream()
        .filter(state -> state.draft() == null && state.spec().onDemand() == onDemand)
        .mapToLong(state -> SavedRows.asVersion(state).all().charge());
  }
}
