/** The real planner and its advisers, on their own threads, against simulated nodes and workers. */
package dev.tidemark.bench.planner;
