package dev.tidemark.node.relay;

import dev.tidemark.api.ChangeRequest;
import dev.tidemark.core.entry.Patience;
import dev.tidemark.core.entry.PeerHealth;
import dev.tidemark.core.keeper.Directory;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.wire.Connection;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Lines;
import dev.tidemark.wire.Outcomes;
import dev.tidemark.wire.TraceNotes;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WorkerProtocol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Appends small writes to their tails, and hands the others to workers. One goes to a second worker
 * only if the first has failed or is stuck, and its key then saves it once. A refusal for load goes
 * to the client, which alone retries those.
 */
public final class WriteRelay {
  private static final long TIMEOUT_MS = 120_000;
  private static final long HEDGE_MS = 1_000;

  /** A worker builds at least this much a millisecond, so a large body is given longer. */
  private static final long BYTES_PER_MS = 500;

  /** A large body that follows the last by this much will not find its worker busy with that. */
  private static final long RARE_MS = 1_000;

  /** What a trace says of a write before it is relayed. */
  private record Received(String collection, int bytes, long micros) {}

  private record Probed(long atMs, CompletableFuture<Boolean> busy) {}

  private final Map<String, Probed> probes = new ConcurrentHashMap<>();
  private final Wire wire;
  private final Directory directory;
  private final TraceNotebook traces;
  private final SmallWrites small;
  private final PeerHealth workers = new PeerHealth();
  private final AtomicLong bodies = new AtomicLong();
  private final AtomicLong lastBodyAtMs = new AtomicLong();

  public WriteRelay(Wire wire, Directory directory, TraceNotebook traces, SmallWrites small) {
    this.small = small;
    this.wire = wire;
    this.directory = directory;
    this.traces = traces;
  }

  /**
   * Chooses a worker for a large write to one of this cell's collections, once its length is known.
   */
  public @Nullable BodyRelay relayAhead(String collection, long length) {
    if (length <= BodyRelay.PART_BYTES || directory.holders(collection).isEmpty()) {
      return null;
    }
    List<String> responsive =
        directory.workers().stream().filter(id -> !workers.get(id).avoided(wire.nowMs())).toList();
    if (responsive.isEmpty()) {
      return null;
    }
    // Rare bodies keep to one worker, whose connection is up to speed. An import's take turns.
    long nowMs = wire.nowMs();
    boolean rare = nowMs - lastBodyAtMs.getAndSet(nowMs) > RARE_MS;
    int turn = rare ? wire.id().hashCode() : ThreadLocalRandom.current().nextInt();
    String worker = responsive.get(Math.floorMod(turn, responsive.size()));
    return new BodyRelay(
        wire.bulkConnection(worker), collection, new Lines.Ahead(worker, bodies.incrementAndGet()));
  }

  public CompletableFuture<Long> write(
      String collection, String key, Lines rows, WriteToken token) {
    if (rows.body().length > Call.Append.MAX_BYTES || DraftName.isDraft(collection)) {
      return seal(collection, key, rows, token);
    }
    return Outcomes.orElse(
        Outcomes.map(
            Outcomes.mapRefusal(
                small.append(collection, key, rows, token), WriteRelay::passedNoFurther),
            Call.Saved::change),
        ErrorCode.LOG_FULL,
        () -> seal(collection, key, rows, token));
  }

  private CompletableFuture<Long> seal(
      String collection, String key, Lines rows, WriteToken token) {
    var seal = new WorkerProtocol.Seal(collection, key, token, rows);

    // A collection's small seals keep to one worker, whose share for it then bounds them.
    int turn =
        rows.body().length <= Call.Append.MAX_BYTES
            ? collection.hashCode()
            : rows.ahead() != null
                ? -directory.workers().indexOf(rows.ahead().worker())
                : ThreadLocalRandom.current().nextInt();
    return save(
        worker -> Outcomes.mapRefusal(send(worker, seal), WriteRelay::passedNoFurther),
        new Received(collection, rows.body().length, rows.receiveMicros()),
        turn,
        HEDGE_MS + rows.body().length / BYTES_PER_MS);
  }

  /** A worker or node that finds fault with a body has submitted nothing of it. */
  private static TidemarkException passedNoFurther(TidemarkException refusal) {
    return refusal.ofOnlyAttempt(
        refusal.code() == ErrorCode.BAD_REQUEST || refusal.code() == ErrorCode.TOO_LARGE);
  }

  private CompletableFuture<WorkerProtocol.Sealed> send(String worker, WorkerProtocol.Seal seal) {
    if (seal.lines().body().length <= BodyRelay.PART_BYTES) {
      return wire.call(worker, WorkerProtocol.SEAL, seal, TIMEOUT_MS);
    }
    Connection bulk = wire.bulkConnection(worker);
    Lines.Ahead ahead = seal.lines().ahead();
    if (ahead == null || !ahead.worker().equals(worker)) {
      return bulk.call(WorkerProtocol.SEAL, seal, TIMEOUT_MS);
    }
    return Outcomes.orElse(
        bulk.call(WorkerProtocol.SEAL_PARTS, seal.withBody(new byte[0]), TIMEOUT_MS),
        ErrorCode.BEHIND,
        () -> bulk.call(WorkerProtocol.SEAL, seal, TIMEOUT_MS));
  }

  /**
   * Deletes with revisions that a quota or a full node refuses get a second attempt if their rows
   * exist, as the same lines would ({@code QuotaDeletesTest}).
   */
  public CompletableFuture<Long> submit(
      String collection, Submission change, WriteToken token, RowLookup rows) {
    ChangeRequest request = change.request();
    var external =
        new WorkerProtocol.External(
            collection,
            request.collectionId(),
            change.key(),
            token,
            request.change(),
            change.source(),
            false);
    return submit(external)
        .exceptionallyCompose(
            failure ->
                Failures.unwrap(failure) instanceof TidemarkException why
                        && (why.code() == ErrorCode.NO_ROOM || why.code() == ErrorCode.OVER_QUOTA)
                    ? CompletableFuture.supplyAsync(
                        () -> submitAgain(external, rows, why), Thread::startVirtualThread)
                    : CompletableFuture.failedFuture(failure));
  }

  private long submitAgain(
      WorkerProtocol.External external, RowLookup rows, TidemarkException refusal) {
    try {
      if (!findsRows(external, rows)) {
        throw refusal;
      }
    } catch (CompletionException | TidemarkException _) {
      throw refusal; // It is retryable, and so stands if the rows cannot be sought now.
    }
    return Failures.await(submit(external.findingRows()));
  }

  /** Whether it has only deletes, not all plain, and each that has a revision has a row. */
  private boolean findsRows(WorkerProtocol.External external, RowLookup rows) {
    List<String> all = directory.workers();
    if (all.isEmpty()
        || !(external.change() instanceof Change.Seal seal)
        || seal.segments().stream().anyMatch(it -> it.deleteCount() < it.rowCount())
        || seal.segments().stream().allMatch(it -> it.editCount() == 0)) {
      return false;
    }
    String worker = all.get(ThreadLocalRandom.current().nextInt(all.size()));
    for (Content segment : seal.segments()) {
      for (long from = 0; from < segment.rowCount(); from += WorkerProtocol.SegmentPage.ROWS) {
        var page = new WorkerProtocol.SegmentPage(external.collection(), segment, (int) from);
        List<String> ids =
            wire.call(worker, WorkerProtocol.REVISED_IDS, page, TIMEOUT_MS).join().ids();
        if (!rows.allExist(external.collection(), ids)) {
          return false;
        }
      }
    }
    return true;
  }

  private CompletableFuture<Long> submit(WorkerProtocol.External external) {
    long bytes = external.change().objects().stream().mapToLong(StoredObject::length).sum();
    // The worker reads every byte back.
    long timeoutMs = TIMEOUT_MS + Math.clamp(bytes / BYTES_PER_MS, 0, Integer.MAX_VALUE);
    return save(
        worker -> wire.call(worker, WorkerProtocol.SUBMIT, external, timeoutMs),
        new Received(external.collection(), 0, 0),
        ThreadLocalRandom.current().nextInt(),
        HEDGE_MS + Math.clamp(bytes / BYTES_PER_MS, 0, TIMEOUT_MS));
  }

  private CompletableFuture<Long> save(
      Function<String, CompletableFuture<WorkerProtocol.Sealed>> call,
      Received received,
      int turn,
      long hedgeMs) {
    var order = new ArrayList<>(directory.workers());
    if (order.isEmpty()) {
      return CompletableFuture.failedFuture(
          new TidemarkException(
              ErrorCode.UNAVAILABLE, "no worker is running, or none has been heard from lately"));
    }
    Collections.rotate(order, turn);
    long firstAt = TraceNotes.nowMicros();
    var rules =
        new Race.Rules<Long>(
            worker -> {
              long sentAt = TraceNotes.nowMicros();
              return Outcomes.map(
                  call.apply(worker), reply -> note(received, firstAt, sentAt, reply));
            },
            new Patience(hedgeMs, hedgeMs),
            ErrorCode::leavesDoubt);
    return Race.change(wire, workers, order, rules, this::isBusy);
  }

  /**
   * No worker counts as merely busy, since an upload may be stuck on the store. All the writes that
   * wait for one share a probe.
   */
  private CompletableFuture<Boolean> isBusy(String worker) {
    long nowMs = wire.nowMs();
    Probed last = probes.get(worker);
    if (last == null || nowMs - last.atMs() >= HEDGE_MS / 4) {
      probes.values().removeIf(each -> nowMs - each.atMs() >= HEDGE_MS);
      last =
          new Probed(
              nowMs, wire.call(worker, WorkerProtocol.PING, true, HEDGE_MS).thenApply(_ -> false));
      probes.put(worker, last);
    }
    return last.busy();
  }

  private long note(Received write, long firstAt, long sentAt, WorkerProtocol.Sealed reply) {
    if (reply.held() != null) {
      traces.relayed(
          new TraceNotes.Relayed(
              write.collection(),
              reply.saved().change(),
              write.bytes(),
              write.micros(),
              sentAt - firstAt,
              TraceNotes.nowMicros() - sentAt,
              reply.held()));
    }
    return reply.saved().change();
  }
}
