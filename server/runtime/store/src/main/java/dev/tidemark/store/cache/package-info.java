/**
 * The objects on a node's or worker's own disk, and where it fetches those that it lacks.
 *
 * <p>Each query node and worker keeps objects in files under its {@code --dir}, and takes an object
 * from the first of these that has it:
 *
 * <ol>
 *   <li>Its disk. A file is verified each time that it is used again.
 *   <li>A delivery: the worker that built a new object sends it straight to its nodes, unless it is
 *       large.
 *   <li>Another node, if the store fails or would take over 2 s more. A node stays with whichever
 *       of the two is faster. So copies can be moved and repaired while the store is down. Workers
 *       ask no node.
 *   <li>The store.
 * </ol>
 *
 * <ul>
 *   <li>that a view, a pinned cursor or a running job uses: always
 *   <li>that a worker's job has read: for 30 s after the last job that named it
 *   <li>of a change that waits for memory: while it waits. A node downloads it meanwhile, as far as
 *       that leaves its loads four fifths of their speed.
 *   <li>of a load that failed or was cancelled: for 30 s, for the next attempt
 *   <li>from before a node's restart: until a minute after the node has caught up
 * </ul>
 *
 * <p>All but the first kind go sooner if a download needs their room on the disk.
 */
package dev.tidemark.store.cache;
