package dev.tidemark.coordinator.cells;

import dev.tidemark.coordinator.CoordinatorConfig;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.Roster;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellReport;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Method;
import dev.tidemark.wire.PeerServer;
import dev.tidemark.wire.Periodic;
import dev.tidemark.wire.Wire;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out for the {@link CellFence}, once a second, whether this cell is still part of the
 * service. A later cell's leader takes its report to the first cell, and brings back the list of
 * cells. The first cell's leader checks that some other cell still talks to it. Followers ask their
 * group.
 */
public final class CellHeartbeat implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CellHeartbeat.class);

  /** Takes any value. */
  private static final Method<Boolean, CellFence.Testimony> TESTIFY =
      Method.of(13, Boolean.class, CellFence.Testimony.class);

  /** Takes any value. Answers {@link Eviction#isSure}. */
  private static final Method<Boolean, Boolean> IS_SURE =
      Method.of(63, Boolean.class, Boolean.class);

  /** Takes any value. Answers {@link Eviction#leaseLeftMs}. */
  private static final Method<Boolean, Long> LEASE_LEFT = Method.of(64, Boolean.class, Long.class);

  private static final long TIMEOUT_MS = 1_000;
  private static final long JOIN_TIMEOUT_MS = 5_000;

  /** This member's own planner. */
  public interface Planner {
    <R> CompletableFuture<R> call(Call<R> call);
  }

  private final CoordinatorConfig.@Nullable Joining joining;
  private final CellFence fence;
  private final Eviction eviction;
  private final Wire wire;
  private final Roster roster;
  private final PeerServer peers;
  private final Planner planner;
  private final IntConsumer heardLevel;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("cell-heartbeat").factory());

  private final ScheduledExecutorService leaseThread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("store-lease").factory());

  private volatile boolean leading;
  private volatile @Nullable String absence;

  // Confined to the thread.
  private @Nullable FirstCell first;
  private CellFence.@Nullable AwakePeriod lastPeriod;
  private long dueMs;
  private String news = "";

  public CellHeartbeat(
      CoordinatorConfig.@Nullable Joining joining,
      CellFence fence,
      Eviction eviction,
      Wire wire,
      Roster roster,
      PeerServer peers,
      Planner planner,
      IntConsumer heardLevel) {
    this.joining = joining;
    this.fence = fence;
    this.eviction = eviction;
    this.wire = wire;
    this.roster = roster;
    this.peers = peers;
    this.planner = planner;
    this.heardLevel = heardLevel;
    var _ =
        Periodic.schedule(wire.linkLoop(), fence::period, 0, Timing.TICK_MS, TimeUnit.MILLISECONDS);
    var _ =
        Periodic.schedule(
            wire.linkLoop(), eviction::wakings, 0, Timing.TICK_MS, TimeUnit.MILLISECONDS);
    var _ = Periodic.schedule(thread, this::tick, 0, Timing.TICK_MS, TimeUnit.MILLISECONDS);
    var _ =
        Periodic.schedule(leaseThread, this::lookInStore, 0, Timing.TICK_MS, TimeUnit.MILLISECONDS);
  }

  public Handlers addTo(Handlers handlers) {
    return handlers
        .serve(IS_SURE, (_, _) -> CompletableFuture.completedFuture(eviction.isSure()))
        .serve(LEASE_LEFT, (_, _) -> CompletableFuture.completedFuture(eviction.leaseLeftMs()))
        .serve(TESTIFY, (_, _) -> CompletableFuture.completedFuture(fence.testimony()));
  }

  /** Whether a peer of the first cell is a later cell's coordinator. */
  public static boolean isAnotherCell(String peer) {
    return peer.contains(FirstCell.SEPARATOR);
  }

  /** It has its own thread, since a beat can wait for seconds and the lease must not. */
  private void lookInStore() {
    if (roster.hasFounded()) {
      eviction.founded();
    }
    if (roster.group() != Roster.NO_GROUP) {
      eviction.tick(roster.group(), roster.members(), wire.nowMs());
      for (Member member : roster.others()) {
        eviction.askIfUnsure(() -> wire.call(member.address(), IS_SURE, true, TIMEOUT_MS));
        eviction.borrowLeaseIfNone(() -> wire.call(member.address(), LEASE_LEFT, true, TIMEOUT_MS));
      }
    }
  }

  private void tick() {
    if (fence.hasReplaced(roster.group())) {
      fence.retire();
    } else if (leading && fence.whyRetired().isPresent()) {
      var _ = planner.call(new Call.NoteReplaced(List.of(roster.group())));
    }
    beatIfDue();
    String evicted = eviction.whyEvicted();
    peers.shutOut(evicted != null ? evicted : fence.whyReplaced());
  }

  private void beatIfDue() {
    if (fence.isAlone() && joining == null) {
      return;
    }
    if (eviction.whyEvicted() != null) {
      hangUp(); // While it reported, the first cell would refuse to let its place be taken.
      return;
    }
    CellFence.AwakePeriod period = fence.period();
    leading = period.term() > 0;
    boolean waiting =
        period.term() > 0 && !fence.isCleared() && fence.testimony() != CellFence.Testimony.REFUSED;
    if (waiting || !period.equals(lastPeriod) || wire.nowMs() >= dueMs) {
      lastPeriod = period;
      beat(period);
      dueMs = wire.nowMs() + CellReport.PERIOD_MS - Timing.TICK_MS;
    }
  }

  private void beat(CellFence.AwakePeriod period) {
    try {
      if (period.term() == 0) {
        hangUp();
        fence.heard(period, askGroup());
        return;
      }
      if (joining != null && first == null && wire.cluster() != Wire.NO_CLUSTER) {
        first =
            new FirstCell(
                FirstCell.lineId(joining.cell(), wire.cluster(), wire.id()),
                joining.first(),
                wire.options(),
                () -> Vouching.ofLine(planner, fence),
                fence::hasReplaced);
      }
      if (joining != null && first != null) {
        report(joining.cell(), first);
      } else {
        hearAnotherCell();
      }
      fence.recognised(period);
      log(null);
    } catch (RuntimeException e) {
      TidemarkException failure = Failures.refusal(e);
      log(failure);
      if (failure.code() == ErrorCode.FORBIDDEN || failure.code() == ErrorCode.CONFLICT) {
        fence.refused(failure);
      } else if (!fence.isCleared()) {
        fence.heard(period, askGroup());
      }
    }
  }

  private void report(String cell, FirstCell to) {
    CellReport report = ownReport(cell, null, false);
    Cells heard;
    try {
      heard = to.call(join(report), TIMEOUT_MS);
      heardLevel.accept(to.level());
    } catch (TidemarkException e) {
      heardLevel.accept(to.level()); // A new cell needs it before it has joined.
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      heard = to.call(join(ownReport(cell, null, true)), JOIN_TIMEOUT_MS);
    }
    if (heard.revision() > report.revision()) {
      ownReport(cell, heard, false);
    }
  }

  private Call.Join join(CellReport report) {
    return new Call.Join(
        report.from(roster.coordinators()),
        Restore.base(System.currentTimeMillis()),
        Coordinators.UNKNOWN);
  }

  /** Has the first cell agree to a restore into this one, or throws. It blocks. */
  public <R> R askFirstCell(Call<R> call) {
    Supplier<R> ask =
        () -> {
          if (first == null) {
            throw new TidemarkException(ErrorCode.UNAVAILABLE, "no line to it is open yet");
          }
          return first.call(call, JOIN_TIMEOUT_MS);
        };
    try {
      return Failures.await(CompletableFuture.supplyAsync(ask, thread));
    } catch (TidemarkException e) {
      throw new TidemarkException(
          e.code(), "the first cell has not agreed to this restore: " + e.getMessage(), e);
    }
  }

  /** What the leader has to say of its cell's place in the service. */
  public Optional<String> warning() {
    if (!leading) {
      return Optional.empty();
    }
    String why = absence;
    return why != null && joining != null
        ? Optional.of("this cell is not in touch with the first: " + why)
        : fence
            .whyRetired()
            .or(() -> fence.cells().clashes().stream().findFirst().map(Cells.Clash::describe));
  }

  private CellReport ownReport(String cell, @Nullable Cells heard, boolean withNames) {
    return Failures.await(planner.call(new Call.ReportCell(cell, heard, withNames)));
  }

  private void hearAnotherCell() {
    if (!Vouching.isVouchedFor(peers, fence.cells(), roster.group(), fence::retire)) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, "no other cell vouches for this one");
    }
  }

  private List<CellFence.Testimony> askGroup() {
    return roster.others().stream()
        .map(
            member ->
                wire.call(member.address(), TESTIFY, true, TIMEOUT_MS)
                    .exceptionally(_ -> CellFence.Testimony.UNSURE))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  private void log(@Nullable TidemarkException failure) {
    absence =
        failure == null || failure.code() == ErrorCode.NOT_LEADER ? null : failure.getMessage();
    String now = failure == null ? "recognised" : failure.getMessage();
    if (now.equals(news)) {
      return;
    }
    news = now;
    if (failure == null) {
      LOG.info("This cell is in touch with the service");
    } else if (failure.code() != ErrorCode.NOT_LEADER) {
      LOG.warn("This cell is not in touch with the service: {}", now);
    }
  }

  private void hangUp() {
    if (first != null) {
      first.close();
      first = null;
    }
  }

  @Override
  public void close() {
    thread.execute(this::hangUp);
    thread.shutdown();
    leaseThread.shutdown();
  }
}
