/**
 * Where copies go. Only {@code Allocator} and {@code Handover} run on the promoting thread. The
 * first gives the {@code PlacementAdviser} a {@code Briefing}, checks its {@code Advice} and
 * records the moves. The second sees them through. The rest works on the adviser's own {@code
 * Cluster}:
 *
 * <ul>
 *   <li>{@code Heat} says how many copies a hot collection wants, and {@code ExtraCopies} places
 *       and drops them.
 *   <li>Every other {@code Move} must lower the {@code Cost}, so moves come to an end. {@code
 *       MoveSearch} finds the best one, and {@code Clearing} makes way where none fits.
 * </ul>
 */
package dev.tidemark.core.planner.placement;
