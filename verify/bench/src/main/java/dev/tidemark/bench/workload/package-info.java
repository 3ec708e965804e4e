/**
 * What a workload is: its settings, and the rows, queries and arrivals that a seed gives.
 *
 * <ul>
 *   <li>{@code tidewell} (the default): At {@code --scale 1}: 300 nodes at 85% memory, 1,200
 *       collections, 40,000 mixed searches and 400 writes a second, and an index rebuild always
 *       under way. Traffic is uneven, and its hot spots move. Of the writes, 89% have up to 5 rows,
 *       10% have 200, and 1% have 10,000.
 *   <li>{@code prices}, {@code prices-full}: Small patches at a high rate, at box size and on 300
 *       nodes.
 *   <li>{@code tiny}: At {@code --scale 1}: 1,000 nodes, 12,000 small collections, 4,000 writes a
 *       second.
 *   <li>{@code storefront}: A bad day at box size: long texts, pinned readers, feeds in bursts, a
 *       flash crowd and a rewrite.
 *   <li>{@code large}: 12 million rows imported, searched and updated.
 *   <li>{@code text}: Words with a price range, to compare with OpenSearch.
 * </ul>
 *
 * <p>A drill also does something to the cluster, and has its own guards:
 *
 * <ul>
 *   <li>{@code churn}, {@code slow-compaction}, {@code bad-store}: A write or compaction takes 90 s
 *       to load, or files vanish and loads hang. {@code churn} fails if its load was much quicker.
 *   <li>{@code roll}, {@code swap}, {@code reshard}: Four times the free memory is compacted; 5,120
 *       indexes are rebuilt while frees fail; a million rows go from 16 to 64 shards.
 *   <li>{@code no-room}, {@code readers}: A write does not fit; a pinned cursor stalls through four
 *       rewrites.
 *   <li>{@code failures}, {@code restart}, {@code sick-node}, {@code catch-up}: A node and the
 *       leader are killed and paused; everything restarts; the busiest node is slow; a copy is
 *       wiped and moved. {@code box-drills} runs the first two and {@code roll}.
 *   <li>{@code overload}, {@code surge}: 5,000 clients flood one collection; the load rises to
 *       three times what can be held.
 *   <li>{@code soak}: 30 minutes, in which memory, files, threads and segments may grow by a fifth
 *       at most.
 *   <li>{@code kinds}: Each kind of search, timed alone.
 * </ul>
 *
 * <p>{@code storefront}, {@code swap}, {@code churn} and {@code reshard} add idle rows until the
 * nodes are 85% full ({@code cluster.top_up}).
 *
 * <p>Everything is timed from when it was due, and what never finished is infinitely slow. No
 * result is cached. Freshness runs until every entry has answered a search with the write's {@code
 * min_change}, so it includes one search. Cost is right answers for each CPU-second of all servers.
 *
 * <p>Each row is a function of the seed and the write that made it. So every hit and version is
 * checked, and 2% of answers are compared with a full scan. The guards are: no wrong answer, vector
 * recall of 0.9, every write served, no node over its budget, no growth in segments, and everything
 * freed afterwards. Without faults, 99.99% of searches must be answered, with a p99 of 50 ms.
 */
package dev.tidemark.bench.workload;
