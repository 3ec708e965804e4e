package dev.tidemark.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tidemark.coordinator.archive.ArchiveService;
import dev.tidemark.coordinator.archive.Archiver;
import dev.tidemark.coordinator.archive.FormerTenant;
import dev.tidemark.coordinator.archive.StartCheck;
import dev.tidemark.coordinator.archive.UnarchivedLog;
import dev.tidemark.coordinator.backup.RemoteCatalog;
import dev.tidemark.coordinator.cells.CellFence;
import dev.tidemark.coordinator.cells.CellFlags;
import dev.tidemark.coordinator.cells.CellHeartbeat;
import dev.tidemark.coordinator.cells.Eviction;
import dev.tidemark.coordinator.cells.SleepDetector;
import dev.tidemark.coordinator.cells.StoreLease;
import dev.tidemark.coordinator.disk.DataDirectory;
import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.disk.MarkFile;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.MemberStatus;
import dev.tidemark.coordinator.group.Network;
import dev.tidemark.coordinator.group.Roster;
import dev.tidemark.coordinator.group.SeatNotes;
import dev.tidemark.coordinator.group.SkipOrders;
import dev.tidemark.coordinator.group.Witness;
import dev.tidemark.coordinator.log.ReplicatedLog;
import dev.tidemark.coordinator.log.files.Opening;
import dev.tidemark.coordinator.trace.Tracer;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.output.KeptStates;
import dev.tidemark.core.planner.feed.Floors;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.LeaseNote;
import dev.tidemark.store.Tenancy;
import dev.tidemark.wire.AdminServer;
import dev.tidemark.wire.ArchiveEnd;
import dev.tidemark.wire.Closer;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.PeerServer;
import dev.tidemark.wire.Periodic;
import dev.tidemark.wire.Reach;
import dev.tidemark.wire.TraceNotes;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running coordinator: it wires the log, the planner and the network together. */
public final class CoordinatorProcess implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorProcess.class);
  private static final int MAX_NETWORK_THREADS = 4;

  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final Inbox inbox = new Inbox();
  private final Reach reach = new Reach();

  private final PeerServer peers = new PeerServer(new Peers());
  private final Eviction eviction;
  private final CellFence fence;
  private final Acknowledgements acknowledgements;
  private final CatalogReplica replica = new CatalogReplica(this::announce);
  private final CoordinatorMetrics metrics = new CoordinatorMetrics();
  private final CellFlags flags;
  private final boolean isLaterCell;

  /** The highest base of the clashes that this cell has been part of. */
  private final AtomicLong clashBase = new AtomicLong();

  private final OldDiskCheck oldDisk = new OldDiskCheck(replica::restores);
  private final FirstLevel firstLevel =
      new FirstLevel(
          replica,
          peers::levelOfStrangers,
          this::levelInStore,
          level -> {
            var _ = inbox.call(new Call.Upgrade(level));
          });
  private volatile boolean failed;
  private volatile boolean stopping;
  private final DataDirectory directory;
  private final Tracer tracer;
  private final Wire wire;
  private final Roster roster;
  private final MarkFile mark;

  private final CompletableFuture<Witness> notes = new CompletableFuture<>();
  private final HealthReports health;
  private final ReplicatedLog log;
  private final PlannerJitWarmup jitWarmup;
  private final ArchiveService archive;
  private final ArchiveCatchUp catchUp;
  private final AwaitedRestore awaitedRestore;
  private final OldTails oldTails;
  private final CallRouter router;
  private final LeaderFloors floors = new LeaderFloors();

  private final Closer parts = new Closer();

  /** Returns once it is listening, which is before it has passed the gate. */
  public static CoordinatorProcess start(CoordinatorConfig config) throws IOException {
    return new CoordinatorProcess(config);
  }

  private CoordinatorProcess(CoordinatorConfig config) throws IOException {
    // It may take as much heap as the tails, which last about as long without the store.
    var unarchived = new UnarchivedLog(config.planner().copiedBytes(), System::currentTimeMillis);
    var lease =
        new StoreLease(
            peers::exchangeNotes,
            new LeaseNote(config.id(), config.storeLease()),
            SleepDetector.CLOCKS,
            unarchived::lagMs);
    eviction = new Eviction(this::exchangeNotes, lease, this::hasStore, SleepDetector.CLOCKS);
    fence = new CellFence(this::leadingTerm, SleepDetector.CLOCKS, eviction);
    flags = new CellFlags(config.joining());
    isLaterCell = config.joining() != null;
    // Until its catalog says so too, a later cell must not pass for a cluster on its own.
    Optional.ofNullable(config.joining())
        .ifPresent(to -> fence.learn(new Cells(new CellId(to.cell(), 0, 0), 0, List.of())));
    synchronized (parts) {
      try {
        tracer = parts.own(new Tracer(config.id()));
        List<String> ids = config.members().stream().map(Member::id).toList();
        directory = parts.own(new DataDirectory(config.directory(), config.id(), ids));
        roster = new Roster(directory.roster(), config.id(), config.members());
        mark = new MarkFile(directory.mark(), replica::storeMark);
        boolean acceptsLoss = roster.isAlone() && Files.exists(directory.acceptLoss());
        if (roster.isAlone() && roster.hasRestarted()) {
          var _ = roster.orderSkip(); // It leads without a vote, so the gate would be too late.
        }
        int threads =
            Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MAX_NETWORK_THREADS);
        wire = parts.own(new Wire(config.id(), threads, config.wire()));
        wire.advertise(roster.self().address());
        replica.watchLevel(((IntConsumer) lease::learnLevel).andThen(wire::learnLevel));
        replica.archiveThrough(unarchived);
        health = new HealthReports(wire, peers, roster::others);
        log =
            parts.own(
                new ReplicatedLog(
                    directory,
                    roster,
                    Network.over(wire),
                    Network.apart(wire),
                    wire.linkLoop(),
                    eviction,
                    wire.faults(),
                    config.snapshotEvery(),
                    replica,
                    new LogNews()));
        notes.complete(
            roster.isAlone()
                ? this::lookWithoutListing
                : new SeatNotes(peers::exchangeNotes, config.members(), roster::isBlank));
        wire.health().requireRelease(this::releaseConflict).warn(log::warning);
        archive =
            parts.own(new ArchiveService(new ArchiveHost(), reach, unarchived, config.history()));
        acknowledgements =
            new Acknowledgements(
                eviction::whyNoLease,
                roster.isAlone() || config.awaitsStore() ? new AwaitedArchive() : null);
        catchUp =
            new ArchiveCatchUp(
                this::checkStart,
                log,
                replica,
                directory.acceptLoss(),
                acceptsLoss,
                this::goOnAsOld);
        awaitedRestore = new AwaitedRestore(replica, peers, archive.formerTenant());
        wire.health().warn(catchUp::warning);
        oldTails =
            new OldTails(
                () -> log.isPastItsStart() && replica.hasOldTails(),
                peers::releases,
                this::expectedProcesses,
                wire::nowMs);
        var _ =
            Periodic.schedule(
                wire.eventLoop(), this::stopBesideOldTails, 0, Timing.TICK_MS, MILLISECONDS);
        router =
            new CallRouter(
                inbox,
                fence,
                replica,
                floors,
                log,
                roster,
                wire,
                peers,
                tracer,
                health,
                archive,
                awaitedRestore);
        archive.start(wire, () -> Member.addresses(roster.others()));
        PlannerLoop planner =
            parts.own(
                new PlannerLoop(
                    inbox, config.planner(), new Surroundings(config.joining()), this::fail));
        jitWarmup =
            parts.own(
                new PlannerJitWarmup(
                    replica,
                    config.planner(),
                    () -> !stopping && log.isReady() && !log.isReplaying(),
                    () -> leadingTerm() > 0));
        metrics.watch(log, inbox, planner, replica);
        CellHeartbeat heartbeat =
            parts.own(
                new CellHeartbeat(
                    config.joining(),
                    fence,
                    eviction,
                    wire,
                    roster,
                    peers,
                    inbox::call,
                    firstLevel::heardFirstCell));
        wire.health().require(fence::whyObsolete).warn(heartbeat::warning).warn(eviction::obstacle);
        wire.health().warn(() -> eviction.leaseWarning().filter(_ -> leadingTerm() > 0));
        listen(config, heartbeat);
      } catch (IOException | RuntimeException e) {
        close();
        throw e;
      }
    }
  }

  private void listen(CoordinatorConfig config, CellHeartbeat heartbeat) throws IOException {
    roster.watch(this::announce);
    Handlers ofCells = heartbeat.addTo(flags.addTo(reach.addTo(peers.handlers())));
    archive.addTo(ofCells);
    String address =
        wire.listen(
            Objects.requireNonNullElse(config.listen(), roster.self().address()),
            new BackupService(
                    inbox,
                    replica,
                    log::append,
                    heartbeat::askFirstCell,
                    new RestoreSteps(inbox, replica, fence, heartbeat, acknowledgements),
                    roster::coordinators,
                    parts.own(new Spool(config.directory())))
                .addTo(ofCells)
                .serveAnyCluster(
                    RemoteCatalog.FIND_NOTES, (_, group) -> peers.mostFindNotesOf(group))
                .serveAnyCluster(ArchiveEnd.ASK, (_, _) -> ArchiveEnd.heardBy(peers.links()))
                .serveAnyCluster(
                    CoordinatorLink.ASK_STRANGER,
                    (_, _) -> CompletableFuture.supplyAsync(this::answerStranger))
                .receive(TraceNotes.TOPIC, (from, notes) -> tracer.heard(from.peer(), notes))
                .serveAnyCluster(Network.METHOD, log::serve));
    wire.health().watchReadiness(this::isReady);
    if (config.admin() != null) {
      parts.own(new AdminServer(wire, config.admin(), this::isReady, metrics.registry()));
    }
    LOG.info("Coordinator {} is listening on {}", config.id(), address);
  }

  /** A lone coordinator has no replaced members to look for. */
  private CompletableFuture<List<String>> lookWithoutListing(long group, List<String> added) {
    return peers.exchangeNotes(group, added.isEmpty() ? List.of(Tenancy.FIND_ONLY) : added);
  }

  private StartCheck.Finding checkStart(Supplier<CatalogImage> confirmed) throws IOException {
    if (isUnknownInStore().join()) {
      return new StartCheck.NoLoss();
    }
    if (roster.isAlone()) { // A group has looked for its eviction at the gate.
      var _ = Failures.await(eviction.exchange(roster.group(), List.of()));
    }
    return archive.checkStart(hasStore(), confirmed);
  }

  private CompletableFuture<List<String>> exchangeNotes(long group, List<String> added) {
    CompletableFuture<Boolean> hasNone =
        added.isEmpty() && !roster.isAlone()
            ? isUnknownInStore()
            : CompletableFuture.completedFuture(false);
    return hasNone.thenCompose(
        none ->
            none
                ? CompletableFuture.completedFuture(List.of())
                : notes.thenCompose(witness -> witness.exchange(group, added)));
  }

  /**
   * Emptied coordinators that restart before their restore have no node or worker of their own to
   * look for notes and an archive. Those of the lost cluster can tell that the store has no trace
   * of this group, and so neither of them ({@code LostDisksTest}).
   */
  private CompletableFuture<Boolean> isUnknownInStore() {
    return !hasStore() && !peers.hasKeeperOfNotes() && peers.hasStrangers()
        ? peers.mostFindNotesOf(roster.group()).thenApply(found -> !found)
        : CompletableFuture.completedFuture(false);
  }

  private long leadingTerm() {
    return log.leadingTerm();
  }

  private CoordinatorLink.Stranger answerStranger() {
    if (leadingTerm() > 0) {
      firstLevel.heardStranger();
    }
    return replica.asStranger();
  }

  /** Says whether the planner may hear from a node or a worker yet. */
  private boolean chooseFirstLevel() {
    return !firstLevel.isOpen() || leadingTerm() == 0 || firstLevel.beforeOwnProcess(isLaterCell);
  }

  /** Without an archive, a process of the release before is a sign of the level itself. */
  private FirstLevel.Look levelInStore() {
    OptionalInt common = peers.highestCommonLevel();
    FormerTenant former = archive.formerTenant();
    return peers.hasEarlyReader()
        ? new FirstLevel.Look(
            former.level().thenApply(stored -> stored.isPresent() ? stored : common),
            former.sighting())
        : FirstLevel.Look.ended(common);
  }

  private List<String> expectedProcesses() {
    return Stream.concat(roster.others().stream().map(Member::id), replica.nodeIds().stream())
        .toList();
  }

  private void stopBesideOldTails() {
    if (!failed && !stopping) { // Or the log may be closed.
      oldTails.conflict().ifPresent(why -> fail(new IOException(why)));
    }
  }

  private boolean hasStore() {
    return mark.isMarked();
  }

  private void announce(Cells cells) {
    flags.mismatch(cells.self()).ifPresent(why -> fail(new IOException(why)));
    cells.clashes().stream()
        .filter(clash -> clash.involves(cells.self().name()))
        .forEach(clash -> clashBase.accumulateAndGet(clash.base(), Math::max));
    fence.learn(cells);
    peers.announce(cells);
  }

  /** It is the odd one out if it is not ready, and no member that it can talk to answers. */
  private Optional<String> releaseConflict() {
    return roster.others().stream()
        .flatMap(member -> wire.releaseConflict(member.address()).stream())
        .findFirst()
        .filter(
            _ ->
                !log.isReady()
                    && roster.others().stream()
                        .noneMatch(member -> log.poller().isUp(member.id())));
  }

  /** Whoever starts nodes only once the coordinators are ready must not wait for ever. */
  private boolean isReady() {
    if (failed || stopping) {
      return false;
    }
    return (log.isReady() && jitWarmup.isPrepared())
        || (log.poller().awaitsWitness() && !peers.hasKeeperOfNotes() && !roster.isBlank());
  }

  private void announce(List<Member> members) {
    if (roster.group() != Roster.NO_GROUP) {
      wire.joinCluster(roster.group());
    }
    peers.announce(Member.addresses(members));
  }

  /** Completes once it is closed, or fails if it had to stop itself, as on a full disk. */
  public CompletableFuture<Void> stopped() {
    return stopped;
  }

  public MemberStatus status() {
    return log.status();
  }

  /** It had found no loss in the archive, or its store was not the right one then. */
  private void foundOldDisks(String evidence) {
    if (roster.isAlone()) {
      stopAsOld(evidence);
    } else {
      goOnAsOld(evidence);
    }
  }

  /** The evidence may be gone by the next start, so the directory is marked. */
  private synchronized void stopAsOld(String evidence) {
    try {
      fail(Opening.markOld(directory, evidence));
    } catch (IOException e) {
      fail(e);
    }
  }

  /**
   * A group has heard every member, and so has no right directory to wait for. The break frees
   * nodes and workers from the versions, epochs and stamps that only the lost changes had.
   */
  private void goOnAsOld(String evidence) {
    oldDisk.end();
    LOG.error(
        "A majority has started on older copies of its disks, since {}. The later changes are lost,"
            + " so replay them from their source",
        evidence);
    try {
      var _ = roster.forceNow();
    } catch (IOException e) {
      fail(e);
    }
  }

  private void fail(Throwable cause) {
    failed = true;
    LOG.error("The coordinator is stopping: {}", cause.getMessage(), cause);
    // The caller is one of the threads that closing waits for.
    Thread.ofPlatform()
        .daemon()
        .name("coordinator-stop")
        .start(
            () -> {
              parts.close();
              stopped.completeExceptionally(cause);
            });
  }

  /** Closes it, once another member has taken over any lead that it has. */
  public void stop() {
    stopping = true;
    archive.shipRestAfter(() -> log.handOver(ReplicatedLog.HAND_OVER_MS).join());
    close();
  }

  @Override
  public void close() {
    parts.close();
    stopped.complete(null);
  }

  private final class ArchiveHost implements Archiver.Host {
    @Override
    public long cluster() {
      return roster.group();
    }

    /**
     * An old copy of a lone coordinator, which is about to be refused, must not pass for the
     * latest.
     */
    @Override
    public long leadingTerm() {
      return isHeldBack() ? 0 : log.leadingTerm();
    }

    @Override
    public boolean mayAct() {
      return !isHeldBack() && fence.whyObsolete().isEmpty();
    }

    @Override
    public boolean isWindingUp() {
      return !failed && eviction.isWindingUp();
    }

    private boolean isHeldBack() {
      return failed || eviction.obstacle().isPresent();
    }

    @Override
    public long confirmLead() {
      return Failures.await(inbox.call(new Call.OldestUpload()));
    }

    @Override
    public CatalogImage committed() {
      return replica.image();
    }

    @Override
    public void foundOldDisks() {
      CoordinatorProcess.this.foundOldDisks("the archive has changes that it lacks");
    }
  }

  private final class AwaitedArchive implements Acknowledgements.Archive {
    @Override
    public boolean hasStore() {
      return CoordinatorProcess.this.hasStore();
    }

    @Override
    public CompletableFuture<?> awaitCommitted() {
      return archive.awaitCommitted();
    }
  }

  private final class LogNews implements ReplicatedLog.Listener {
    @Override
    public void leadershipChanged() {
      inbox.wake();
    }

    @Override
    public void failed(IOException cause) {
      fail(cause);
    }

    @Override
    public Reach.Count reach() {
      return reach.count();
    }
  }

  private final class Peers implements PeerServer.Events {
    @Override
    public void connected(String peer) {
      inbox.connected(peer);
    }

    @Override
    public void disconnected(String peer) {
      inbox.disconnected(peer);
    }

    @Override
    public void received(String peer, FromPeer message) {
      Optional<String> loss = oldDisk.lossShownBy(peer, message);
      if (loss.isPresent()) {
        foundOldDisks(loss.get());
      } else if (!failed) {
        if (message instanceof FromPeer.TailReport report) {
          tracer.heard(peer, report);
        }
        if (chooseFirstLevel()) { // Otherwise the peer says it again.
          inbox.received(peer, message);
        }
      }
    }

    @Override
    public <R> CompletableFuture<R> call(Call<R> call) {
      long arrivedAt = System.nanoTime();
      // Another cell joins emptied coordinators at once.
      if (!(call instanceof Call.Join) && !chooseFirstLevel()) {
        return CompletableFuture.failedFuture(
            new TidemarkException(
                ErrorCode.NOT_LEADER, "the new coordinators must first look in the store"));
      }
      if (Call.unguarded(call) instanceof Call.Create && leadingTerm() > 0) {
        firstLevel.beforeCreate();
      }
      CompletableFuture<R> answer = acknowledgements.guard(call, () -> router.answer(call));
      var _ = answer.whenComplete((_, failure) -> metrics.answered(call, failure, arrivedAt));
      return answer;
    }
  }

  private final class Surroundings implements PlannerLoop.Surroundings {
    private final CoordinatorConfig.@Nullable Joining joining;

    private CompletableFuture<?> breaking = CompletableFuture.completedFuture(true);

    Surroundings(CoordinatorConfig.@Nullable Joining joining) {
      this.joining = joining;
    }

    @Override
    public void keepsFloors(long raftTerm, Floors its) {
      floors.set(raftTerm, its);
    }

    @Override
    public Optional<Call<?>> opening() {
      return Optional.ofNullable(joining)
          .map(to -> new Call.Enrol(new CellId(to.cell(), roster.group(), 0)));
    }

    /** Nothing is planned until the catalog has the break or the skip that it is owed. */
    @Override
    public long leadingTerm() {
      long term = stopping || log.isHandingOver() ? 0 : log.leadingTerm();
      if (term == 0 || !breaking.isDone()) {
        return 0;
      }
      long owed = owedBreak();
      // After a break the catalog would pass for later than the archive, whatever it lacks. So it
      // is
      // compared first.
      if (roster.skips().isOwed()) {
        breaking = resume(term);
      } else if (owed != 0) {
        breaking = log.append(replica.forcing(owed));
      } else if (awaitedRestore.owesSkip()) {
        breaking = skip();
      } else if (replica.hasOldTails() && (failed || !oldTails.mayBeTaken())) {
        return 0;
      } else {
        Optional<byte[]> conversion = replica.conversion(System.currentTimeMillis());
        if (conversion.isEmpty()) {
          return term;
        }
        breaking = log.append(conversion.get());
      }
      var _ = breaking.whenComplete((_, _) -> inbox.wake());
      return 0;
    }

    private CompletableFuture<?> resume(long term) {
      SkipOrders owed = roster.skips();
      CompletableFuture<Boolean> jumped =
          catchUp
              .run(term)
              .thenCompose(goesOn -> goesOn ? skip() : CompletableFuture.completedFuture(false));
      return jumped.thenAccept(
          accepted -> roster.learn(roster.group(), accepted ? owed.carriedOut() : owed));
    }

    private CompletableFuture<Boolean> skip() {
      CatalogImage before = replica.image();
      long nowMs = System.currentTimeMillis();
      if (owedBreak() == 0 && !catchUp.hasCaughtUp()) { // Nodes rightly know more than a break.
        oldDisk.begin(before, Breaks.baseOfSkip(before, nowMs));
      }
      RecordBatch skip = Breaks.skip(before, nowMs);
      return log.append(Format.encode(new LogEntry.Planned(skip, nowMs)));
    }

    /** A forced start is known by its record. The numbers may be ahead of the clock without it. */
    private long owedBreak() {
      long forced = Restore.base(roster.forcedAtMs());
      if (forced > 0 && !replica.hasForked(forced)) {
        return forced;
      }
      long clash = clashBase.get();
      return clash > 0 && replica.uploadEpoch() < clash ? clash : 0;
    }

    @Override
    public CatalogImage committed() {
      if (!roster.skips().equals(SkipOrders.NONE)) {
        fence.withholdUntilRecognised(); // The leader that skipped may never have been.
      }
      return replica.image();
    }

    @Override
    public long epochAgeMs() {
      return replica.epochAgeMs();
    }

    @Override
    public CompletableFuture<Boolean> append(RecordBatch batch) {
      long started = System.nanoTime();
      var entry = new LogEntry.Planned(batch, System.currentTimeMillis());
      CompletableFuture<Boolean> accepted = log.append(replica.encode(entry));
      tracer.appended(batch, accepted);
      var _ =
          accepted.whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  LOG.info("A batch may not have committed: {}", failure.getMessage());
                } else {
                  metrics.committed(System.nanoTime() - started);
                }
              });
      return accepted;
    }

    @Override
    public CompletableFuture<Boolean> confirm(long raftTerm) {
      return log.confirm(raftTerm).thenApply(_ -> true);
    }

    @Override
    public KeptStates keptStates() {
      return archive.keptStates();
    }

    @Override
    public long restores() {
      return replica.restores();
    }

    @Override
    public Set<String> peers() {
      return peers.peers();
    }

    @Override
    public void send(String peer, ToPeer message) {
      if (fence.passes(message)) {
        tracer.sent(peer, message);
        peers.send(peer, message);
      }
    }

    @Override
    public long nowMs() {
      return wire.nowMs();
    }
  }
}
