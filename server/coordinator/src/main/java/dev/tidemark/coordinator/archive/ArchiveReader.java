package dev.tidemark.coordinator.archive;

import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.ArchiveStore;
import dev.tidemark.wire.ArchiveEnd;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongBinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads a state of the catalog from the archive. It changes nothing, and does not look whether the
 * store has the files that the state uses.
 */
public final class ArchiveReader {

  /** A running cluster may prune what is being read. */
  private static final int ATTEMPTS = 3;

  /**
   * Which state to read.
   *
   * @param atMs the Unix time at which it was the catalog's
   * @param cluster whose, or 0 if the store leaves no doubt
   * @param upToDamage whether an earlier state will do if that one cannot be read
   */
  public record Wanted(long atMs, long cluster, boolean upToDamage) {
    public static final Wanted LATEST = at(Long.MAX_VALUE);

    public static Wanted at(long unixTimeMs) {
      return new Wanted(unixTimeMs, 0, false);
    }
  }

  private final ArchiveStore store;
  private final List<ArchiveEnd> heard;

  /** A reader that takes the archive's last file for its end. */
  public ArchiveReader(ArchiveStore store) {
    this(store, List.of());
  }

  /** {@code heard} is from before this call, since a running cluster's archive goes on. */
  public ArchiveReader(ArchiveStore store, List<ArchiveEnd> heard) {
    this.store = store;
    this.heard = heard;
  }

  /** The clusters that have written to the archive. */
  public List<Long> clusters() throws IOException {
    return clustersIn(ArchiveIndex.read(store));
  }

  private static List<Long> clustersIn(ArchiveIndex index) {
    return index.snapshots().stream().map(each -> each.generation().cluster()).distinct().toList();
  }

  /** The base to which the numbers last jumped, or 0. Each jump is followed by a snapshot. */
  public long lastJump() throws IOException {
    return ofLastSnapshot((floor, _) -> floor);
  }

  /** The same, or the base of the last snapshot's time if that is higher. */
  public long highestBase() throws IOException {
    return ofLastSnapshot((floor, timeMs) -> Math.max(floor, Restore.base(timeMs)));
  }

  private long ofLastSnapshot(LongBinaryOperator ofFloorAndTime) throws IOException {
    for (ArchivedSnapshot snapshot : ArchiveIndex.read(store).snapshots().reversed()) {
      try {
        return ofFloorAndTime.applyAsLong(snapshot.head(store).floor(), snapshot.timeMs());
      } catch (DamagedArchiveException _) {
        // The one before says nearly as much.
      }
    }
    return 0;
  }

  /**
   * Reads a state.
   *
   * @throws DamagedArchiveException naming a file that it needs and cannot read
   * @throws TidemarkException if the archive has no such state
   */
  public ArchivedState read(Wanted wanted) throws IOException {
    for (int attempt = 1; ; attempt++) {
      ArchiveIndex index = ArchiveIndex.read(store);
      var reading = new Reading(ofOneCluster(index, wanted), wanted);
      Optional<ArchivedState> state = reading.run();
      String damage = reading.damage;
      if (damage == null) {
        return state.orElseThrow(() -> nothingKept(reading.index));
      }
      if (attempt == ATTEMPTS || index.equals(ArchiveIndex.read(store))) {
        return state.filter(_ -> wanted.upToDamage()).orElseThrow(() -> refusal(damage, state));
      }
    }
  }

  private static TidemarkException nothingKept(ArchiveIndex index) {
    return new TidemarkException(
        ErrorCode.NOT_FOUND,
        index.snapshots().isEmpty()
            ? "that store has no archive"
            : "the archive goes back only to %s. The coordinators' --history says how much it keeps"
                .formatted(Instant.ofEpochMilli(index.snapshots().getFirst().timeMs())));
  }

  private static DamagedArchiveException refusal(String damage, Optional<ArchivedState> before) {
    return new DamagedArchiveException(
        "the archive is damaged: %s. %s"
            .formatted(
                damage,
                before
                    .map(
                        state ->
                            "Add --up-to-damage to restore the state of %s, and lose all later changes"
                                .formatted(Instant.ofEpochMilli(state.timeMs())))
                    .orElse("No earlier state can be read either")));
  }

  /**
   * A restore takes the marks of the clusters that it replaces. If two still have theirs, the later
   * one may be a collection that a client made on empty coordinators, and not what is wanted.
   */
  private ArchiveIndex ofOneCluster(ArchiveIndex index, Wanted wanted) throws IOException {
    List<Long> all = clustersIn(index);
    if (wanted.cluster() != 0 && all.contains(wanted.cluster())) {
      return index.only(generation -> generation.cluster() == wanted.cluster());
    }
    List<Long> choices =
        wanted.cluster() != 0 ? all : all.stream().filter(store.marked()::contains).toList();
    if (choices.size() < (wanted.cluster() != 0 ? 1 : 2)) {
      return index;
    }
    throw new TidemarkException(
        ErrorCode.CONFLICT,
        "name one of the clusters that have an archive in this store with --of-cluster: "
            + all.stream()
                .map(cluster -> describe(index, cluster))
                .collect(Collectors.joining(", ")));
  }

  private static String describe(ArchiveIndex index, long cluster) {
    long atMs = index.only(each -> each.cluster() == cluster).snapshots().getLast().timeMs();
    return "%x (last snapshot at %s)".formatted(cluster, Instant.ofEpochMilli(atMs));
  }

  /** One attempt, from the newest snapshot that is early enough and can be read. */
  private final class Reading {
    final ArchiveIndex index;
    private final long atMs;
    private final boolean isOfNamedCluster;

    /** Why the state that was reached may be earlier than the one that is wanted. */
    @Nullable String damage;

    Reading(ArchiveIndex index, Wanted wanted) {
      this.index = index;
      this.atMs = wanted.atMs();
      this.isOfNamedCluster = wanted.cluster() != 0;
    }

    Optional<ArchivedState> run() throws IOException {
      List<ArchivedSnapshot> early =
          index.snapshots().stream().filter(each -> each.timeMs() <= atMs).toList();
      String unreadable = null;
      for (ArchivedSnapshot snapshot : early.reversed()) {
        try {
          var replay = new LogReplay(store, snapshot, atMs);
          ArchivedSnapshot newest = early.getLast();
          boolean passesNewest =
              snapshot.generation().equals(newest.generation())
                  && replay.catalog.position() >= newest.position();
          damage = passesNewest ? replay.damage : unreadable;
          return Optional.of(conclude(snapshot.generation(), replay));
        } catch (DamagedArchiveException e) {
          unreadable = Objects.requireNonNullElse(unreadable, e.getMessage());
        }
      }
      damage = index.snapshots().isEmpty() ? withoutSnapshot(index) : unreadable;
      return Optional.empty();
    }

    private ArchivedState conclude(Generation generation, LogReplay replay) throws IOException {
      var notes = new ArrayList<String>();
      ArchiveIndex later = index.only(each -> each.compareTo(generation) > 0);
      if (damage == null && !replay.reachedTime) {
        Optional<ArchivedSnapshot> next = later.snapshots().stream().findFirst();
        next.ifPresent(it -> requireUnpruned(generation, it));
        damage = withoutSnapshot(later);
        if (next.isPresent() && !isUnchangedUntil(next.get(), generation, replay)) {
          String gap =
              "has no record of changes between %s and %s"
                  .formatted(
                      Instant.ofEpochMilli(replay.timeMs),
                      Instant.ofEpochMilli(next.get().timeMs()));
          // What a history lacked at its end is lost, and in no later state either.
          if (damage == null && next.get().generation().sharesHistoryWith(generation)) {
            damage = "it " + gap;
          } else {
            notes.add("The archive " + gap + ".");
          }
        }
      }
      boolean isConfirmed = replay.reachedTime || !later.snapshots().isEmpty();
      if (!isConfirmed) {
        Optional<ExpectedEnd> expected = expectedEnd(generation);
        isConfirmed = expected.filter(end -> end.coversChangeAt(replay.timeMs)).isPresent();
        if (damage == null) {
          damage =
              expected
                  .flatMap(end -> end.shortfall(generation, replay.catalog.position(), atMs))
                  .orElse(null);
        }
      }
      if (atMs == Wanted.LATEST.atMs()
          && !index.snapshots().getFirst().generation().sharesHistoryWith(generation)) {
        notes.add(
            "A new history began at %s. The one before is still kept, and --at reaches it."
                .formatted(Instant.ofEpochMilli(generation.historyMs())));
      }
      if (damage != null) {
        notes.add("Later changes are lost, since " + damage + ".");
      }
      return new ArchivedState(
          replay.catalog.image(), generation.cluster(), replay.timeMs, isConfirmed, notes);
    }

    /** Whether the next generation shows that the catalog stayed as it is up to the wanted time. */
    private boolean isUnchangedUntil(ArchivedSnapshot next, Generation read, LogReplay replay)
        throws IOException {
      long position = replay.catalog.position();
      if (!next.generation().sharesHistoryWith(read)) {
        return false;
      }
      // A skip's base tells its time, unless it leapt ahead of the clock.
      return atMs <= replay.timeMs
          || next.position() == position
          || next.image(store).provenance().restarts().stream()
              .filter(restart -> restart.position() == position)
              .mapToLong(Provenance.Restart::base)
              .anyMatch(base -> Restore.base(atMs) < base && base <= Restore.base(next.timeMs()));
    }

    /** A restored cluster's word counts too, as all its generations may be what is missing. */
    private Optional<ExpectedEnd> expectedEnd(Generation last) throws IOException {
      List<Long> others = isOfNamedCluster ? List.of() : store.marked();
      return ExpectedEnd.among(
          heard, cluster -> cluster == last.cluster() || others.contains(cluster));
    }

    /** An earlier history outlasts the first states of the next, and must not pass for those. */
    private void requireUnpruned(Generation read, ArchivedSnapshot next) {
      if (!next.generation().sharesHistoryWith(read) && next.generation().historyMs() < atMs) {
        throw nothingKept(index.only(next.generation()::sharesHistoryWith));
      }
    }

    /**
     * A generation has a log only after its first snapshot, so a log alone shows a loss. But not at
     * the start of a history that goes on, where it is what pruning has left.
     */
    private @Nullable String withoutSnapshot(ArchiveIndex later) throws IOException {
      for (Generation generation : later.generations()) {
        if (!later.only(generation::equals).snapshots().isEmpty()) {
          break;
        }
        List<ArchivedSnapshot> ofHistory = index.only(generation::sharesHistoryWith).snapshots();
        boolean isPruned =
            !ofHistory.isEmpty() && ofHistory.getFirst().generation().compareTo(generation) > 0;
        if (!isPruned && !LogPart.beyond(store, generation, 0).isEmpty()) {
          return generation.claimKey() + ".*.snapshot-* is missing";
        }
      }
      return null;
    }
  }
}
