package dev.tidemark.coordinator.cells;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tidemark.coordinator.group.Witness;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.store.LeaseNote;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Tenancy;
import dev.tidemark.wire.Failures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * For how long this member may acknowledge changes without another look in the store. A restore
 * evicts the group and waits that long, so it need not reach the coordinators that it replaces
 * ({@code verify/spec/lease.pml}, {@code StoreLeaseTest}).
 *
 * <ul>
 *   <li>A lease counts from when a look was <em>sent</em>, if that found the mark and no eviction.
 *   <li>It ends as soon as either clock says so.
 *   <li>From feature level 3 it counts only if its length was in the store before that look.
 *   <li>It is suspended while the archive lags by its length, which bounds what only disks have.
 *   <li>Every member keeps one, so a new leader does not wait for the store. One that cannot reach
 *       the store borrows what is left of another's.
 * </ul>
 */
public final class StoreLease {
  /** A lease is given up this part of its length early, since clocks differ in their rates. */
  private static final int DRIFT_DIVISOR = 100;

  /** A lease, by what each clock read when it was asked for. */
  private record Grant(List<Long> askedMs, long lengthMs, boolean isRecorded) {}

  private final Witness store;
  private final LeaseNote note;
  private final long lengthMs;
  private final List<LongSupplier> clocks;
  private final LongSupplier archiveLagMs;
  private final long startedMs;

  private final AtomicReference<@Nullable Grant> grant = new AtomicReference<>();
  private volatile boolean mustRecord;
  private volatile boolean isRecorded;
  private volatile boolean archiveLags;
  private volatile long contentAtMs;
  private volatile @Nullable String trouble;

  /** This member's notes from earlier runs that are longer than its own. Null until listed. */
  private volatile @Nullable List<LeaseNote> outdated;

  // Confined to the thread that renews.
  private CompletableFuture<?> tidying = completedFuture(null);

  /**
   * Has none yet.
   *
   * @param clocks the first of them is steady
   */
  public StoreLease(
      Witness store, LeaseNote note, List<LongSupplier> clocks, LongSupplier archiveLagMs) {
    this.store = store;
    this.note = note;
    this.clocks = clocks;
    this.archiveLagMs = archiveLagMs;
    lengthMs = note.length().toMillis();
    startedMs = clocks.getFirst().getAsLong();
  }

  /** Is told the catalog's feature level, before a change at that level can be acknowledged. */
  public void learnLevel(int level) {
    mustRecord = level >= FeatureLevels.THIRD;
  }

  /** The time from one look to the next while all is well. */
  long periodMs() {
    return Math.min(ObjectStore.CLAIM_PERIOD.toMillis(), lengthMs / 4);
  }

  /** Whether looks have been missed, so that the next should not wait for its turn. */
  boolean isRunningOut() {
    return leftMs(grant.get()) < lengthMs - 2 * periodMs();
  }

  /** To be called often, so that no write need ask the archive. */
  void tick(boolean isNeeded) {
    // Entries that were replayed at the start seem to lag until the archive has been heard of.
    archiveLags = Math.min(archiveLagMs.getAsLong(), uptimeMs()) >= lengthMs;
    if (!isNeeded || (isHeld() && !archiveLags)) {
      contentAtMs = uptimeMs();
    }
  }

  /** Looks in the store, and gives what {@link Tenancy#exchangeNotes} found there. */
  CompletableFuture<List<String>> renew(long group) {
    if (isRecorded) {
      tidy(group);
    }
    CompletableFuture<List<String>> found =
        mustRecord && !isRecorded ? record(group).thenCompose(_ -> look(group)) : look(group);
    return found.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            trouble = Failures.refusal(failure).getMessage();
          }
        });
  }

  private CompletableFuture<?> record(long group) {
    return store
        .exchange(group, List.of(note.text(), Tenancy.ADD_ONLY))
        .thenAccept(taken -> isRecorded = taken.contains(note.text()));
  }

  private CompletableFuture<List<String>> look(long group) {
    boolean wasRecorded = isRecorded;
    List<Long> askedMs = readClocks();
    List<String> sought = mustRecord ? List.of(note.text()) : List.of();
    return store
        .exchange(group, Tenancy.with(Tenancy.FIND_ONLY, sought))
        .thenApply(
            found -> {
              if (found.contains(Tenancy.EVICTED) || !found.contains(Tenancy.MARKED)) {
                trouble = "the store of a query node or worker has no mark of this cluster";
                return found;
              }
              isRecorded = found.contains(note.text());
              trouble = found.containsAll(sought) ? null : "the store takes no note of the lease";
              take(new Grant(askedMs, lengthMs, wasRecorded && isRecorded));
              return found;
            });
  }

  /**
   * A restore waits for the longest lease on record, so one that was shortened must leave it. The
   * earlier run may have lent its lease out, so its note stays for that long.
   */
  private void tidy(long group) {
    if (!tidying.isDone()) {
      return;
    }
    List<LeaseNote> known = outdated;
    if (known == null) {
      tidying = store.exchange(group, List.of()).thenAccept(this::findOutdated);
    } else if (!known.isEmpty()
        && known.stream().allMatch(each -> uptimeMs() >= each.length().toMillis())) {
      List<String> texts = known.stream().map(LeaseNote::text).toList();
      tidying =
          store
              .exchange(group, Tenancy.with(Tenancy.REMOVE_ONLY, texts))
              .thenAccept(reply -> outdated = reply.contains(Tenancy.MARKED) ? List.of() : known);
    }
  }

  private void findOutdated(List<String> all) {
    if (all.contains(Tenancy.MARKED)) {
      outdated =
          all.stream()
              .flatMap(text -> LeaseNote.parse(text).stream())
              .filter(each -> each.member().equals(note.member()))
              .filter(each -> each.length().compareTo(note.length()) > 0)
              .toList();
    }
  }

  /** What is left of a lease that a restore would wait for, or 0. Another member may borrow it. */
  long recordedLeftMs() {
    Grant held = grant.get();
    return held != null && held.isRecorded() ? leftMs(held) : 0;
  }

  /** Takes what another member's {@link #recordedLeftMs} is, counted from the question. */
  void borrow(Supplier<CompletableFuture<Long>> member) {
    List<Long> askedMs = readClocks();
    var _ = member.get().thenAccept(left -> take(new Grant(askedMs, left, true)));
  }

  private void take(Grant offered) {
    grant.updateAndGet(held -> leftMs(offered) > leftMs(held) ? offered : held);
  }

  private long leftMs(@Nullable Grant held) {
    if (held == null || (mustRecord && !held.isRecorded())) {
      return 0;
    }
    long passedMs = 0;
    for (int i = 0; i < clocks.size(); i++) {
      passedMs = Math.max(passedMs, clocks.get(i).getAsLong() - held.askedMs().get(i));
    }
    return Math.max(0, held.lengthMs() - held.lengthMs() / DRIFT_DIVISOR - passedMs);
  }

  private List<Long> readClocks() {
    return clocks.stream().map(LongSupplier::getAsLong).toList();
  }

  private long uptimeMs() {
    return clocks.getFirst().getAsLong() - startedMs;
  }

  boolean isHeld() {
    return leftMs(grant.get()) > 0;
  }

  /** Why no change may be acknowledged now, if none may. It takes no lock. */
  Optional<String> obstacle() {
    if (!isHeld()) {
      return refusal("has no lease from the store: " + cause());
    }
    return archiveLags
        ? refusal("has been unable to archive a change for as long as its lease from the store")
        : Optional.empty();
  }

  private Optional<String> refusal(String why) {
    return Optional.of(
        "writes are refused, since the coordinator %s (--store-lease is %d s)"
            .formatted(why, note.length().toSeconds()));
  }

  private String cause() {
    return Optional.ofNullable(trouble).orElse("the store has not answered in time");
  }

  /** The same for the cluster's status. A look that is only on its way is no problem. */
  Optional<String> warning() {
    return obstacle().filter(_ -> uptimeMs() - contentAtMs >= periodMs());
  }
}
