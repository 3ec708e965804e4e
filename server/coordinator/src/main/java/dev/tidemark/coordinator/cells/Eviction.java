package dev.tidemark.coordinator.cells;

import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.Witness;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.ForgottenCell;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import dev.tidemark.store.Tenancy;
import dev.tidemark.wire.Failures;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a cluster whose store a restore has given to another. Small writes need no store, so it
 * would otherwise go on acknowledging them until its {@link StoreLease} ends (EvictedClusterTest).
 *
 * <p>The restore leaves a note where a group that has restarted looks before it does anything. One
 * that runs looks every few seconds. A place without the cluster's mark has none of its notes, so a
 * look at one does not count (EvictionTest).
 *
 * <p>Coordinators that were paused, and taken for gone, would confirm searches between waking and
 * their next look (EvictionTest). So one that has started or slept is <em>unsure</em>, and answers
 * nothing until it has looked, or has heard from a member that is sure. Only a group that has slept
 * as a whole thus needs the store. Knowing of no store makes nobody sure but a founder, since an
 * empty directory knows of none either (EvictionTest).
 */
public final class Eviction implements Witness {
  /** A longer gap in a clock is a sleep. */
  static final long SLEEP_MS = 5_000;

  private static final Logger LOG = LoggerFactory.getLogger(Eviction.class);

  private static final String EVICTED = ForgottenCell.EVICTED;

  /** The last look at all the notes that the cluster's marked store has answered. */
  private record Recorded(List<Member> members, long atMs) {
    boolean stillHolds(List<Member> membersNow, long nowMs) {
      return members.equals(membersNow) && nowMs - atMs < ObjectStore.LISTING_PERIOD.toMillis();
    }
  }

  private final Witness store;
  private final StoreLease lease;
  private final BooleanSupplier hasStore;
  private final SleepDetector sleep;

  // Guarded by this.
  private long wakings;
  private long sureAfterWakings = -1;

  private volatile boolean looked;
  private volatile boolean evicted;
  private volatile @Nullable String misplaced;
  private volatile @Nullable Recorded recorded;

  // Confined to the thread that calls tick.
  private CompletableFuture<?> look = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> recording = CompletableFuture.completedFuture(null);
  private long dueMs;

  /**
   * Has yet to look.
   *
   * @param hasStore whether the cluster has marked one
   */
  public Eviction(
      Witness store, StoreLease lease, BooleanSupplier hasStore, List<LongSupplier> clocks) {
    this.sleep = new SleepDetector(clocks, SLEEP_MS);
    this.store = store;
    this.lease = lease;
    this.hasStore = hasStore;
  }

  /** The notes about replaced members. It fails for an evicted group, which thus never starts. */
  @Override
  public CompletableFuture<List<String>> exchange(long group, List<String> notes) {
    long asked = wakings();
    boolean needsMark = hasStore.getAsBoolean();
    return store
        .exchange(group, notes)
        .thenApply(
            all -> {
              requireNotEvicted(all);
              if (needsMark && !all.contains(Tenancy.MARKED)) {
                throw noMark(group);
              }
              looked = true;
              if (all.contains(Tenancy.MARKED)) {
                becomeSure(asked);
              }
              return all.stream().filter(note -> !note.equals(Tenancy.MARKED)).toList();
            });
  }

  private TidemarkException noMark(long group) {
    String why =
        "the store of a query node or worker has no mark of this cluster. Mount its volume, or correct --store. %s. If it is the right one and has lost its mark, create %s, empty"
            .formatted(StoreId.LATE_MOUNT, new StoreId(group, 0).key());
    if (!looked && misplaced == null) {
      LOG.warn("This coordinator cannot look for its notes: {}", why);
    }
    misplaced = why;
    return new TidemarkException(ErrorCode.UNAVAILABLE, why);
  }

  /**
   * Looks in the store if that is due, without waiting. It also puts replacements on record again,
   * since a new member cannot tell whether its own note reached the right place. That can take
   * listings, so the lease never waits for it, and once it has worked it is repeated only now and
   * then.
   */
  void tick(long group, List<Member> members, long nowMs) {
    boolean marked = hasStore.getAsBoolean(); // Asking saves the news.
    lease.tick(marked);
    boolean isUrgent = marked && (!isSure() || lease.isRunningOut());
    if (evicted || (nowMs < dueMs && !isUrgent)) {
      return;
    }
    Recorded last = recorded;
    if (recording.isDone() && (last == null || !last.stillHolds(members, nowMs))) {
      recording =
          consult(group, members)
              .thenRun(() -> recorded = marked ? new Recorded(members, nowMs) : null);
    }
    if (look.isDone()) {
      dueMs = nowMs + lease.periodMs();
      long asked = wakings();
      look = marked ? lease.renew(group).thenAccept(found -> learn(found, asked)) : look;
    }
  }

  private void learn(List<String> found, long askedAfterWakings) {
    requireNotEvicted(found);
    if (found.contains(Tenancy.MARKED)) {
      becomeSure(askedAfterWakings);
    }
  }

  /** While it has no lease, asks another member for what is left of that one's. */
  void borrowLeaseIfNone(Supplier<CompletableFuture<Long>> member) {
    if (!evicted && !lease.isHeld() && hasStore.getAsBoolean()) {
      lease.borrow(member);
    }
  }

  /** What another member may borrow. */
  long leaseLeftMs() {
    return evicted ? 0 : lease.recordedLeftMs();
  }

  /** Whether it is evicted by a restore that has yet to read the archive. */
  public boolean isWindingUp() {
    return evicted && lease.recordedLeftMs() > 0;
  }

  /** Why no change may be acknowledged. A cluster needs no lease until it has marked a store. */
  public Optional<String> whyNoLease() {
    return lease.obstacle().filter(_ -> hasStore.getAsBoolean()).map(why -> obstacle().orElse(why));
  }

  /** For the leader's status. */
  public Optional<String> leaseWarning() {
    return lease.warning().filter(_ -> hasStore.getAsBoolean() && obstacle().isEmpty());
  }

  /**
   * While it is unsure, asks another member whether that one {@link #isSure}.
   *
   * <p>A member of the release before does not know the question, and answers calls whether or not
   * it has slept. One that has only started takes it for sure, or an upgrade during an outage of
   * the store would stop a group that was serving. One that has slept itself does not.
   */
  void askIfUnsure(Supplier<CompletableFuture<Boolean>> member) {
    long asked = wakings();
    if (!evicted && !isSure()) {
      var _ =
          member
              .get()
              .exceptionally(
                  failure ->
                      asked == 0
                          && Failures.refusal(failure).code() == ErrorCode.METHOD_NOT_ALLOWED)
              .thenAccept(
                  sure -> {
                    if (sure) {
                      becomeSure(asked);
                    }
                  });
    }
  }

  /** This process has founded its cluster, which no restore can have replaced before that. */
  void founded() {
    if (!hasStore.getAsBoolean()) {
      becomeSure(0);
    }
  }

  /** How often it has slept. To be called well within every {@link #SLEEP_MS}. */
  synchronized long wakings() {
    if (sleep.hasSlept()) {
      wakings++;
    }
    return wakings;
  }

  /** Whether it has found, since it last slept, that the store is still its cluster's. */
  synchronized boolean isSure() {
    return !evicted && sureAfterWakings == wakings();
  }

  /** The answer to a question from before a sleep proves nothing. */
  private synchronized void becomeSure(long askedAfterWakings) {
    sureAfterWakings = Math.max(sureAfterWakings, askedAfterWakings);
  }

  private void requireNotEvicted(List<String> notes) {
    if (notes.contains(Tenancy.EVICTED)) {
      if (!evicted) {
        LOG.error("This coordinator takes no more calls: {}", EVICTED);
      }
      evicted = true;
      throw new TidemarkException(ErrorCode.FORBIDDEN, EVICTED);
    }
  }

  /** Why the cluster's processes must stop serving, if they must. */
  @Nullable String whyEvicted() {
    return evicted ? EVICTED : null;
  }

  /** Why no call may be answered, if none may. */
  public Optional<String> obstacle() {
    if (evicted) {
      return Optional.of(EVICTED);
    }
    if (isSure() || !hasStore.getAsBoolean()) {
      return Optional.empty();
    }
    return Optional.of(
        "the coordinator has been down, and must first look in the store: %s"
            .formatted(Objects.requireNonNullElse(misplaced, "no query node or worker has yet")));
  }
}
