/**
 * The entry: admits a search at one version, pins that version while the search runs, asks one copy
 * of each shard and checks what comes back.
 *
 * <p>Nothing here starts a thread, reads a clock or blocks on I/O. A search runs on whichever
 * threads bring its events, so the state that searches share is safe for concurrent use; driven
 * from one thread, all of it is deterministic.
 */
package dev.tidemark.core.entry;
