package dev.tidemark.coordinator.trace;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.RecentFreshness;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Stream;

/** The freshness of the whole cell, and of each collection that was written to. */
public record LastMinute(RecentFreshness all, Map<String, RecentFreshness> byCollection) {

  public Call.Summaries addTo(Call.Summaries listing) {
    return new Call.Summaries(
        listing.collections().stream()
            .map(
                each ->
                    each.withFreshness(
                        byCollection.getOrDefault(each.name(), RecentFreshness.NONE)))
            .toList());
  }

  /** The slowest first. No shopper searches a draft, so its writes may take their time. */
  public Stream<Problem> problems() {
    return byCollection.entrySet().stream()
        .filter(each -> !DraftName.isDraft(each.getKey()))
        .sorted(Comparator.comparingDouble(each -> -each.getValue().p99Ms()))
        .flatMap(each -> Problem.ofFreshness(each.getKey(), each.getValue()));
  }
}
