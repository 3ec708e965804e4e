/**
 * What keeps a cluster that has been replaced from acknowledging anything, and a cell's heartbeat
 * to the first cell.
 *
 * <p>A restore or {@code forget-cell} evicts the cluster through its store, and waits out its
 * {@link dev.tidemark.coordinator.cells.StoreLease}. That needs no word between cells.
 *
 * <p>With {@code --assume-stopped} there may be no note in any store. The {@link
 * dev.tidemark.coordinator.cells.CellFence} then still stops a cell that really was down, and comes
 * back. If all its coordinators were down at once, it takes only searches that carry a version
 * until it has heard from the first cell. The first cell likewise waits for the leader of any one
 * other. A cell that learns that it was replaced answers 503.
 */
package dev.tidemark.coordinator.cells;
