/**
 * Which served segments to rewrite. Read it in this order:
 *
 * <ol>
 *   <li>{@code Compaction}, which alone runs on the promoting thread. It gives a {@code Surveyor} a
 *       {@code Situation}, and gets back a {@code Survey} of jobs.
 *   <li>{@code CompactionPolicy}, which the surveyor asks for {@code Run}s. It sorts segments by
 *       their {@code ShardGroups} into a {@code FreshBucket} and {@code GroupBucket}s, each of
 *       which chooses its own. {@code Segments} says which are due, at the {@code Pressure}'s
 *       price.
 *   <li>{@code StoredPatches} and {@code PatchBucket}: when column patches are merged, pruned and
 *       folded.
 *   <li>{@code Summaries}: when a collection gets a new summary.
 * </ol>
 *
 * A <em>minor</em> compaction joins small seals, and jobs call it a <em>gather</em>. Those seals
 * and its output are <em>fresh</em>. {@code CompactionPolicyTest} has a case for each rule.
 */
package dev.tidemark.core.planner.compaction;
