package dev.tidemark.core.keeper;

import static java.util.function.Predicate.not;

import dev.tidemark.core.keeper.ParkedSlice.State;
import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The versions that pinned cursors keep on this node's disk. A slice with a {@link Lease} is parked
 * when neither the planner nor {@link KeptSlices} keeps it: its marks are written out, and each of
 * its objects leaves a file behind when it is freed. A buffer cannot go to the disk, so the entries
 * that a pin reads are then built into segments, straight into files. So a parked pin holds no
 * memory, and needs none to be parked.
 *
 * <p>Past the quota, the slice that was parked first goes.
 */
final class Parking<S> {
  /** The names of a parked slice's segments stay on the heap, so their number is bounded too. */
  static final int MAX_SLICES = 16_384;

  private static final Set<State> LET_GO = Set.of(State.KEPT, State.BUILDING, State.PARKED);

  private record Held(List<ParkedSlice> slices, long expiresAtMs) {}

  private final ViewKeeper.Io<S> io;
  private final long quotaBytes;

  /** The one that expires first is first. */
  private final SequencedMap<Lease.Id, Held> leases = new LinkedHashMap<>();

  /** The same, for searches to look up. */
  private final Map<Lease.Id, Held> published = new ConcurrentHashMap<>();

  /** The open slices of those that are not parked yet. Searches read it too. */
  private final Map<ParkedSlice, PinnedSnapshot<S>> sources = new ConcurrentHashMap<>();

  private final SequencedSet<ParkedSlice> parked = new LinkedHashSet<>();

  /** How many parked slices have each object, and those of them that have left a file. */
  private final Map<StoredObject, Integer> references = new HashMap<>();

  private final Set<StoredObject> filed = new HashSet<>();
  private long bytes;

  Parking(ViewKeeper.Io<S> io, long quotaBytes) {
    this.io = io;
    this.quotaBytes = quotaBytes;
  }

  /** {@code open} gives the assigned slice that has some views at its length, if there is one. */
  void lease(Lease lease, Function<SliceId, @Nullable PinnedSnapshot<S>> open, long nowMs) {
    var slices = new ArrayList<ParkedSlice>();
    for (SliceId views : lease.views()) {
      ParkedSlice slice = find(lease.id(), views);
      PinnedSnapshot<S> snapshot = slice == null ? open.apply(views) : null;
      if (snapshot != null) {
        slice = snapshot.toPark(lease.length());
        sources.put(slice, snapshot);
      }
      if (slice != null) {
        slice.leases++;
        slices.add(slice);
      }
    }
    replace(lease.id(), slices.isEmpty() ? null : new Held(slices, nowMs + Lease.LASTS_MS));
  }

  private void replace(Lease.Id id, @Nullable Held next) {
    Held held = leases.remove(id);
    published.compute(id, (_, _) -> next);
    if (next != null) {
      leases.put(id, next);
    }
    for (ParkedSlice slice : held == null ? List.<ParkedSlice>of() : held.slices()) {
      if (--slice.leases == 0) {
        PinnedSnapshot<S> source = sources.remove(slice);
        if (source != null) {
          source.leased.remove(slice.length());
        }
        unpark(slice);
      }
    }
  }

  /** The slice that a lease has for these views, if the planner has let go of it. */
  @Nullable ParkedSlice find(Lease.Id id, SliceId views) {
    Held held = leases.get(id);
    return held == null
        ? null
        : held.slices().stream()
            .filter(slice -> LET_GO.contains(slice.state))
            .filter(slice -> slice.serves(views))
            .findFirst()
            .orElse(null);
  }

  /** The open slice that a lease has for these views and this length. Any thread may call it. */
  @Nullable PinnedSnapshot<S> findOpen(Lease.Id id, SliceId views, long length) {
    Held held = published.get(id);
    for (ParkedSlice slice : held == null ? List.<ParkedSlice>of() : held.slices()) {
      if (slice.length() == length && slice.serves(views)) {
        return sources.get(slice);
      }
    }
    return null;
  }

  /**
   * Parks an open slice at each leased length above {@code after}. It still has its objects.
   *
   * @param entries all that follow the slice, up to {@code held}
   */
  void park(PinnedSnapshot<S> base, long after, long held, List<TailEntry> entries) {
    List<TailEntry> own = TailEntry.cutTo(base.id().shards(), entries);
    var toBuild = new ArrayList<ParkedSlice>();
    Collection<ParkedSlice> leased = base.leased.tailMap(after, false).values();
    for (ParkedSlice slice : leased) {
      sources.remove(slice);
      if (slice.length() > held) {
        slice.state = State.GONE;
      } else if (TailEntry.countThrough(own, slice.length()) == 0) {
        enter(slice, base, base.patched, io.park(slice, base.opened()));
      } else {
        slice.state = State.BUILDING;
        toBuild.add(slice);
      }
    }
    leased.clear();
    if (!toBuild.isEmpty()) {
      base.references.acquire();
      io.parkTails(new TailsToPark<>(base, own, toBuild));
    }
  }

  /** Those that could not be built end their pins. */
  void built(TailsToPark<S> job, List<TailsToPark.Built> results) {
    var inMemory = new HashSet<>(Piece.objectsOf(job.base().patched));
    job.slices().forEach(slice -> slice.state = State.GONE);
    for (TailsToPark.Built each : results) {
      enter(each.slice(), job.base(), each.pieces(), each.marksBytes());
      Piece.objectsOf(each.pieces()).stream().filter(not(inMemory::contains)).forEach(this::keeps);
    }
    job.slices().stream().filter(slice -> slice.leases == 0).forEach(this::unpark);
    job.base().release();
  }

  private void enter(ParkedSlice slice, PinnedSnapshot<S> base, List<Piece> built, long marks) {
    slice.consistOf(base.pieces(), built);
    slice.state = State.PARKED;
    parked.add(slice);
    slice.objects().forEach(object -> references.merge(object, 1, Integer::sum));
    slice.marksBytes = marks;
    bytes += marks;
  }

  /** An object is about to be freed. Says whether it must leave a file behind. */
  boolean keeps(StoredObject object) {
    boolean kept = references.containsKey(object);
    if (kept && filed.add(object)) {
      bytes += object.length();
    }
    return kept;
  }

  void pageEnded(ParkedSlice slice) {
    slice.pages--;
    if (slice.state == State.ENDING) {
      unpark(slice);
    }
  }

  void advance(long nowMs) {
    while (!leases.isEmpty() && leases.firstEntry().getValue().expiresAtMs() <= nowMs) {
      replace(leases.firstEntry().getKey(), null);
    }
    while ((bytes > quotaBytes || parked.size() > MAX_SLICES)
        && parked.getFirst().state == State.PARKED) {
      unpark(parked.getFirst());
    }
  }

  private void unpark(ParkedSlice slice) {
    if (!parked.contains(slice)) {
      return;
    }
    slice.state = slice.pages > 0 ? State.ENDING : State.GONE;
    if (slice.state == State.GONE) {
      parked.remove(slice);
      bytes -= slice.marksBytes;
      io.unpark(slice);
      slice.objects().forEach(this::release);
    }
  }

  private void release(StoredObject object) {
    if (references.merge(object, -1, (count, _) -> count == 1 ? null : count - 1) == null
        && filed.remove(object)) {
      bytes -= object.length();
      io.delete(object);
    }
  }

  long bytes() {
    return bytes;
  }
}
