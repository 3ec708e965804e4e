/**
 * The {@code prices} workload: tens of thousands of small writes a second, beside searches that
 * filter and sort on what they change.
 *
 * <p>{@link dev.tidemark.bench.prices.PriceTraffic} divides the collections among a few {@code
 * Lane}s. A lane is one thread, which owns its collections' records and its own connections, so
 * none of them is locked. A {@code PriceFeed} draws a collection's writes and a {@code ShopSearch}
 * its searches. {@code WriteHistory} records what was saved, and {@code AnswerJudge} holds each
 * answer to that record.
 */
package dev.tidemark.bench.prices;
