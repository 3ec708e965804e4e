/**
 * Where copies go. Read it in this order:
 *
 * <ol>
 *   <li>{@code Cost}: what can be wrong with a placement, most serious first. Every {@code Move}
 *       must lower it, so moves come to an end. {@code Layout} works out one collection's terms.
 *   <li>{@code Allocator} and {@code Handover}, which alone run on the promoting thread. The first
 *       gives the adviser a {@code Briefing} and checks its {@code Advice}. The second sees each
 *       move through. The <em>moving</em> copy is the old one.
 *   <li>{@code PlacementAdviser}: what is looked at when. It works on its own picture, a {@code
 *       Cluster} of {@code NodePlan}s and {@code CollectionPlan}s.
 *   <li>{@code Mover} picks the nodes to try, and {@code MoveSearch} the best shards to move to one
 *       of them. {@code MoveRules} says what no move may do, and {@code Room} how much of a node it
 *       may take. {@code Clearing} makes way where none fits, and {@code Swaps} evens out full
 *       nodes. A copy weighs its bytes and its {@code WriteRoom}.
 *   <li>Apart from all that, {@code Heat} says how many copies a hot collection wants, and {@code
 *       ExtraCopies} places and drops them. {@code Reserve} keeps room for them.
 * </ol>
 */
package dev.tidemark.core.planner.placement;
