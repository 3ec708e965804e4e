package dev.tidemark.coordinator.archive;

import dev.tidemark.wire.ArchiveEnd;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/** How far the archive should go, by what running nodes and workers have heard. */
record ExpectedEnd(ArchiveEnd heard) {
  /** What a restore may lose without being asked to. */
  private static final long ALLOWED_LOSS_MS = 5_000;

  /** The latest word of any of these clusters, if there is one. */
  static Optional<ExpectedEnd> among(List<ArchiveEnd> heard, LongPredicate clusters) {
    return heard.stream()
        .filter(end -> end.lastKey() != null && clusters.test(end.cluster()))
        .max(Comparator.comparingLong(ArchiveEnd::timeMs))
        .map(ExpectedEnd::new);
  }

  /** A process that lost touch long before the archive's last change cannot know its end. */
  boolean coversChangeAt(long unixTimeMs) {
    return unixTimeMs - heard.timeMs() <= ALLOWED_LOSS_MS;
  }

  /** Why an archive that ends at this position may lack changes from before {@code wantedMs}. */
  Optional<String> shortfall(Generation generation, long position, long wantedMs) {
    String key = heard.lastKey();
    if (key != null && generation.isShortOf(key, position)) {
      return Optional.of(key + " is missing, or this is an older copy of the store");
    }
    long lacksFromMs = heard.timeMs() - heard.lagMs();
    return heard.lagMs() > ALLOWED_LOSS_MS && lacksFromMs <= wantedMs
        ? Optional.of(
            "its cluster was unable to add the changes between %s and %s"
                .formatted(Instant.ofEpochMilli(lacksFromMs), Instant.ofEpochMilli(heard.timeMs())))
        : Optional.empty();
  }
}
