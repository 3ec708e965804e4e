package dev.tidemark.core.planner.memory;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.Registration;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.model.NodeInfo;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Weighs a whole restore against the nodes that have joined. A wrong refusal would stop a recovery,
 * so it asks only for the least that could serve it: one copy of each collection that stays in
 * memory, and of the largest that is on demand. A change that still waited may have lacked room in
 * the old cluster too, so it counts only if it frees some.
 */
public final class RestoreRoom {
  private RestoreRoom() {}

  /** Why the nodes of {@code live} could not serve {@code backup}. With no node it cannot tell. */
  public static Optional<String> obstacle(CatalogImage live, CatalogImage backup) {
    return obstacle(live, List.of(), backup);
  }

  /**
   * The same beside {@code awaited} nodes, which may still run and can join only after the restore.
   * One that has restarted and joined counts with its budget of today.
   */
  public static Optional<String> obstacle(
      CatalogImage live, List<Registration> awaited, CatalogImage backup) {
    long budgets =
        Stream.concat(live.nodes().stream(), awaited.stream())
            .map(Registration::info)
            .collect(Collectors.toMap(NodeInfo::id, NodeInfo::budgetBytes, (today, _) -> today))
            .values()
            .stream()
            .mapToLong(Long::longValue)
            .sum();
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
        .mapToLong(
            state ->
                Math.min(
                    state.current().all().charge(), SavedRows.asVersion(state).all().charge()));
  }
}
