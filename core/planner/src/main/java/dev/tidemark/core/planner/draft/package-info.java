/**
 * Drafts, checkpoints, publishing and rollback. A draft is a collection of its own, and a publish
 * or rollback is one seal, so all the loading and freeing is the rest of the planner's.
 *
 * <p>A draft never slows its collection's writers. It can no longer be published instead, once
 * 4,096 runs of their writes, or 64 MiB of small ones, wait at once for workers to merge them. A
 * publish keeps the rows that it reads on one worker's disk until 30 s after its last job, unless
 * they would take more of that disk than is free.
 */
package dev.tidemark.core.planner.draft;
