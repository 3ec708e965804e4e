package dev.tidemark.coordinator.archive;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.output.KeptStates;
import dev.tidemark.store.ArchiveStore;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the archive while this member leads. One thread calls {@link #ship}, and another {@link
 * #maintain}, so that no snapshot holds up the log.
 *
 * <ul>
 *   <li>Only committed entries are written, so a deposed leader can add nothing but what its
 *       successor has too.
 *   <li>A leader goes on with a generation only if this process has heard how far that has come,
 *       and its cluster has claimed no later one. A group that starts on old disks has heard
 *       nothing, and so cannot write another log into it.
 *   <li>Otherwise it claims a number above all in the store, confirms that it still leads, and only
 *       then takes a snapshot. So a higher generation never begins with an older state.
 *   <li>A cluster that has never had a collection writes nothing, so coordinators that have lost
 *       their disks hide no archive behind an empty one.
 *   <li>A generation that has lost a file is given up, and counts as lag until the next has begun.
 * </ul>
 */
public final class Archiver implements KeptStates {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);
  private static final long SHIP_EVERY_MS = 1_000;

  /** Snapshots thus add at most a quarter to the bytes that are written. See {@link #weightOf}. */
  private static final int LOG_PER_SNAPSHOT = 4;

  private static final long MIN_LOG_WEIGHT = 128 * ArchiveProgress.MIN_PART_WEIGHT;
  private static final long MIN_SNAPSHOT_GAP_MS = 10_000;
  private static final long MAX_SNAPSHOT_GAP_MS = Duration.ofHours(1).toMillis();
  private static final byte[] CLAIM =
      "A Tidemark coordinator has claimed this generation.\n".getBytes(StandardCharsets.UTF_8);

  /** The coordinator that it works for. */
  public interface Host {
    long cluster();

    /** The Raft term in which this member leads and may act for its cluster, or 0. */
    long leadingTerm();

    /** Whether it may act for its cluster, leading or not. An evicted or replaced one may not. */
    boolean mayAct();

    /** Whether a restore has evicted it, and is still waiting to read the archive. */
    default boolean isWindingUp() {
      return false;
    }

    /** Answers {@code Call.OldestUpload}. It throws unless this member led after the call began. */
    long confirmLead();

    CatalogImage committed();

    /** The archive has more of the log than the group restarted with, and no break says so. */
    void foundOldDisks();
  }

  /** The generation that this member has found to be the one to write in a Raft term. */
  private record Tenure(long term, Generation generation) {}

  /**
   * What {@link Retention} found for a generation.
   *
   * @param isFinal whether there is nothing more to prune until the next snapshot
   */
  private record Pruned(Generation generation, Retention.Kept kept, long atMs, boolean isFinal) {}

  private final Host host;
  private final ArchiveStore store;

  /** The same, for the writes that a drop waits for. */
  private final ReservedRoom reserve;

  private final UnarchivedLog log;
  private final long historyMs;
  private final LongSupplier unixTimeMs;
  private final Retention retention;
  private volatile @Nullable Tenure tenure;
  private volatile @Nullable Pruned pruned;
  private long shippedAtMs;

  // Confined to the thread that maintains.
  private final ArchiveAudit audit;
  private @Nullable ArchivedSnapshot newestSnapshot;

  /** {@code history} is how long every state is kept. With zero, only the latest is. */
  public Archiver(
      Host host, ArchiveStore store, UnarchivedLog log, Duration history, LongSupplier unixTimeMs) {
    this.host = host;
    this.store = store;
    this.reserve = new ReservedRoom(store, log, unixTimeMs);
    this.log = log;
    this.historyMs = history.toMillis();
    this.unixTimeMs = unixTimeMs;
    retention = new Retention(store, historyMs);
    audit = new ArchiveAudit(store);
  }

  /** How far the archive has come, if this member is writing it. */
  Optional<ArchiveProgress> ownProgress() {
    Tenure own = tenure;
    return own != null && own.term() == host.leadingTerm()
        ? log.progressOf(own.generation())
        : Optional.empty();
  }

  void ship() throws IOException {
    ship(false);
  }

  /** Writes the next part of the log, if a reply waits for it or it is due. */
  void ship(boolean isAwaited) throws IOException {
    Optional<ArchiveProgress> evicted = log.progress().filter(_ -> host.isWindingUp());
    if (evicted.isPresent()) {
      shipRest(evicted.get().generation()); // The restore then has all that was acknowledged.
    }
    Optional<UnarchivedLog.Shipment> due =
        ownProgress()
            .filter(_ -> isAwaited || hasPassed(SHIP_EVERY_MS, shippedAtMs) || log.fillsAFile())
            .flatMap(progress -> log.next(progress.generation()));
    if (due.isPresent()) {
      shippedAtMs = unixTimeMs.getAsLong();
      write(due.get());
    }
  }

  /**
   * The generation that this member should complete if it stops now. It need not lead: of members
   * that are stopped in turn, the one that has the last changes may have lost its majority by then.
   */
  Optional<Generation> generationAtStop() {
    return host.mayAct() ? log.progress().map(ArchiveProgress::generation) : Optional.empty();
  }

  /** Writes all that a generation lacks. Its entries are committed, so any member may. */
  void shipRest(Generation generation) throws IOException {
    long last = log.position(); // A successor's entries go on arriving.
    for (var next = log.next(generation);
        next.isPresent() && next.get().after().position() < last;
        next = log.next(generation)) {
      write(next.get());
    }
  }

  private void write(UnarchivedLog.Shipment next) throws IOException {
    try {
      log.shipped(
          next, LogPart.write(reserve, next.after(), next.entries(), next.end().uploadEpoch()));
    } catch (DamagedArchiveException e) {
      log.abandon(next.after().generation());
      throw e;
    }
  }

  /** Takes the archive over, and does as much of its upkeep as is due. */
  void maintain() throws IOException {
    long term = host.leadingTerm();
    if (term == 0 || !log.hasAnythingToArchive()) {
      return;
    }
    if (ownProgress().isEmpty()) {
      takeOver(term);
    }
    Optional<ArchiveProgress> progress = ownProgress();
    if (progress.isEmpty()) {
      return;
    }
    try {
      maintain(progress.get());
    } catch (DamagedArchiveException e) {
      LOG.warn("The archive begins a new generation, since {}", e.getMessage());
      log.abandon(progress.get().generation());
      throw e;
    }
  }

  /** Pruning may be what makes room in a full store, where a snapshot fails again and again. */
  private void maintain(ArchiveProgress progress) throws IOException {
    if (isPruningDue(progress.generation())) {
      prune(progress);
    }
    if (newestSnapshot != null) {
      audit.runIfDue(newestSnapshot, progress, unixTimeMs.getAsLong());
    }
    if (isSnapshotDue(progress)) {
      addSnapshot(progress);
      prune(progress);
    }
    reserve.resizeIfDue(progress, host::committed);
  }

  private void takeOver(long term) throws IOException {
    var _ = host.confirmLead(); // Any skip or break that it owes is then in the log.
    ArchiveIndex all = ArchiveIndex.read(store);
    ArchiveIndex own = all.only(generation -> generation.cluster() == host.cluster());
    Optional<Generation> heard = log.progress().map(ArchiveProgress::generation);
    if (heard.isPresent() && own.endsWith(heard.get())) {
      newestSnapshot = own.snapshots().getLast();
      tenure = new Tenure(term, heard.get());
      return;
    }
    heard.ifPresent(log::abandon);
    var generation = new Generation(all.highestNumber() + 1, host.cluster(), historyAfter(own));
    if (historyMs > 0 && !own.only(generation::sharesHistoryWith).snapshots().isEmpty()) {
      Generation last = own.snapshots().getLast().generation();
      // A later claim's snapshot may yet arrive, and would hide the entries that were added here.
      if (own.endsWith(last)) {
        finish(own.only(last::equals));
      }
    }
    var _ = reserve.put(generation.claimKey(), CLAIM, null);
    long oldestUpload = host.confirmLead();
    CatalogImage image = host.committed();
    if (host.leadingTerm() != term) {
      return;
    }
    tenure = new Tenure(term, generation);
    long nowMs = unixTimeMs.getAsLong();
    ArchivedSnapshot.Written first =
        ArchivedSnapshot.write(reserve, generation, image, oldestUpload, nowMs);
    log.adopt(
        new ArchiveProgress(
            generation,
            image.position(),
            image.term(),
            first.key(),
            0,
            new ArchiveProgress.LastSnapshot(nowMs, 0, weightOf(first))));
    LOG.info("The archive goes on in generation {}", generation.name());
  }

  /**
   * Adds to the last generation the entries that it lacks, as far as this member has them. Those of
   * the last second before a full stop would otherwise be in no state before the next snapshot
   * ({@code ArchiveTest}). A reader refuses any gap that is left, so a failure holds nothing up.
   */
  private void finish(ArchiveIndex ended) {
    try {
      ArchiveProgress at = ended.endOfLog(store);
      long last = log.position(); // Entries that go on arriving must not hold up the snapshot.
      for (var rest = log.rest(at); rest.isPresent() && at.position() < last; rest = log.rest(at)) {
        UnarchivedLog.Point end = rest.get().end();
        at = at.with(LogPart.write(store, at, rest.get().entries(), end.uploadEpoch()), end.term());
      }
    } catch (IOException e) {
      LOG.info("The archive's last generation may lack its end, since {}", e.getMessage());
    }
  }

  /** The cluster's last history if this log has all of that, and otherwise a new one. */
  private long historyAfter(ArchiveIndex own) throws IOException {
    if (own.snapshots().isEmpty()) {
      return unixTimeMs.getAsLong();
    }
    ArchivedSnapshot last = own.snapshots().getLast();
    long lastHistory = last.generation().historyMs();
    try {
      ArchivedSnapshot.Head head = last.head(store);
      long archived = own.end(store).position();
      var _ = host.confirmLead(); // A node may have shown a loss meanwhile, and caused a break.
      CatalogImage catalog = host.committed();
      Provenance now = catalog.provenance();
      if (head.showsLossOf(catalog, archived)) {
        host.foundOldDisks();
      } else if (head.unbrokenSince() == now.unbrokenSince()
          && now.knowsRestartsSince(head.floor())) {
        return lastHistory;
      }
    } catch (DamagedArchiveException e) {
      LOG.warn("The archive begins a new history, since {}", e.getMessage());
    }
    return Math.max(unixTimeMs.getAsLong(), lastHistory + 1);
  }

  /**
   * A history is pruned from snapshot to snapshot. So it gets one some time after any change, or a
   * cluster that went idle would keep a dropped collection's files for ever.
   */
  private boolean isSnapshotDue(ArchiveProgress progress) {
    ArchiveProgress.LastSnapshot last = progress.snapshot();
    long weight = progress.weightSinceSnapshot();
    return weight >= Math.max(MIN_LOG_WEIGHT, LOG_PER_SNAPSHOT * last.bytes())
        ? hasPassed(MIN_SNAPSHOT_GAP_MS, last.timeMs())
        : weight > 0 && historyMs > 0 && hasPassed(historyStepMs(), last.timeMs());
  }

  private long historyStepMs() {
    return Math.clamp(historyMs / 4, MIN_SNAPSHOT_GAP_MS, MAX_SNAPSHOT_GAP_MS);
  }

  private void addSnapshot(ArchiveProgress progress) throws IOException {
    long oldestUpload = host.confirmLead();
    CatalogImage image = host.committed();
    long nowMs = unixTimeMs.getAsLong();
    Generation generation = progress.generation();
    if (log.progressOf(generation).isEmpty()) {
      return; // The image may be from after a break.
    }
    long bytes = weightOf(ArchivedSnapshot.write(store, generation, image, oldestUpload, nowMs));
    log.snapshotted(
        generation, new ArchiveProgress.LastSnapshot(nowMs, progress.logWeight(), bytes));
  }

  /**
   * A history keeps every snapshot, so their pages count and they come seldom. Otherwise they come
   * as often as without tails, so that the next generation finds most of its pages in the store.
   */
  private long weightOf(ArchivedSnapshot.Written snapshot) {
    return snapshot.bytes() + (historyMs > 0 ? snapshot.pageBytes() : 0);
  }

  private boolean isPruningDue(Generation generation) {
    Pruned last = pruned;
    long listingMs = ObjectStore.LISTING_PERIOD.toMillis();
    return last == null
        || !last.generation().equals(generation)
        || (!last.isFinal()
            && hasPassed(
                historyMs > 0 ? Math.min(historyStepMs(), listingMs) : listingMs, last.atMs()));
  }

  private void prune(ArchiveProgress progress) throws IOException {
    long nowMs = unixTimeMs.getAsLong();
    Retention.Plan plan = retention.plan(progress, nowMs);
    newestSnapshot = plan.index().snapshots().getLast();
    pruned = new Pruned(progress.generation(), plan.kept(), nowMs, false);
    if (!plan.cuts().isEmpty()) {
      var _ = host.confirmLead(); // A successor may build on a snapshot that this plan cuts.
    }
    retention.carryOut(plan);
    pruned = new Pruned(progress.generation(), plan.kept(), nowMs, !plan.kept().expires());
  }

  /** A clock that is set back makes things due early, and not late. */
  private boolean hasPassed(long periodMs, long sinceMs) {
    return Math.abs(unixTimeMs.getAsLong() - sinceMs) >= periodMs;
  }

  @Override
  public long releasedThrough() {
    Tenure own = tenure;
    Pruned last = pruned;
    return own != null
            && last != null
            && own.term() == host.leadingTerm()
            && last.generation().equals(own.generation())
        ? log.archivedThrough(own.generation())
        : 0;
  }

  @Override
  public boolean needs(String file) {
    Pruned last = pruned;
    return last == null
        || log.progressOf(last.generation())
            .map(progress -> last.kept().needs(file, progress.position()))
            .orElse(true);
  }
}
