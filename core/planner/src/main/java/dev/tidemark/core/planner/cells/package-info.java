/** Being one of several cells, and the directory that the first cell keeps for them all. */
package dev.tidemark.core.planner.cells;
