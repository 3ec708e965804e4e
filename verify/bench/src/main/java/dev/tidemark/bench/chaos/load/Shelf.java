package dev.tidemark.bench.chaos.load;

import dev.tidemark.bench.conformance.Samples;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One collection of the run, and what its clients have learned of it. */
final class Shelf {
  final String name;
  final int shards;
  final int copies;

  /** Null in a cluster on its own. */
  @Nullable String cell;

  /** Where its files come from, if it is opaque. */
  @Nullable Samples samples;

  boolean onDemand;

  /** Its rows are numbered from 0 to below this. */
  final AtomicInteger rows = new AtomicInteger();

  final AtomicInteger lastBatch = new AtomicInteger();
  final AtomicLong newestVersion = new AtomicLong();
  final AtomicLong newestThroughClient = new AtomicLong();

  Shelf(String name, int shards, int copies) {
    this.name = name;
    this.shards = shards;
    this.copies = copies;
  }

  String path() {
    return "/v1/collections/" + name;
  }
}
