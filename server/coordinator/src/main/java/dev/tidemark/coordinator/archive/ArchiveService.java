package dev.tidemark.coordinator.archive;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.output.KeptStates;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.model.status.Problem;
import dev.tidemark.wire.ArchiveEnd;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Periodic;
import dev.tidemark.wire.Reach;
import dev.tidemark.wire.Topic;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a coordinator's {@link Archiver} its threads and its network. */
public final class ArchiveService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveService.class);
  private static final Topic<ArchiveProgress> PROGRESS = Topic.of(36, ArchiveProgress.class);
  private static final long STEP_MS = 100;
  private static final long TELL_EVERY_MS = 500;
  private static final long RETRY_MS = 500;

  /** A lag above this is a problem. A failover or a slow request causes less. */
  private static final long ALLOWED_LAG_MS = 10_000;

  /** How long a sweep waits for the archive, before it leaves its files to the next sweep. */
  private static final long SWEEP_PATIENCE_MS = 5_000;

  /** How long a store that does not answer holds up a stop. */
  private static final long STOP_PATIENCE_MS = 2_000;

  private final Archiver.Host host;
  private final Reach reach;
  private final UnarchivedLog log;
  private final RelayedStore store;
  private final Archiver archiver;
  private final ArchiveWaits waits;
  private final FormerTenant formerTenant;
  private final List<Thread> threads = new ArrayList<>();
  private volatile @Nullable String lastFailure;
  private volatile @Nullable ArchiveEnd told;

  public ArchiveService(Archiver.Host host, Reach reach, UnarchivedLog log, Duration history) {
    this.host = host;
    this.reach = reach;
    this.log = log;
    waits = new ArchiveWaits(log, () -> System.nanoTime() / 1_000_000);
    store = new RelayedStore(reach);
    formerTenant = new FormerTenant(store.early(0));
    archiver = new Archiver(host, store, log, history, System::currentTimeMillis);
  }

  /** Starts its threads. {@code others} gives the addresses of the group's other members. */
  public void start(Wire wire, Supplier<List<String>> others) {
    repeat("archive-log", waits::rest, () -> archiver.ship(!waits.isEmpty()));
    repeat("archive-snapshots", Thread::sleep, archiver::maintain);
    repeat(
        "former-tenant",
        Thread::sleep,
        () -> {
          if (!log.hasAnythingToArchive() && !reach.count().equals(Reach.Count.NONE)) {
            formerTenant.look(host.cluster());
          }
        });
    Runnable settle = () -> waits.settle(lastFailure); // All those threads may hang in the store.
    var _ = Periodic.schedule(wire.eventLoop(), settle, 0, STEP_MS, TimeUnit.MILLISECONDS);
    Runnable tell =
        () ->
            archiver
                .ownProgress()
                .ifPresent(
                    news ->
                        others
                            .get()
                            .forEach(address -> wire.connection(address).send(PROGRESS, news)));
    var _ = Periodic.schedule(wire.eventLoop(), tell, 0, TELL_EVERY_MS, TimeUnit.MILLISECONDS);
    Runnable tellEnd = () -> end().ifPresent(this::tell);
    var _ = Periodic.schedule(wire.eventLoop(), tellEnd, 0, TELL_EVERY_MS, TimeUnit.MILLISECONDS);
  }

  private Optional<ArchiveEnd> end() {
    if (!log.hasAnythingToArchive() || host.leadingTerm() == 0) {
      return Optional.empty();
    }
    long lagMs = log.lagMs(); // First, so that no lag is paired with an earlier file.
    String lastKey = archiver.ownProgress().map(ArchiveProgress::lastKey).orElse(null);
    return Optional.of(new ArchiveEnd(host.cluster(), lastKey, lagMs, System.currentTimeMillis()));
  }

  private void tell(ArchiveEnd end) {
    for (Reach.Kind kind : Reach.Kind.values()) {
      reach.connections(kind).forEach(peer -> peer.send(ArchiveEnd.TOPIC, end));
    }
    told = end;
  }

  /**
   * Whoever reads that the archive has no lag may stop the coordinators at once, and restore. That
   * was refused if the nodes had yet to hear the same ({@code LostDisksTest}).
   */
  private void tellOfCatchingUp(ArchiveEnd end) {
    ArchiveEnd last = told;
    if (end.lagMs() == 0
        && (last == null || last.lagMs() > 0 || !Objects.equals(last.lastKey(), end.lastKey()))) {
      tell(end);
    }
  }

  public Handlers addTo(Handlers handlers) {
    return handlers.receive(PROGRESS, (_, news) -> log.adopt(news));
  }

  /** Has the archive take every change that is committed now, at once, and completes then. */
  public CompletableFuture<?> awaitCommitted() {
    return waits.add();
  }

  public KeptStates keptStates() {
    return archiver;
  }

  public FormerTenant formerTenant() {
    return formerTenant;
  }

  /**
   * Runs a {@link StartCheck}. It blocks. The disks may be from before the cluster had its store or
   * its feature level, so neither decides whether it runs.
   *
   * @param hasStore whether the place must have the cluster's mark
   */
  public StartCheck.Finding checkStart(boolean hasStore, Supplier<CatalogImage> confirmed)
      throws IOException {
    return StartCheck.run(store.early(hasStore ? host.cluster() : 0), host.cluster(), confirmed);
  }

  /**
   * For a member that is stopping. It hands any lead over, and then archives its last changes. Only
   * the disks would have those if no other member goes on, and an older copy that was put back
   * would lose them unnoticed ({@code OldCopyTest}).
   */
  public void shipRestAfter(Runnable handOver) {
    Optional<Generation> own = archiver.generationAtStop();
    store.hurry();
    handOver.run();
    own.ifPresent(
        generation ->
            CompletableFuture.supplyAsync(
                    () -> succeeds(() -> archiver.shipRest(generation)), Thread::startVirtualThread)
                .completeOnTimeout(false, STOP_PATIENCE_MS, TimeUnit.MILLISECONDS)
                .join());
  }

  private interface Step {
    void run() throws IOException;
  }

  private interface Rest {
    void take(long ms) throws InterruptedException;
  }

  private void repeat(String name, Rest rest, Step step) {
    Runnable loop =
        () -> {
          try {
            while (true) {
              if (succeeds(step)) {
                waits.settle(lastFailure);
                rest.take(STEP_MS);
              } else {
                Thread.sleep(waits.isEmpty() ? RETRY_MS : STEP_MS);
              }
            }
          } catch (InterruptedException _) {
            // Closed.
          }
        };
    threads.add(Thread.ofPlatform().daemon().name(name).start(loop));
  }

  private boolean succeeds(Step step) {
    try {
      step.run();
      if (log.lagMs() < RETRY_MS) {
        lastFailure = null;
      }
      return true;
    } catch (IOException | TidemarkException e) {
      LOG.debug("The archive tries again", e);
      lastFailure = e.getMessage();
    } catch (RuntimeException e) {
      if (!e.toString().equals(lastFailure)) {
        LOG.error("The archive failed, and tries again", e);
      }
      lastFailure = e.toString();
    }
    return false;
  }

  /** Those that no kept state needs, of files that the committed catalog does not use. */
  public CompletableFuture<Call.FileList> deletable(Call.FileList unused) {
    return deletable(unused.files(), log.position(), SWEEP_PATIENCE_MS)
        .thenApply(Call.FileList::new);
  }

  private CompletableFuture<List<String>> deletable(
      List<String> unused, long position, long patienceMs) {
    if (unused.isEmpty() || patienceMs <= 0) {
      return CompletableFuture.completedFuture(List.of());
    }
    return archiver.releasedThrough() >= position
        ? CompletableFuture.completedFuture(
            unused.stream().filter(file -> !archiver.needs(file)).toList())
        : CompletableFuture.completedFuture(patienceMs - STEP_MS)
            .thenComposeAsync(
                left -> deletable(unused, position, left),
                CompletableFuture.delayedExecutor(STEP_MS, TimeUnit.MILLISECONDS));
  }

  public ClusterStatus addTo(ClusterStatus status) {
    Optional<ArchiveEnd> end = end();
    end.ifPresent(this::tellOfCatchingUp);
    long lagMs = end.map(ArchiveEnd::lagMs).orElseGet(log::lagMs);
    if (lagMs <= ALLOWED_LAG_MS) {
      return status.withArchive(lagMs, List.of());
    }
    var problem =
        new Problem(
            Problem.Kind.ARCHIVE_LAGGING,
            "",
            "the archive lacks the changes of the last %d s: %s"
                .formatted(
                    lagMs / 1_000, Objects.requireNonNullElse(lastFailure, "the store is slow")),
            "mend the store, or give it room. Until then only the coordinators' disks have those changes, and no file is deleted");
    return status.withArchive(lagMs, List.of(problem));
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
