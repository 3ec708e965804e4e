/** Describes collections, nodes and the cluster. Nothing here changes what the planner decides. */
package dev.tidemark.core.planner.status;
