/**
 * The planner: events in, records and messages out. Start at {@link
 * dev.tidemark.core.planner.Planner}. Its packages depend on each other in one direction only:
 *
 * <pre>
 * status -> placement, session, residency -> runtime -> jobs -> compaction -> promotion -> memory -> state
 *                                         -> barrier -> state
 * </pre>
 */
package dev.tidemark.core.planner;
