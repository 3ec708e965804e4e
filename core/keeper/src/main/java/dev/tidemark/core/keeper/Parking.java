package dev.tidemark.core.keeper;

import dev.tidemark.core.keeper.ParkedSlice.State;
import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The versions that pinned cursors keep on this node's disk. A slice with a {@link Lease} is parked
 * when the planner lets go of it: its marks are written out, and each of its objects leaves a file
 * behind when it is freed. So a pin holds no memory, and nothing ever waits for one.
 *
 * <p>Past the quota, the slice that was parked first goes.
 */
final class Parking<S> {
  /** The names of a parked slice's segments stay on the heap, so their number is bounded too. */
  static final int MAX_SLICES = 16_384;

  private record Held(List<ParkedSlice> slices, long expiresAtMs) {}

  private final ViewKeeper.Io<S> io;
  private final long quotaBytes;

  /** The one that expires first is first. */
  private final SequencedMap<Lease.Id, Held> leases = new LinkedHashMap<>();

  private final SequencedSet<ParkedSlice> parked = new LinkedHashSet<>();

  /** How many parked slices have each object, and those of them that have left a file. */
  private final Map<StoredObject, Integer> references = new HashMap<>();

  private final Set<StoredObject> filed = new HashSet<>();
  private long bytes;

  Parking(ViewKeeper.Io<S> io, long quotaBytes) {
    this.io = io;
    this.quotaBytes = quotaBytes;
  }

  /** {@code open} gives the assigned slice that has some views, if there is one. */
  void lease(Lease lease, Function<SliceId, @Nullable PinnedSnapshot<S>> open, long nowMs) {
    var slices = new ArrayList<ParkedSlice>();
    for (SliceId views : lease.views()) {
      ParkedSlice slice = find(lease.id(), views);
      PinnedSnapshot<S> snapshot = slice == null ? open.apply(views) : null;
      if (snapshot != null) {
        slice = snapshot.toPark();
      }
      if (slice != null) {
        slice.leases++;
        slices.add(slice);
      }
    }
    end(lease.id());
    if (!slices.isEmpty()) {
      leases.put(lease.id(), new Held(slices, nowMs + Lease.LASTS_MS));
    }
  }

  private void end(Lease.Id id) {
    Held held = leases.remove(id);
    for (ParkedSlice slice : held == null ? List.<ParkedSlice>of() : held.slices()) {
      if (--slice.leases == 0) {
        unpark(slice);
      }
    }
  }

  /** The parked slice that a lease has for these views. */
  @Nullable ParkedSlice find(Lease.Id id, SliceId views) {
    Held held = leases.get(id);
    return held == null
        ? null
        : held.slices().stream()
            .filter(slice -> slice.state == State.PARKED && slice.serves(views))
            .findFirst()
            .orElse(null);
  }

  /** An open slice takes no more searches. It still has its objects. */
  void dropped(PinnedSnapshot<S> snapshot) {
    ParkedSlice slice = snapshot.leased;
    if (slice != null && slice.leases > 0) {
      slice.state = State.PARKED;
      parked.add(slice);
      slice.objects().forEach(object -> references.merge(object, 1, Integer::sum));
      slice.marksBytes = io.park(slice, snapshot.opened());
      bytes += slice.marksBytes;
    }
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
      end(leases.firstEntry().getKey());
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
