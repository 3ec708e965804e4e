package dev.tidemark.coordinator.archive;

import dev.tidemark.store.ArchiveStore;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * Finds that the store has lost a file which a restore of the latest state needs. A write of the
 * log checks only the file before it. So the leader would go on adding to a log whose snapshot was
 * deleted, and report no lag ({@code ArchiveTest}).
 */
final class ArchiveAudit {
  private static final long PERIOD_MS = 10_000;

  private final ArchiveStore store;
  private long lookedAtMs;
  private long listedAtMs;
  private String listedThrough = "";

  ArchiveAudit(ArchiveStore store) {
    this.store = store;
  }

  /**
   * Looks for the snapshot's files and the log after it. An idle cluster seldom lists the log.
   *
   * @throws DamagedArchiveException naming what is missing
   */
  void runIfDue(ArchivedSnapshot newest, ArchiveProgress progress, long nowMs) throws IOException {
    if (Math.abs(nowMs - lookedAtMs) < PERIOD_MS) {
      return;
    }
    lookedAtMs = nowMs;
    ArchivedSnapshot.Head head = newest.head(store);
    for (String key : Stream.concat(head.parts().stream(), head.pages().stream()).toList()) {
      ArchiveFiles.require(store, key);
    }
    if (!progress.lastKey().equals(listedThrough)
        || Math.abs(nowMs - listedAtMs) >= ObjectStore.LISTING_PERIOD.toMillis()) {
      requireLog(progress.generation(), newest.position(), progress.position());
      listedAtMs = nowMs;
      listedThrough = progress.lastKey();
    }
  }

  private void requireLog(Generation generation, long from, long to) throws IOException {
    if (from >= to) {
      return;
    }
    long reached = from;
    for (LogPart part :
        LogPart.beyond(store, generation, from).stream()
            .sorted(Comparator.comparingLong(LogPart::from))
            .toList()) {
      if (part.from() <= reached) {
        reached = Math.max(reached, part.to());
      }
    }
    if (reached < to) {
      throw new DamagedArchiveException(LogPart.missingAfter(generation, reached));
    }
  }
}
