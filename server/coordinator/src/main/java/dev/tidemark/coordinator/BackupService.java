package dev.tidemark.coordinator;

import dev.tidemark.coordinator.backup.LiveCatalog;
import dev.tidemark.coordinator.backup.RemoteCatalog;
import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.catalog.ReceiptBucket;
import dev.tidemark.core.catalog.ServiceIdentity;
import dev.tidemark.core.catalog.SplitImage;
import dev.tidemark.core.catalog.StagedReceipts;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.planner.RestoreStep;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Handlers;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * The leader's end of {@link RemoteCatalog}. A catalog travels in parts, by way of the disk, so
 * neither a frame's size nor the heap bounds it.
 */
final class BackupService {
  private static final int BUCKETS_PER_ENTRY = 32;

  /** A later cell's line to the first. */
  interface FirstCell {
    <R> R ask(Call<R> call);
  }

  private final Inbox inbox;
  private final CatalogReplica replica;
  private final Function<byte[], CompletableFuture<Boolean>> log;
  private final FirstCell firstCell;
  private final RestoreSteps steps;
  private final Supplier<Coordinators> own;
  private final Spool spool;
  private final Semaphore largeTurns = new Semaphore(2);
  private final Semaphore smallTurns = new Semaphore(16);

  BackupService(
      Inbox inbox,
      CatalogReplica replica,
      Function<byte[], CompletableFuture<Boolean>> log,
      FirstCell firstCell,
      RestoreSteps steps,
      Supplier<Coordinators> own,
      Spool spool) {
    this.firstCell = firstCell;
    this.steps = steps;
    this.own = own;
    this.inbox = inbox;
    this.replica = replica;
    this.log = log;
    this.spool = spool;
  }

  Handlers addTo(Handlers handlers) {
    return handlers
        .serveAnyCluster(RemoteCatalog.EXPORT, (_, at) -> inTurn(() -> export(at)))
        .serveAnyCluster(RemoteCatalog.HOLD, (_, files) -> inbox.call(files))
        .serveAnyCluster(RemoteCatalog.LIST_DROPPED, (_, call) -> inbox.call(call))
        .serveAnyCluster(RemoteCatalog.DISCARD_DROPPED, (_, call) -> inbox.call(call))
        .serveAnyCluster(
            RemoteCatalog.DROP, (_, drop) -> inTurn(smallTurns, () -> steps.drop(drop)))
        .serveAnyCluster(
            RemoteCatalog.IMPORT,
            (_, part) -> inTurn(() -> take(part, RemoteCatalog.Import.class, this::restore)))
        .serveAnyCluster(
            RemoteCatalog.LARGE_STEP,
            (_, part) -> inTurn(() -> take(part, RestoreStep.class, steps::take)))
        .serveAnyCluster(
            RemoteCatalog.STEP, (_, step) -> inTurn(smallTurns, () -> steps.take(step)));
  }

  private <T> CompletableFuture<T> inTurn(Callable<T> work) {
    return inTurn(largeTurns, work);
  }

  private static <T> CompletableFuture<T> inTurn(Semaphore turns, Callable<T> work) {
    if (!turns.tryAcquire()) {
      throw new TidemarkException(
          ErrorCode.OVERLOADED, "other backups or restores are using the catalog");
    }
    return CompletableFuture.supplyAsync(
            () -> {
              try {
                return work.call();
              } catch (Exception e) {
                throw new CompletionException(e);
              }
            },
            Thread.ofPlatform().daemon().name("backup")::start)
        .whenComplete((_, _) -> turns.release());
  }

  private RemoteCatalog.Part export(RemoteCatalog.Place at) throws IOException {
    if (at.offset() == 0) {
      CatalogImage image = confirmedImage();
      Format.packInto(image, Channels.newOutputStream(spool.create(at.transfer())));
    }
    FileChannel file = spool.get(at.transfer()).position(at.offset());
    byte[] bytes = Channels.newInputStream(file).readNBytes(RemoteCatalog.PART_BYTES);
    boolean last = file.position() == file.size();
    if (last) {
      spool.remove(at.transfer());
    }
    return new RemoteCatalog.Part(at, bytes, last);
  }

  private <T> boolean take(RemoteCatalog.Part part, Class<T> type, Consumer<T> whole)
      throws IOException {
    long transfer = part.at().transfer();
    FileChannel file = part.at().offset() == 0 ? spool.create(transfer) : spool.get(transfer);
    Channels.newOutputStream(file.position(part.at().offset())).write(part.bytes());
    if (part.last()) {
      try {
        whole.accept(Format.unpack(Channels.newInputStream(file.position(0)), type));
      } finally {
        spool.remove(transfer);
      }
    }
    return part.last();
  }

  private CatalogImage confirmedImage() {
    Failures.await(inbox.call(new Call.Confirm(List.of())));
    return replica.image();
  }

  /** One at a time, or each would displace what the other has staged. */
  private synchronized void restore(RemoteCatalog.Import request) {
    CatalogImage live = confirmedImage();
    // A repeat is known by its backup. Another's restore may have come first.
    if (!live.provenance()
        .isRestoredFrom(Objects.requireNonNull(request.backup().provenance().restoredFrom()))) {
      // Numbers would be used twice only if both this clock and the operator's were behind.
      long base = Math.max(request.base(), Restore.base(System.currentTimeMillis()));
      Optional<String> obstacle = Restore.obstacle(live, request.backup(), base);
      if (obstacle.isPresent()) {
        throw new TidemarkException(ErrorCode.CONFLICT, obstacle.get());
      }
      // Fails here, and not on every member, if the backup is not one that can be applied.
      CatalogImage restored = new Catalog(Restore.into(live, request.backup(), base)).image();
      if (!CellDirectory.idOf(live).isFirst()) {
        reserve(live, restored, request);
      }
      if (!request.source().onlyChecks()) {
        commit(request.backup(), base);
      }
    }
    // The operator may delete a backup next. An archive stays, and its nodes may join only later.
    if (!request.source().onlyChecks() && request.backup().provenance().succeeds().isEmpty()) {
      awaitArchive();
    }
  }

  private void awaitArchive() {
    try {
      var _ = Failures.await(steps.acknowledgements().awaitArchive());
    } catch (TidemarkException e) {
      throw new TidemarkException(
          e.code(),
          "the backup is restored, but keep it until status no longer says that the archive lags: "
              + e.getMessage(),
          e);
    }
  }

  /** Only the first cell knows whose place a later cell's restore takes. */
  private void reserve(CatalogImage live, CatalogImage restored, RemoteCatalog.Import request) {
    LiveCatalog.Source source = request.source();
    var call =
        new Call.Reserve(
            cell(live, own.get()),
            cell(request.backup(), source.coordinators()),
            CellDirectory.idOf(restored),
            CellDirectory.namesOf(restored),
            true,
            ServiceIdentity.of(request.backup(), source.coordinators().group()));
    Call.Absence replaced = firstCell.ask(new Call.WhoIsReplaced(call));
    if (!source.assumeStopped() && !replaced.isAmong(source.evicted())) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "other coordinators are cell %s, and could go on acknowledging writes that nobody sees. Give --replace, and their store as --old-store, so that they are evicted. If that store is gone, stop them for good and give --replace --assume-stopped"
              .formatted(replaced.cell()));
    }
    if (!source.onlyChecks()) {
      var _ = firstCell.ask(call);
    }
  }

  private void commit(CatalogImage backup, long base) {
    var _ = Failures.await(inbox.call(new Call.Upgrade(backup.level())));
    long attempt = ThreadLocalRandom.current().nextLong();
    List<ReceiptBucket.Image> buckets = backup.receipts().table();
    buckets.stream()
        .gather(Gatherers.windowFixed(BUCKETS_PER_ENTRY))
        .forEach(some -> commit(new LogEntry.ReceiptsStaged(new StagedReceipts(attempt, some))));
    SplitImage split = SplitImage.of(StagedReceipts.restOf(backup));
    Map<String, Integer> lines = StagedLines.send(split.logs(), this::commit);
    commit(new LogEntry.Restored(split.rest(), base, attempt, buckets.size(), lines));
  }

  private void commit(LogEntry entry) {
    commit(Format.encodeSharing(entry));
  }

  private void commit(byte[] entry) {
    if (!log.apply(entry).exceptionally(_ -> false).join()) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, "the restore may not have committed");
    }
  }

  private static Cells.Member cell(CatalogImage image, Coordinators coordinators) {
    return new Cells.Member(CellDirectory.idOf(image), List.of(), false, coordinators);
  }
}
