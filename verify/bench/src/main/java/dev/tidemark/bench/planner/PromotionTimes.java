package dev.tidemark.bench.planner;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Times each saved seal until the committed catalog has it in current, in nanoseconds. */
final class PromotionTimes {
  private record Pending(long change, long sentAt) {}

  private final Catalog catalog;
  private final Map<String, List<Pending>> pending = new HashMap<>();
  private final Recorder times = new Recorder(3);

  PromotionTimes(Catalog catalog) {
    this.catalog = catalog;
  }

  void saved(String collection, long change, long sentAt) {
    pending.computeIfAbsent(collection, _ -> new ArrayList<>()).add(new Pending(change, sentAt));
    settle(collection);
  }

  void committed(CatalogRecord record) {
    if (record instanceof CatalogRecord.Promoted promoted) {
      settle(promoted.collection());
    }
  }

  private void settle(String collection) {
    long through = catalog.collection(collection).orElseThrow().current().through();
    long now = System.nanoTime();
    pending
        .computeIfAbsent(collection, _ -> new ArrayList<>())
        .removeIf(
            seal -> {
              if (seal.change() <= through) {
                times.recordValue(now - seal.sentAt());
              }
              return seal.change() <= through;
            });
  }

  /** Those since the last reading. Any thread may ask. */
  Histogram read() {
    return times.getIntervalHistogram();
  }
}
