/** The objects on a node's or worker's own disk, and where it fetches those that it lacks. */
package dev.tidemark.store.cache;
