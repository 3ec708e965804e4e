package dev.tidemark.bench.big;

import java.net.URI;
import java.time.Duration;

/**
 * What a run of {@code big} is given.
 *
 * @param scale multiplies the sizes of segments and nodes
 * @param streamMbS the rate of one request to the store
 * @param byShard whether each imported batch has the rows of one shard
 * @param importWorkers how many workers the import has, of which one stays for the later steps
 * @param away how long a node that returns has been down
 * @param endpoint an S3 server that speaks plain HTTP, and makes a bucket when it is written to
 */
public record BigPlan(
    double scale,
    double streamMbS,
    long workerHeapBytes,
    int workerSlots,
    boolean byShard,
    int importWorkers,
    Duration away,
    URI endpoint,
    long seed) {
  /** How long any one step may take before the run gives up. */
  static final Duration PATIENCE = Duration.ofMinutes(30);

  long segmentBytes() {
    return (long) (scale * (512L << 20));
  }

  long nodeBytes() {
    return 36 * segmentBytes();
  }

  String storeConditions() {
    return "p50_ms=30,request_mb_s=" + streamMbS;
  }
}
