package dev.tidemark.coordinator;

import dev.tidemark.coordinator.group.Member;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.store.LeaseNote;
import dev.tidemark.wire.WireOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How to run one coordinator.
 *
 * @param id this one's id among {@code members}
 * @param members the whole group of one, three or five, the same for each of them
 * @param listen the {@code host:port} to bind, or null for its own address in {@code members}
 * @param admin the {@code host:port} for health checks and metrics, or null for none
 * @param snapshotEvery the fewest log entries between two snapshots
 * @param joining null for a cluster on its own, and for the first cell
 * @param history how long the archive keeps every state. With zero it keeps only the latest.
 * @param storeLease how long it acknowledges changes after a look in the store
 * @param awaitsStore whether a group replies only once the archive has a change. That survives the
 *     loss of all its disks, but each write then waits for the store, so it is off by default. A
 *     lone coordinator always waits. See journal/replying-from-the-archive.md.
 */
public record CoordinatorConfig(
    String id,
    List<Member> members,
    Path directory,
    @Nullable String listen,
    @Nullable String admin,
    PlannerSettings planner,
    int snapshotEvery,
    WireOptions wire,
    @Nullable Joining joining,
    Duration history,
    Duration storeLease,
    boolean awaitsStore) {

  /**
   * Makes the group one more cell of a service.
   *
   * @param first the addresses of the first cell's coordinators
   */
  public record Joining(String cell, List<String> first) {
    public Joining {
      first = List.copyOf(first);
      if (cell.equals(CellId.FIRST.name())) {
        throw new IllegalArgumentException("the first cell joins no other, so choose another name");
      }
    }
  }

  public static final int DEFAULT_SNAPSHOT_EVERY = 20_000;

  /** The archive of a sound group lags by up to a second, which must not end the lease. */
  private static final Duration SHORTEST_LEASE = Duration.ofSeconds(3);

  public CoordinatorConfig {
    members = List.copyOf(members);
    if (!Set.of(1, 3, 5).contains(members.size())) {
      throw new IllegalArgumentException(
          "a group has one, three or five coordinators, not " + members.size());
    }
    if (members.stream().map(Member::id).distinct().count() < members.size()
        || members.stream().map(Member::address).distinct().count() < members.size()) {
      throw new IllegalArgumentException("two members share an id or an address: " + members);
    }
    if (members.stream().noneMatch(member -> member.id().equals(id))) {
      throw new IllegalArgumentException("'" + id + "' is not among the members " + members);
    }
    if (snapshotEvery < 1) {
      throw new IllegalArgumentException("snapshots must be at least one entry apart");
    }
    if (storeLease.compareTo(SHORTEST_LEASE) < 0) {
      throw new IllegalArgumentException(
          "--store-lease must be at least " + SHORTEST_LEASE.toSeconds() + "s");
    }
  }

  /** One that acknowledges changes as it does by default. */
  public CoordinatorConfig(
      String id,
      List<Member> members,
      Path directory,
      @Nullable String listen,
      @Nullable String admin,
      PlannerSettings planner,
      int snapshotEvery,
      WireOptions wire,
      @Nullable Joining joining,
      Duration history) {
    this(
        id,
        members,
        directory,
        listen,
        admin,
        planner,
        snapshotEvery,
        wire,
        joining,
        history,
        LeaseNote.DEFAULT,
        false);
  }

  /** A coordinator with every default. */
  public static CoordinatorConfig of(String id, List<Member> members, Path directory) {
    return new CoordinatorConfig(
        id,
        members,
        directory,
        null,
        null,
        PlannerSettings.DEFAULTS,
        DEFAULT_SNAPSHOT_EVERY,
        WireOptions.DEFAULT,
        null,
        Duration.ZERO);
  }
}
