/**
 * Who does the workers' jobs, and when. {@code Jobs} has collections take turns, and {@code
 * Workers} picks the worker. {@code CollectionJobs} lists one collection's candidates: what
 * compaction proposes, and the jobs for seals that still wait. Those are {@code BacklogMerges}, and
 * a draft's {@code Conversions} and {@code SinceForkFolds}.
 */
package dev.tidemark.core.planner.jobs;
