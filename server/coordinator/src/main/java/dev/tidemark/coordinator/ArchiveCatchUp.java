package dev.tidemark.coordinator;

import dev.tidemark.coordinator.archive.StartCheck;
import dev.tidemark.coordinator.log.ReplicatedLog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.SplitImage;
import dev.tidemark.core.catalog.history.Restore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Acts on the leader's {@link StartCheck}. The group plans nothing until its catalog has all that
 * the archive has, or an operator has given the rest up.
 */
final class ArchiveCatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveCatchUp.class);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int WAITS_PER_REFUSAL = 100;

  private record Failure(long term, String why) {}

  /** Runs a {@link StartCheck}. It blocks. */
  interface Archive {
    StartCheck.Finding checkStart(Supplier<CatalogImage> confirmed) throws IOException;
  }

  private final Archive archive;
  private final ReplicatedLog log;
  private final CatalogReplica replica;
  private final Path acceptLoss;
  private final boolean wasAcceptedAtStart;
  private final Consumer<String> orderBreak;
  private volatile long caughtUpInTerm;
  private volatile @Nullable Failure failure;
  private volatile @Nullable Failure refusal;

  /** A lone coordinator's {@code acceptLoss} is used up as its directory opens, but counts here. */
  ArchiveCatchUp(
      Archive archive,
      ReplicatedLog log,
      CatalogReplica replica,
      Path acceptLoss,
      boolean wasAcceptedAtStart,
      Consumer<String> orderBreak) {
    this.archive = archive;
    this.log = log;
    this.replica = replica;
    this.acceptLoss = acceptLoss;
    this.wasAcceptedAtStart = wasAcceptedAtStart;
    this.orderBreak = orderBreak;
  }

  /** Says whether the group may go on with its catalog. Otherwise it is to be run again. */
  CompletableFuture<Boolean> run(long term) {
    return CompletableFuture.supplyAsync(
        () -> attempt(term), Thread.ofPlatform().daemon().name("start-check")::start);
  }

  private boolean attempt(long term) {
    try {
      boolean goesOn = check(term);
      failure = null;
      return goesOn;
    } catch (IOException | RuntimeException e) {
      String why = "the group has restarted, and must first read its archive: " + e.getMessage();
      if (failure == null) {
        LOG.info("The leader waits, since {}", why);
      }
      failure = new Failure(term, why);
      LockSupport.parkNanos(RETRY_NANOS);
      return false;
    }
  }

  private boolean check(long term) throws IOException {
    long position = replica.position();
    StartCheck.Finding finding = archive.checkStart(() -> confirmed(term));
    switch (finding) {
      case StartCheck.NoLoss _ -> {}
      case StartCheck.Lost(String why) -> {
        if (!Files.deleteIfExists(acceptLoss) && !wasAcceptedAtStart) {
          refuse(term, why);
          return false;
        }
        orderBreak.accept("the archive has changes that it lacks");
      }
      case StartCheck.Behind(CatalogImage archived, long timeMs) -> {
        long base = Restore.base(System.currentTimeMillis());
        SplitImage split = SplitImage.of(archived);
        Map<String, Integer> lines =
            StagedLines.send(split.logs(), entry -> log.append(entry).join());
        if (log.append(CatalogReplica.catchingUp(position, split.rest(), base, lines)).join()) {
          caughtUpInTerm = term;
          LOG.error(
              "A majority has started on older copies of its disks, and has caught up from the"
                  + " archive. Unless replies waited for the store, any change after {} is lost,"
                  + " so replay those from their source",
              Instant.ofEpochMilli(timeMs));
        }
      }
    }
    refusal = null;
    return !(finding instanceof StartCheck.Behind) && log.leadingTerm() == term;
  }

  private void refuse(long term, String why) {
    var now =
        new Failure(
            term,
            ("a majority has started on older copies of its disks, and cannot catch up, since %s."
                    + " Put the right directories back, or restore from the archive. To go on"
                    + " without the later changes, create the file %s")
                .formatted(why, acceptLoss));
    if (!now.equals(refusal)) {
      LOG.error("The leader answers nothing: {}", now.why());
    }
    refusal = now;
    // Each check reads the whole archive.
    for (int wait = 0; wait < WAITS_PER_REFUSAL && !Files.exists(acceptLoss); wait++) {
      LockSupport.parkNanos(RETRY_NANOS);
    }
  }

  private CatalogImage confirmed(long term) {
    var _ = log.confirm(term).join();
    return replica.image();
  }

  /** Whether this leader has replaced its catalog with the archive's, which is a break. */
  boolean hasCaughtUp() {
    return caughtUpInTerm != 0 && caughtUpInTerm == log.leadingTerm();
  }

  Optional<String> warning() {
    return Optional.ofNullable(failure)
        .or(() -> Optional.ofNullable(refusal))
        .filter(last -> last.term() == log.leadingTerm())
        .map(Failure::why);
  }
}
