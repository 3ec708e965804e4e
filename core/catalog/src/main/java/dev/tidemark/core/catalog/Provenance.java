package dev.tidemark.core.catalog;

import dev.tidemark.model.FeatureLevels;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which store a catalog's files are in, and where its history comes from. Processes and commands
 * compare these, and infer none of them from times or names.
 *
 * @param store the random number that marks its store, or 0 until a worker has marked one
 * @param stamp tells that store from copies of it, or 0. A fork forgets it, as it may be too old.
 * @param restoredFrom the backup that it was filled from
 * @param beside holds its place in what 0.6.0 stored, and decides nothing
 * @param forks each time that its group was forced, and so may have lost its log's end
 * @param succeeds the clusters whose place it took when it was filled from their archive. Their
 *     running nodes and workers pass to it.
 * @param restarts the times that a majority of its group started, perhaps on old disks. Feature
 *     level 1 keeps only the last few.
 * @param hasEveryRestart whether none was forgotten, though they are as many as level 1 keeps
 */
public record Provenance(
    long store,
    long stamp,
    @Nullable BackupId restoredFrom,
    List<Long> beside,
    List<Fork> forks,
    List<Long> succeeds,
    List<Restart> restarts,
    boolean hasEveryRestart) {
  private static final int RESTARTS_KEPT = 16;

  public Provenance {
    restarts = Objects.requireNonNullElse(restarts, List.of()); // Format 4.
    succeeds = Objects.requireNonNullElse(succeeds, List.of()); // Format 4.
  }

  /** Of a catalog that has recorded nothing, which none before format 4 has. */
  public static final Provenance NONE =
      new Provenance(0, 0, null, List.of(), List.of(), List.of(), List.of(), false);

  /**
   * Tells one backup from every other, those of the same cluster too.
   *
   * @param ancestor the service in which the restored first cell took a place, or 0 in a copy and
   *     in a later cell
   * @param replaces empty if it inherited that service's identity. Otherwise it has one of its own
   *     until a cell of that service, or of these clusters, joins it.
   */
  public record BackupId(
      long cluster, long position, long takenAtMs, long ancestor, List<Long> replaces) {
    public BackupId {
      replaces = Objects.requireNonNullElse(replaces, List.of()); // Formats 1 to 4.
    }

    public BackupId(long cluster, long position, long takenAtMs) {
      this(cluster, position, takenAtMs, 0, List.of());
    }

    private BackupId alone() {
      return new BackupId(cluster, position, takenAtMs);
    }
  }

  public boolean isRestoredFrom(BackupId backup) {
    return restoredFrom != null && restoredFrom.alone().equals(backup.alone());
  }

  /** As in {@link BackupId}. */
  public List<Long> replaces() {
    return restoredFrom == null ? List.of() : restoredFrom.replaces();
  }

  /** As in {@link BackupId}, or 0 if the catalog was not restored. */
  public long ancestor() {
    return restoredFrom == null ? 0 : restoredFrom.ancestor();
  }

  /**
   * The catalog went on from {@code position}, with its numbers at {@code base}.
   *
   * @param order the base that it was asked for, which names it. A clock gave that.
   * @param wasNew whether it knew of no collection, past or present, by then
   */
  public record Fork(long position, long base, long order, boolean wasNew) {}

  /** The catalog went on from {@code position}, and its numbers skipped to {@code base}. */
  public record Restart(long position, long base) {}

  /** What a restore puts into the image that it sends. */
  public static Provenance ofRestore(BackupId backup) {
    return new Provenance(0, 0, backup, List.of(), List.of(), List.of(), List.of(), false);
  }

  public Provenance succeeding(List<Long> clusters) {
    return new Provenance(
        store, stamp, restoredFrom, beside, forks, clusters, restarts, hasEveryRestart);
  }

  public Provenance inStore(long number) {
    return new Provenance(
        number, stamp, restoredFrom, beside, forks, succeeds, restarts, hasEveryRestart);
  }

  Provenance stamped(long latest) {
    return new Provenance(
        store, latest, restoredFrom, beside, forks, succeeds, restarts, hasEveryRestart);
  }

  /** A restore leaves the store as it is, and with it the files that a fork has lost track of. */
  public Provenance restoredFrom(Provenance backup) {
    return new Provenance(
        store,
        stamp,
        backup.restoredFrom,
        backup.beside,
        forks,
        backup.succeeds,
        restarts,
        hasEveryRestart);
  }

  /** The last collection id of a catalog that has made none. A fork raises it with the rest. */
  public long lastIdWhileNew() {
    return !forks.isEmpty() && forks.getLast().wasNew() ? forks.getLast().base() : 0;
  }

  public Provenance forked(Fork fork) {
    return new Provenance(
        store,
        0,
        restoredFrom,
        beside,
        Stream.concat(forks.stream(), Stream.of(fork)).toList(),
        succeeds,
        restarts,
        hasEveryRestart);
  }

  Provenance restarted(Restart restart, int level) {
    boolean keepsAll = level >= FeatureLevels.SECOND;
    int forgotten = keepsAll || restarts.size() < RESTARTS_KEPT ? 0 : 1;
    return new Provenance(
        store,
        stamp,
        restoredFrom,
        beside,
        forks,
        succeeds,
        Stream.concat(restarts.stream().skip(forgotten), Stream.of(restart)).toList(),
        hasEveryRestart || (keepsAll && restarts.size() == RESTARTS_KEPT - 1));
  }

  /** Whether a restart since the catalog had this floor went on from before this position. */
  public boolean hasLost(long position, long floor) {
    return restarts.stream().anyMatch(each -> each.base() > floor && each.position() < position);
  }

  /** Whether it remembers every restart since the catalog had this floor. */
  public boolean knowsRestartsSince(long floor) {
    return hasEveryRestart
        || restarts.size() < RESTARTS_KEPT
        || restarts.getFirst().base() <= floor;
  }

  /** The base of the last restart, or 0. */
  public long lastRestart() {
    return restarts.isEmpty() ? 0 : restarts.getLast().base();
  }

  /** Whether the restart of this base, if it is not 0, is known to be of another history. */
  public boolean lacksRestart(long base) {
    return base != 0
        && knowsRestartsSince(base)
        && restarts.stream().noneMatch(each -> each.base() == base);
  }

  /** Whether it has had the fork that was asked for at this base. */
  public boolean hasForked(long order) {
    return forks.stream().anyMatch(fork -> fork.order() == order);
  }

  /** The first upload epoch after the last fork, or 0. */
  public long unbrokenSince() {
    return forks.isEmpty() ? 0 : forks.getLast().base();
  }

  private boolean hasBreaksOf(Provenance earlier) {
    return forks.containsAll(earlier.forks)
        && (earlier.restarts.isEmpty() || restarts.contains(earlier.restarts.getLast()));
  }

  /**
   * Whether {@code later} is known to have all that {@code earlier} had. Both are images of one
   * cluster. Positions compare only within one history: a group that returns to other disks may
   * have a longer log with none of the backup's last writes ({@code BackupTest}).
   */
  public static boolean continues(CatalogImage later, CatalogImage earlier) {
    return later.provenance().hasBreaksOf(earlier.provenance())
        && later.position() >= earlier.position()
        && later.provenance().knowsRestartsSince(earlier.floor())
        && !later.provenance().hasLost(earlier.position(), earlier.floor())
        && later.provenance().forks().stream()
            .filter(fork -> !earlier.provenance().forks().contains(fork))
            .allMatch(fork -> fork.position() >= earlier.position());
  }
}
