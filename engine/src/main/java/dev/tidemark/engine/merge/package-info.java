/** Reads segments back, and decides which rows and patches a compaction keeps. */
package dev.tidemark.engine.merge;
