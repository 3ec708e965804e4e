package dev.tidemark.coordinator.archive;

import dev.tidemark.coordinator.LogEntry;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The committed entries that are not known to be in the archive. Every member keeps them, so a new
 * leader goes on where the last one stopped. Any thread may use it.
 *
 * <p>It is bounded. Once it has had to drop an entry that the archive lacks, it has no {@link
 * #progress}, and only a new generation can bring the archive up to date.
 */
public final class UnarchivedLog {
  /** What an entry takes on the heap beside its bytes. */
  private static final int ENTRY_OVERHEAD = 128;

  /** A few seconds of writes share one entry after a slow sync. A larger one needs a snapshot. */
  private static final long MAX_ENTRY_BYTES = 48 << 20;

  private static final long NEVER = Long.MAX_VALUE;

  /** The catalog's numbers after an entry. */
  record Point(long position, long term, long uploadEpoch) {
    static Point of(Catalog catalog) {
      return new Point(catalog.position(), catalog.term(), catalog.uploadEpoch());
    }
  }

  /** The entries for one file, which follow {@code after} and lead to {@code end}. */
  record Shipment(ArchiveProgress after, List<LogPart.Entry> entries, Point end) {}

  /**
   * An entry, and the catalog after it.
   *
   * @param isDated whether its time is its leader's, and not that at which it was applied here
   */
  private record Held(LogPart.Entry entry, Point end, boolean isDated) {
    long bytes() {
      return (long) entry.bytes().length + ENTRY_OVERHEAD;
    }
  }

  private final long maxBytes;
  private final LongSupplier unixTimeMs;

  // The entries lead from start to the committed catalog. If there is progress, it is at start.
  private Point start = new Point(0, 0, 0);
  private final Deque<Held> entries = new ArrayDeque<>();
  private long bytes;
  private @Nullable ArchiveProgress progress;

  /** The last entries of the generation that has ended, which may lack some of them. */
  private List<Held> beforeStart = List.of();

  /** Those of the entries that a restore would miss. */
  private final Deque<Held> changes = new ArrayDeque<>();

  /** The time of the oldest change that was dropped before it was archived. */
  private long droppedSinceMs = NEVER;

  private boolean hasHadCollections;

  /** The position after the last entry that dropped a collection, its checkpoint or a draft. */
  private long lastDrop;

  public UnarchivedLog(long maxBytes, LongSupplier unixTimeMs) {
    this.maxBytes = maxBytes;
    this.unixTimeMs = unixTimeMs;
  }

  /** Takes an entry that {@code catalog} has just accepted. */
  public synchronized void applied(LogEntry.Planned entry, byte[] encoded, Catalog catalog) {
    // Time passes in an idle cluster too, and that alone is not worth a write to the store.
    boolean isChange = false;
    boolean skips = false;
    boolean raisesLevel = false;
    for (CatalogRecord record : entry.batch().records()) {
      isChange |=
          !(record instanceof CatalogRecord.EpochStarted
              || record instanceof CatalogRecord.EpochDated);
      skips |= record instanceof CatalogRecord.NumbersSkipped;
      raisesLevel |= record instanceof CatalogRecord.LevelRaised;
      if (record instanceof CatalogRecord.Dropped
          || record instanceof CatalogRecord.DroppedDiscarded) {
        lastDrop = catalog.position();
      }
    }
    long timeMs = entry.timeMs() > 0 ? entry.timeMs() : unixTimeMs.getAsLong();
    var held = new Held(new LogPart.Entry(timeMs, encoded), Point.of(catalog), entry.timeMs() > 0);
    // A skip may follow a loss, and a snapshot's head has the level.
    boolean needsSnapshot = skips || held.bytes() > MAX_ENTRY_BYTES || !catalog.hasHadCollections();
    if (needsSnapshot || raisesLevel) {
      var last = new ArrayList<>(entries);
      if (!needsSnapshot) {
        last.add(held); // Its time shows until when the state before it lasted.
      }
      restartAt(catalog);
      beforeStart = last;
      return;
    }
    hasHadCollections = true;
    entries.add(held);
    bytes += held.bytes();
    if (isChange) {
      changes.add(held);
    }
    while (bytes > maxBytes) {
      droppedSinceMs = unarchivedSinceMs();
      progress = null;
      dropThrough(start.position() + 1);
    }
  }

  /** The catalog has changed in a way that only a snapshot can tell, as by a restore. */
  public synchronized void restartAt(Catalog catalog) {
    hasHadCollections = catalog.hasHadCollections();
    droppedSinceMs =
        hasHadCollections ? Math.min(unarchivedSinceMs(), unixTimeMs.getAsLong()) : NEVER;
    progress = null;
    dropThrough(Long.MAX_VALUE);
    beforeStart = List.of();
    start = Point.of(catalog);
  }

  private void dropThrough(long position) {
    while (!entries.isEmpty() && entries.getFirst().end().position() <= position) {
      Held oldest = entries.remove();
      bytes -= oldest.bytes();
      start = oldest.end();
    }
    while (!changes.isEmpty() && changes.getFirst().end().position() <= position) {
      changes.remove();
    }
  }

  /** Goes on from how far a generation has come, if that is a point of this very log. */
  synchronized void adopt(ArchiveProgress news) {
    if (Stream.concat(Stream.of(start), entries.stream().map(Held::end))
        .anyMatch(point -> point.position() == news.position() && point.term() == news.term())) {
      progress = news;
      droppedSinceMs = NEVER;
      beforeStart = List.of();
      dropThrough(news.position());
    }
  }

  synchronized Optional<ArchiveProgress> progress() {
    return Optional.ofNullable(progress);
  }

  synchronized Optional<ArchiveProgress> progressOf(Generation generation) {
    return progress().filter(it -> it.generation().equals(generation));
  }

  /** The generation cannot be continued, so the archive lags until another has begun. */
  synchronized void abandon(Generation generation) {
    if (progressOf(generation).isPresent()) {
      droppedSinceMs = Math.min(unarchivedSinceMs(), unixTimeMs.getAsLong());
      progress = null;
    }
  }

  synchronized boolean hasAnythingToArchive() {
    return hasHadCollections;
  }

  /** The position of the last drop of a collection, if the archive may lack it, or else 0. */
  synchronized long lastUnarchivedDrop() {
    return progress == null || progress.position() < lastDrop ? lastDrop : 0;
  }

  long maxBytes() {
    return maxBytes;
  }

  synchronized boolean fillsAFile() {
    return bytes > ArchiveFiles.MAX_BYTES;
  }

  /** The oldest entries that fit in a file, if the generation lacks any change. */
  synchronized Optional<Shipment> next(Generation generation) {
    return progressOf(generation)
        .filter(_ -> !changes.isEmpty())
        .map(after -> shipment(after, entries));
  }

  /** As {@link #next}, for a generation that has ended. Its log must be a part of this one. */
  synchronized Optional<Shipment> rest(ArchiveProgress ended) {
    return Stream.of(beforeStart, List.copyOf(entries))
        .map(
            run ->
                run.stream()
                    .dropWhile(each -> each.end().position() != ended.position() + 1)
                    .takeWhile(Held::isDated)
                    .toList())
        .filter(run -> !run.isEmpty())
        .findFirst()
        .map(run -> shipment(ended, run));
  }

  private Shipment shipment(ArchiveProgress after, Iterable<Held> following) {
    var taken = new ArrayList<LogPart.Entry>();
    Point end = start;
    long size = 0;
    for (Held held : following) {
      size += held.bytes();
      if (size > ArchiveFiles.MAX_BYTES && !taken.isEmpty()) {
        break;
      }
      taken.add(held.entry());
      end = held.end();
    }
    return new Shipment(after, taken, end);
  }

  synchronized void shipped(Shipment shipment, LogPart part) {
    progressOf(shipment.after().generation())
        .ifPresent(now -> adopt(now.with(part, shipment.end().term())));
  }

  synchronized void snapshotted(Generation generation, ArchiveProgress.LastSnapshot snapshot) {
    progressOf(generation).ifPresent(now -> progress = now.with(snapshot));
  }

  /** The position up to which the generation has every change, or 0. */
  synchronized long archivedThrough(Generation generation) {
    return progressOf(generation).isEmpty() ? 0 : archivedThrough();
  }

  /** The same in whichever generation. A cluster that has never had a collection lacks nothing. */
  synchronized long archivedThrough() {
    if (progress == null && hasHadCollections) {
      return 0;
    }
    return changes.isEmpty() ? position() : changes.getFirst().end().position() - 1;
  }

  /** Of the committed catalog. */
  synchronized long position() {
    return start.position() + entries.size();
  }

  /** The age of the oldest change that the archive lacks. It is 0 only if there is none. */
  public synchronized long lagMs() {
    long sinceMs = unarchivedSinceMs();
    return sinceMs == NEVER ? 0 : Math.max(1, unixTimeMs.getAsLong() - sinceMs);
  }

  private long unarchivedSinceMs() {
    return Math.min(
        droppedSinceMs, changes.isEmpty() ? NEVER : changes.getFirst().entry().timeMs());
  }
}
