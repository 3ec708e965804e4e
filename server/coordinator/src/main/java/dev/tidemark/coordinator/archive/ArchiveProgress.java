package dev.tidemark.coordinator.archive;

/**
 * How far a generation has come. The leader tells the other members, so that any can go on from it.
 *
 * @param position the catalog's, as far as the log is in the store
 * @param term the catalog's there. It tells this log from one that was lost.
 * @param lastKey the file that reaches that position
 * @param logWeight of all the generation's log, in which a small part counts as {@link
 *     #MIN_PART_WEIGHT}
 */
record ArchiveProgress(
    Generation generation,
    long position,
    long term,
    String lastKey,
    long logWeight,
    LastSnapshot snapshot) {
  /** A restore reads this many bytes in the time that one more request takes. */
  static final long MIN_PART_WEIGHT = 64 << 10;

  /** When the newest snapshot was taken, how much log there was by then, and its size. */
  record LastSnapshot(long timeMs, long logWeight, long bytes) {}

  ArchiveProgress with(LogPart part, long termAtEnd) {
    long weight = Math.max(MIN_PART_WEIGHT, ArchiveFiles.length(part.key()));
    return new ArchiveProgress(
        generation, part.to(), termAtEnd, part.key(), logWeight + weight, snapshot);
  }

  ArchiveProgress with(LastSnapshot newer) {
    return new ArchiveProgress(generation, position, term, lastKey, logWeight, newer);
  }

  long weightSinceSnapshot() {
    return logWeight - snapshot.logWeight();
  }
}
