package dev.tidemark.coordinator.group;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Which address holds each seat. The seats never change, so Raft's own membership never does: a
 * replacement is the same member with an empty disk, which the {@link RejoinGuard} makes safe.
 *
 * <p>Members exchange rosters, and for each seat the later generation wins. Replacements are saved
 * before they take effect, and from then on the address that was replaced is refused.
 */
public final class Roster {
  /** The rule for merging, in which the address only breaks a tie between two operators. */
  static final Comparator<Member> SUCCESSION =
      Comparator.comparingLong(Member::generation).thenComparing(Member::address);

  /** The {@link #group} of a member that has yet to join one, and of an operator's command. */
  public static final long NO_GROUP = 0;

  /** The file of an earlier format begins with that number, and has no checksum. */
  private static final int FIRST_CHECKSUMMED = 4;

  private record Saved(long group, List<Member> replacements, boolean filling, long forcedAtMs) {}

  private final Path file;
  private final Member self;
  private final boolean hasRestarted;
  private volatile long group;
  private volatile Map<String, Member> seats;

  /** From joining a group on an empty directory until the log has caught up. */
  private volatile boolean filling;

  private volatile long forcedAtMs;
  private volatile boolean sawFounding;

  /** Not saved: an operator's word holds for the disks that were there when it was given. */
  private final Set<String> givenUp = ConcurrentHashMap.newKeySet();

  private final AtomicReference<SkipOrders> skips = new AtomicReference<>(SkipOrders.NONE);

  private Consumer<List<Member>> watcher = _ -> {};

  /** The configured members, with the replacements that {@code file} records. */
  public Roster(Path file, String self, List<Member> configured) throws IOException {
    this.file = file;
    this.seats = configured.stream().collect(Collectors.toMap(Member::id, member -> member));
    this.self = seat(self);
    if (Files.exists(file)) {
      Saved saved = read(file);
      group = saved.group();
      filling = saved.filling();
      forcedAtMs = saved.forcedAtMs();
      seats = merged(saved.replacements());
    }
    hasRestarted = group != NO_GROUP;
  }

  /** One flipped bit would otherwise make this a member of another cluster, or a whole one. */
  private static Saved read(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    try {
      if (bytes.length > 0 && Format.of(bytes) >= 1 && Format.of(bytes) < FIRST_CHECKSUMMED) {
        write(file, Format.decode(bytes, Saved.class));
        return read(file);
      }
      return Format.unpack(bytes, Saved.class);
    } catch (UncheckedIOException e) {
      throw new IOException(
          "%s is damaged (%s). Put it back, or delete it and start again"
              .formatted(file, Objects.requireNonNull(e.getCause()).getMessage()),
          e);
    }
  }

  private static void write(Path file, Saved saved) throws IOException {
    DurableFiles.replace(file, out -> out.write(Format.pack(saved)));
  }

  /** This process, whether or not it still holds its seat. */
  public Member self() {
    return self;
  }

  /** A random number that tells this group from any other, even one with the same members. */
  public long group() {
    return group;
  }

  /** Whether its directory belonged to a group before this start, and so may be an older copy. */
  public boolean hasRestarted() {
    return hasRestarted;
  }

  /** Whether this process has been in its group from the very beginning. */
  public boolean hasFounded() {
    return sawFounding && !hasRestarted;
  }

  void seeFounding() {
    sawFounding = true;
  }

  public boolean isForeign(long otherGroup) {
    return group != NO_GROUP && otherGroup != NO_GROUP && otherGroup != group;
  }

  /** Saves which group this directory belongs to from now on. */
  synchronized void join(long newGroup) throws IOException {
    save(newGroup, seats, true, forcedAtMs);
    filling = true;
    group = newGroup;
    watcher.accept(members());
  }

  /**
   * Whether the directory was empty or damaged, and so cannot tell what its seat once confirmed.
   */
  public boolean isBlank() {
    return group == NO_GROUP || filling;
  }

  /** Saves that the log has lost entries, and so is worth no more than an empty one. */
  public synchronized void markBlank() throws IOException {
    save(group, seats, true, forcedAtMs);
    filling = true;
  }

  /** Saves that the log has caught up, and is as good as any other from now on. */
  public synchronized void markWhole() throws IOException {
    if (filling) {
      save(group, seats, false, forcedAtMs);
      filling = false;
    }
  }

  /**
   * The time of day at which the group last went on without something that it may have
   * acknowledged, such as a disk that it needed, or 0.
   */
  public long forcedAtMs() {
    return forcedAtMs;
  }

  /** Saves a {@link #forcedAtMs}, if it is of this group and later than the one that is known. */
  public synchronized void forced(long ofGroup, long atMs) throws IOException {
    if (!isForeign(ofGroup) && atMs > forcedAtMs) {
      save(group, seats, filling, atMs);
      forcedAtMs = atMs;
    }
  }

  /** Saves a new {@link #forcedAtMs}, and returns it. */
  public synchronized long forceNow() throws IOException {
    forced(group, Math.max(System.currentTimeMillis(), forcedAtMs + 1));
    return forcedAtMs;
  }

  public SkipOrders skips() {
    return Objects.requireNonNull(skips.get());
  }

  public SkipOrders orderSkip() {
    return skips.updateAndGet(known -> known.order(System.currentTimeMillis()));
  }

  public void learn(long ofGroup, SkipOrders heard) {
    if (!isForeign(ofGroup)) {
      skips.accumulateAndGet(heard, SkipOrders::merge);
    }
  }

  public void giveUp(Set<String> ids) {
    ids.stream().filter(seats::containsKey).forEach(givenUp::add);
  }

  /** The seat has a whole disk again, so that losing it would be a new matter. */
  void found(String id) {
    givenUp.remove(id);
  }

  public Set<String> givenUp() {
    return Set.copyOf(givenUp);
  }

  public List<Member> members() {
    return seats.values().stream().sorted(Comparator.comparing(Member::id)).toList();
  }

  public Coordinators coordinators() {
    return new Coordinators(group, Member.addresses(members()));
  }

  public boolean isAlone() {
    return seats.size() == 1;
  }

  public List<Member> others() {
    return members().stream().filter(member -> !member.id().equals(self.id())).toList();
  }

  public Member seat(String id) {
    return Objects.requireNonNull(seats.get(id), id);
  }

  /** Whether {@code member}'s seat is held by its address. */
  public boolean seats(Member member) {
    Member holder = seats.get(member.id());
    return holder != null && holder.address().equals(member.address());
  }

  /** Takes over the replacements in another roster. */
  public synchronized void merge(long otherGroup, List<Member> other) throws IOException {
    if (isForeign(otherGroup)) {
      return;
    }
    Map<String, Member> merged = merged(other);
    if (!merged.equals(seats)) {
      save(group, merged, filling, forcedAtMs);
      seats = merged;
      watcher.accept(members());
    }
  }

  /**
   * Tells {@code newWatcher} of the members now, on joining a group, and after each replacement.
   */
  public synchronized void watch(Consumer<List<Member>> newWatcher) {
    watcher = newWatcher;
    watcher.accept(members());
  }

  private void save(long ofGroup, Map<String, Member> members, boolean stillFilling, long forcedMs)
      throws IOException {
    var saved =
        new Saved(
            ofGroup,
            members.values().stream().filter(m -> m.generation() > 0).toList(),
            stillFilling,
            forcedMs);
    write(file, saved);
  }

  private Map<String, Member> merged(List<Member> other) {
    Map<String, Member> merged = new HashMap<>(seats);
    for (Member member : other) {
      if (member.generation() > 0) {
        merged.computeIfPresent(
            member.id(), (_, held) -> SUCCESSION.compare(member, held) > 0 ? member : held);
      }
    }
    return merged;
  }
}
