/**
 * Times three real coordinators against hundreds of stand-in nodes on real sockets.
 *
 * <p>A {@code StandInNode} runs the real keeper and the real writer of small writes over a real
 * link, and a {@code StandInWorker} answers jobs with segments that have sizes and no bytes. In
 * place of rows, segments and buffers hold a {@code ShardSum} for each shard. {@code SavedWrites}
 * holds those to the writes that were acknowledged.
 */
package dev.tidemark.bench.coordinators;
