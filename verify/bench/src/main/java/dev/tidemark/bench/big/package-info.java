/**
 * The workload {@code big}: segments of 512 MiB on full nodes, from a slow S3 server.
 *
 * <p>{@code tidemark bench big} uses segments of 512 MiB, nodes of 18 GiB and one worker with a
 * heap of 4 GiB and eight slots. Its store is a real S3 server, slowed to 70 MB/s a stream and 30
 * ms to the first byte. It runs on Linux.
 *
 * <ul>
 *   <li>{@code opaque}: A pipeline seals 32 files at once, and then single ones. With the node 83%
 *       full, it replaces 2.5 times the free memory over streams that are 4 and then 32 times
 *       slower, and then everything. The time until each is saved or served, without the pipeline's
 *       own uploads.
 *   <li>{@code built-in}: It imports rows of 250 bytes until the node is 85% full, compacts them
 *       all, and rebuilds an index. Rows for each CPU-second of all servers. The compaction's rate,
 *       the store's bytes for each byte compacted, and the worker's heap over the largest segment
 *       that it built. The rebuild's time and reads.
 *   <li>{@code opaque-return}, {@code built-in-return}: One of two copies of 8 GiB is down for five
 *       minutes, twice. The second time a spare node joins, which can read only from the store, and
 *       would need ten minutes for a copy. The time from the restart until two copies are in sync,
 *       and the share of its copy that the node fetched again or lost to the spare.
 * </ul>
 *
 * <p>Only a compaction makes built-in segments of this size, so large seals and the slow
 * replacement are timed on opaque files alone.
 *
 * <p>Each trial offers 20 searches a second throughout. It also offers 20 small writes a second, or
 * one to an opaque collection, except while a fill settles. Every answer is checked against the
 * benchmark's own record. Each step's slowest small write is printed with its longest stages. A
 * proxy counts the store's bytes, and memory is read from {@code /proc}. The guards are: no wrong
 * answer, every write served, 99.99% of searches answered, no node that maps more than its budget,
 * and no process that takes more memory than Sizing allows.
 *
 * <p>{@code --scale} multiplies the sizes, the worker's heap down to 512 MiB, and the rate of a
 * stream. A transfer in one stream then takes as long as at full size. Figures that depend on CPU
 * time or the heap do not carry over, and neither does the gain from ranges of a fixed size.
 * SeaweedFS does not give the room of deleted files back at once, so allow the disk ten times a
 * trial's data, and give each trial its own {@code with-s3} if it is short.
 */
package dev.tidemark.bench.big;
