/**
 * Which segments are rewritten when, and which worker does it. {@code CompactionPolicy} chooses the
 * runs, and each collection's {@code Surveyor} makes jobs of them, both off the promoting thread.
 * On it, {@code Compaction} checks each job again, and {@code Jobs} hands it to a worker.
 */
package dev.tidemark.core.planner.compaction;
