/**
 * The workers' jobs. It has three parts, each of which can be read alone:
 *
 * <ul>
 *   <li>What to rewrite. {@code CompactionPolicy} chooses {@code Run}s, by {@code Groups} and
 *       {@code Pressure}, and {@code Summaries} the time for a summary. A {@code Surveyor} asks
 *       both, off the promoting thread, and turns a {@code Situation} into a {@code Survey} of
 *       jobs. {@code Compaction} is its other end, and checks each job again. A job's
 *       <em>gather</em> is a minor compaction, whose output is <em>fresh</em>.
 *   <li>Jobs for seals that still wait: {@code BacklogMerges}, and a draft's {@code Conversions}
 *       and {@code TrailFolds}.
 *   <li>Who does them. {@code Jobs} has collections take turns, and {@code Workers} picks the
 *       worker.
 * </ul>
 */
package dev.tidemark.core.planner.compaction;
