/** When a node may let go of a superseded version. */
package dev.tidemark.core.planner.barrier;
