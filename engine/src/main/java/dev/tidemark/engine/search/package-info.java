/** Runs the searches of one call, and merges the shards' parts into their answers. */
package dev.tidemark.engine.search;
