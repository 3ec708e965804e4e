package dev.tidemark.coordinator;

import dev.tidemark.coordinator.archive.UnarchivedLog;
import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.log.ReplicatedState;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.SplitImage;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.InPlaceRestore;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.catalog.upgrade.Upgrader;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.WriteLog;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Health;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** This member's copy of the committed catalog. */
final class CatalogReplica implements ReplicatedState {
  @SuppressWarnings("ArrayRecordComponent") // Its bytes are compared by hand.
  private record Encoded(LogEntry entry, byte[] bytes) {}

  private final Consumer<Cells> announce;

  /** The entries that this member has appended and not yet applied, which need no decoding. */
  private final Queue<Encoded> own = new ConcurrentLinkedQueue<>();

  private final StagedLines stagedLines = new StagedLines();
  private Catalog catalog = new Catalog();
  private volatile int committedLevel = FeatureLevels.FIRST;

  private volatile boolean hasOldTails;

  /** Whether the upgrader has found nothing to convert since the catalog was read or replaced. */
  private volatile boolean isConverted;

  private long seenEpoch = -1;
  private long epochSeenAtNanos;
  private final AtomicLong restores = new AtomicLong();
  private Optional<Cells> announced = Optional.empty();
  private IntConsumer levelWatcher = _ -> {};
  private UnarchivedLog unarchived = new UnarchivedLog(0, () -> 0);

  /** {@code announce} is told of each change of the cells, before the entry counts as applied. */
  CatalogReplica(Consumer<Cells> announce) {
    this.announce = announce;
  }

  /** From now on, {@code watcher} hears the feature level before an entry counts as applied. */
  synchronized void watchLevel(IntConsumer watcher) {
    levelWatcher = watcher;
  }

  /** From now on, {@code log} hears of all that changes the catalog. */
  synchronized void archiveThrough(UnarchivedLog log) {
    unarchived = log;
  }

  /** Encodes an entry that this member is about to append. */
  byte[] encode(LogEntry entry) {
    boolean hasCollection =
        entry instanceof LogEntry.Planned(RecordBatch batch, _)
            && batch.records().stream()
                .anyMatch(CatalogRecord.CollectionRestored.class::isInstance);
    byte[] bytes =
        Format.atLevel(
            committedLevel, hasCollection ? Format.encodeSharing(entry) : Format.encode(entry));
    own.add(new Encoded(entry, bytes));
    return bytes;
  }

  /** What a leader must log before it plans, if the catalog has anything of an earlier release. */
  Optional<byte[]> conversion(long nowMs) {
    if (isConverted && !hasOldTails) {
      return Optional.empty();
    }
    synchronized (this) {
      Optional<RecordBatch> batch = Upgrader.conversion(catalog);
      batch = batch.or(() -> Upgrader.takingTails(catalog));
      isConverted = batch.isEmpty();
      return batch.map(it -> Format.encode(new LogEntry.Planned(it, nowMs)));
    }
  }

  /** The entry of a forced start. */
  synchronized byte[] forcing(long base) {
    return catalog.level() == FeatureLevels.FIRST
        ? catchingUp(catalog.position(), catalog.image(), base, Map.of())
        : Format.encode(new LogEntry.Forced(base));
  }

  /** The entry by which the catalog at {@code position} gives way to another, with a break. */
  static byte[] catchingUp(
      long position, CatalogImage other, long base, Map<String, Integer> lines) {
    return Format.encodeSharing(
        new LogEntry.CaughtUp(position, Upgrader.aboveFirstLevel(other), base, lines));
  }

  private LogEntry decode(byte[] bytes) {
    Encoded next = own.poll();
    if (next != null && Arrays.equals(next.bytes(), bytes)) {
      return next.entry();
    }
    own.clear();
    return Format.decode(bytes, LogEntry.class);
  }

  @Override
  public boolean apply(byte[] entry) {
    LogEntry decoded = decode(entry);
    synchronized (this) {
      long term = catalog.term();
      boolean accepted = apply(decoded, Format.of(entry));
      if (catalog.term() != term) {
        stagedLines.clear(); // Whoever staged them has lost the lead, and will begin again.
      }
      if (accepted && decoded instanceof LogEntry.Planned planned) {
        unarchived.applied(planned, entry, catalog);
      } else if (accepted && !(decoded instanceof LogEntry.LinesStaged)) {
        unarchived.restartAt(catalog);
      }
      announceLevel();
      announceCells();
      noteEpoch();
      return accepted;
    }
  }

  private boolean apply(LogEntry entry, int format) {
    return switch (entry) {
      case LogEntry.Planned(RecordBatch batch, _) -> Upgrader.apply(catalog, batch, format);
      case LogEntry.ReceiptsStaged staged -> {
        if (!catalog.hasHadCollections()) {
          catalog.receipts().stage(staged.receipts());
        }
        yield !catalog.hasHadCollections();
      }
      case LogEntry.LinesStaged lines -> stagedLines.stage(lines);
      case LogEntry.Restored(
              CatalogImage rest,
              long base,
              long attempt,
              int buckets,
              var lines) -> {
        CatalogImage live = catalog.image();
        Optional<CatalogImage> backup =
            stagedLines
                .complete(rest, lines)
                .flatMap(image -> live.receipts().staged().complete(image, attempt, buckets))
                .filter(whole -> Restore.obstacle(live, whole, base).isEmpty());
        if (backup.isPresent()) {
          catalog =
              rest.provenance().succeeds().isEmpty()
                  ? new Catalog(Restore.into(live, backup.get(), base))
                  : InPlaceRestore.into(live, backup.get(), base);
          isConverted = false;
          restores.incrementAndGet();
        }
        yield backup.isPresent();
      }
      case LogEntry.CaughtUp(long position, CatalogImage rest, long base, var lines) -> {
        Optional<CatalogImage> archived =
            stagedLines.complete(rest, lines).filter(_ -> position == catalog.position());
        if (archived.isPresent()) {
          catalog = Breaks.forced(archived.get(), base);
          isConverted = false;
          restores.incrementAndGet();
        }
        yield archived.isPresent();
      }
      case LogEntry.Forced(long base) -> {
        if (format < 4 ? catalog.term() < base : !hasForked(base)) {
          catalog = Upgrader.forced(catalog.image(), base, format);
          restores.incrementAndGet();
        }
        yield true;
      }
    };
  }

  /** A release that read on would skip the fields that it does not know, and its catalog differ. */
  private void announceLevel() {
    if (catalog.level() > FeatureLevels.SUPPORTED.highest()) {
      throw new IllegalStateException(
          "the cluster was finalized at feature level %d, and release %s supports %s. Start the later release"
              .formatted(catalog.level(), Health.RELEASE, FeatureLevels.SUPPORTED));
    }
    committedLevel = catalog.level();
    hasOldTails = Upgrader.hasOldTails(catalog);
    levelWatcher.accept(catalog.level());
  }

  synchronized int level() {
    return catalog.level();
  }

  /** As {@link Upgrader#hasOldTails}. It never waits. */
  boolean hasOldTails() {
    return hasOldTails;
  }

  synchronized List<String> nodeIds() {
    return catalog.nodes().stream().map(node -> node.info().id()).toList();
  }

  private void announceCells() {
    Optional<Cells> cells = catalog.directory().cells();
    if (!cells.equals(announced)) {
      announced = cells;
      cells.ifPresent(announce);
    }
  }

  synchronized Optional<Cells> cells() {
    return catalog.directory().cells();
  }

  synchronized long position() {
    return catalog.position();
  }

  /** Only a break makes this jump. */
  synchronized long uploadEpoch() {
    return catalog.uploadEpoch();
  }

  synchronized long epochAgeMs() {
    noteEpoch(); // A snapshot may have brought another.
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - epochSeenAtNanos);
  }

  private void noteEpoch() {
    if (seenEpoch != catalog.uploadEpoch()) {
      seenEpoch = catalog.uploadEpoch();
      epochSeenAtNanos = System.nanoTime();
    }
  }

  synchronized boolean hasForked(long order) {
    return catalog.provenance().hasForked(order);
  }

  /** Whether a restart or a break has moved its numbers to the time of day. */
  synchronized boolean hasJumped() {
    return catalog.provenance().lastRestart() > 0 || catalog.provenance().unbrokenSince() > 0;
  }

  synchronized boolean isBlank() {
    boolean awaitsStore = storeMark() == 0 && catalog.directory().cells().isEmpty();
    return !catalog.hasHadCollections() && (catalog.nodes().isEmpty() || awaitsStore);
  }

  synchronized boolean hasHadCollections() {
    return catalog.hasHadCollections();
  }

  synchronized CoordinatorLink.Stranger asStranger() {
    return new CoordinatorLink.Stranger(
        catalog.hasHadCollections(), catalog.provenance().succeeds());
  }

  synchronized long storeMark() {
    return catalog.provenance().store();
  }

  long restores() {
    return restores.get();
  }

  synchronized Call.Confirmed answer(Call.Confirm read) {
    return catalog.confirm(read);
  }

  synchronized long tailBytes() {
    return catalog.tailBytes();
  }

  synchronized long receipts() {
    return catalog.receipts().size();
  }

  synchronized CatalogImage image() {
    return catalog.image();
  }

  /** Snapshots keep digests of this, so what goes into it is part of the log's format. */
  @Override
  public synchronized long summary() {
    return catalog.level() == FeatureLevels.FIRST
        ? Upgrader.summaryAtFirstLevel(catalog)
        : CatalogDigest.of(catalog.image());
  }

  @Override
  public synchronized Supplier<Captured> capture() {
    CatalogImage image = image();
    Map<String, WriteLog> staged = stagedLines.capture();
    return () -> {
      SplitImage split = SplitImage.of(image);
      var logs = new HashMap<>(split.logs());
      logs.putAll(staged);
      return new Captured(logs, out -> Format.pack(split.rest(), out));
    };
  }

  @Override
  public void restore(Map<String, WriteLog> logs, InputStream rest) throws IOException {
    var restored =
        new Catalog(new SplitImage(Format.unpack(rest, CatalogImage.class), logs).whole());
    synchronized (this) {
      stagedLines.restore(logs);
      catalog = restored;
      isConverted = false;
      unarchived.restartAt(catalog);
      announceLevel();
      announceCells();
    }
  }
}
