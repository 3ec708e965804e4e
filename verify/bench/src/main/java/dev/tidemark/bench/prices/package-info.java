/**
 * The {@code prices} workload: tens of thousands of small writes a second, beside searches that
 * filter and sort on what they change.
 *
 * <p>{@link dev.tidemark.bench.prices.PriceTraffic} divides the collections among a few {@code
 * Lane}s. A lane is one thread, which owns its collections' records and its own connections, so
 * none of them is locked. A {@code PriceFeed} draws a collection's writes and a {@code ShopSearch}
 * its searches. {@code WriteHistory} records what was saved, and {@code AnswerJudge} holds each
 * answer to that record.
 *
 * <p>{@code prices} finds out how many small writes a second a cluster takes while freshness stays
 * within 100 ms at p99. Its main figures are printed last.
 *
 * <ul>
 *   <li>nodes, loaded to 85%: 24: 300
 *   <li>rows of 1 KB, in 1,200 collections: 1.9 million: 20 million
 *   <li>writes a second: 15,000: 20,000
 *   <li>searches a second: 3,000: 40,000
 * </ul>
 *
 * <ul>
 *   <li>A write has 1 to 5 rows, 2.5 on average. Of those, 80% are patches of price or stock, 15%
 *       are whole rows and 5% are deletes. {@code --whole-rows} sends whole rows in place of the
 *       patches.
 *   <li>Each write goes to any node as plain HTTP with a random key, and is retried until it is
 *       saved. Writes of one row may race. The cluster must have no TLS or tokens.
 *   <li>A quarter of the searches are {@code query}, and a tenth look up one row. All but those
 *       look-ups filter on stock, and most also filter or sort on price.
 *   <li>The collections' popularity follows Zipf's law, and three of the ten busiest change every
 *       30 s. Each second, one collection has its largest index rebuilt.
 * </ul>
 *
 * <p>Freshness is timed for a random 200 writes a second. Since {@code min_change} could make a
 * cluster hurry, each ordinary answer also has a staleness: how long the first write that it lacks
 * had been due when the search was sent. The CPU time for a write is that of all servers, so it
 * includes searches and rebuilds. Store writes are counted in the store's directory, from the start
 * of the warm-up until every collection has settled.
 *
 * <p>Every answer's version and hits are checked against the generator's own record of writes, at
 * the answer's {@code through}. A scan checks the total, facets and page of 2% of them, or 0.2% at
 * full size. It does not work out scores, or a {@code query}'s tiers after the first. At the end,
 * every row is read from every entry.
 *
 * <p>{@code prices} adds these guards:
 *
 * <ul>
 *   <li>Without faults, freshness and staleness are within 100 ms at p99.
 *   <li>The nodes are at least 82% full at the end, and every rebuild is served.
 *   <li>In a run of ten minutes or more, the store and the nodes' and workers' memory, disks and
 *       threads grow by a fifth at most between the second and last quarter.
 *   <li>In a run of 30 minutes or more, the coordinators' and the archive grow by a tenth at most
 *       after the first 20, in which keys pile up. Both guards allow 16 MiB or threads more.
 * </ul>
 *
 * <p>The line {@code sent late} shows whether the generator kept up. It also rises once 6,000
 * writes are unanswered, since further ones then wait. {@code tidemark bench ceiling prices
 * --writes 40000} measures the generator alone, against a server that does next to nothing.
 */
package dev.tidemark.bench.prices;
