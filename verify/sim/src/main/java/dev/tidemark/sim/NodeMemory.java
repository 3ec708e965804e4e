package dev.tidemark.sim;

import dev.tidemark.core.keeper.ParkedSlice;
import dev.tidemark.core.keeper.PinnedSnapshot;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.Memory;
import dev.tidemark.sim.Violation.Kind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** What one node process really holds, counted apart from its keeper's ledger and checked. */
final class NodeMemory {
  private final NodeInfo node;
  private final Set<StoredObject> charged = new LinkedHashSet<>();
  private final Set<StoredObject> loaded = new LinkedHashSet<>();

  /** How many open slices and pages use each object. */
  private final Map<StoredObject, Integer> users = new HashMap<>();

  /** The open slices, and how many searches are reading each. */
  private final Map<PinnedSnapshot<?>, Integer> readers = new HashMap<>();

  private final Map<PinnedSnapshot<?>, List<StoredObject>> ofTails = new HashMap<>();

  /** What pinned cursors keep on the disk. */
  private final Map<ParkedSlice, SimEngine.View> parked = new HashMap<>();

  private final Set<StoredObject> kept = new HashSet<>();

  private long bytes;
  private long peakBytes;

  NodeMemory(NodeInfo node) {
    this.node = node;
  }

  void loading(StoredObject object) {
    if (!charged.add(object)) {
      throw breach(Kind.PROTOCOL, "loads " + object.id() + " twice");
    }
    bytes += object.charge();
    peakBytes = Math.max(peakBytes, bytes);
    if (bytes > node.budgetBytes()) {
      throw breach(Kind.BUDGET, "holds " + bytes + " bytes of " + node.budgetBytes());
    }
  }

  void loaded(StoredObject object) {
    loaded.add(object);
  }

  void freeing(StoredObject object, boolean keepFile) {
    if (users.containsKey(object)) {
      throw breach(Kind.FREED_IN_USE, "frees " + object.id() + " under an open slice");
    }
    loaded.remove(object);
    if (keepFile) {
      kept.add(object);
    }
  }

  /** An object was built straight into a file, for pinned cursors. */
  void filed(StoredObject object) {
    kept.add(object);
  }

  void deleted(StoredObject object) {
    if (!kept.remove(object)) {
      throw breach(Kind.PROTOCOL, "deletes " + object.id() + ", which it has not kept");
    }
  }

  void parked(ParkedSlice slice, SimEngine.View view) {
    if (parked.put(slice, view) != null) {
      throw breach(Kind.PROTOCOL, "parks " + slice.id() + " twice");
    }
  }

  void unparked(ParkedSlice slice) {
    viewOf(slice);
    parked.remove(slice);
  }

  SimEngine.View viewOf(ParkedSlice slice) {
    SimEngine.View view = parked.get(slice);
    if (view == null) {
      throw breach(Kind.FREED_IN_USE, "uses " + slice.id() + ", which is not parked");
    }
    return view;
  }

  /** A free has succeeded, or a load has failed. */
  void gone(StoredObject object) {
    if (!charged.remove(object)) {
      throw breach(Kind.PROTOCOL, "frees " + object.id() + ", which it does not hold");
    }
    bytes -= object.charge();
  }

  /** {@code built} are the objects that were made from its tail. */
  void opening(PinnedSnapshot<?> slice, List<StoredObject> built) {

    ofTails.put(slice, built);
    use(built);
    use(slice.objects());
    readers.put(slice, 0);
  }

  void closed(PinnedSnapshot<?> slice) {
    if (!Objects.equals(readers.remove(slice), 0)) {
      throw breach(Kind.FREED_IN_USE, "closes " + slice.id() + " under a search, or twice");
    }
    stopUsing(slice.objects());
    stopUsing(Objects.requireNonNull(ofTails.remove(slice)));
  }

  void use(List<StoredObject> objects) {
    for (StoredObject object : objects) {
      if (!loaded.contains(object)) {
        throw breach(Kind.WRONG_ANSWER, "uses " + object.id() + ", which is not loaded");
      }
      users.merge(object, 1, Integer::sum);
    }
  }

  void stopUsing(List<StoredObject> objects) {
    objects.forEach(object -> users.computeIfPresent(object, (_, n) -> n == 1 ? null : n - 1));
  }

  /** A search or an append starts reading a slice, or with a {@code change} of -1 ends. */
  void reading(PinnedSnapshot<?> slice, int change) {
    if (readers.computeIfPresent(slice, (_, n) -> n + change) == null) {
      throw breach(Kind.FREED_IN_USE, "searches " + slice.id() + ", which is closed");
    }
  }

  /** The lines of tail entries count too, and not only when the node reports. */
  void holdsLines(long lineBytes) {
    if (bytes + lineBytes > node.budgetBytes()) {
      throw breach(Kind.BUDGET, "holds " + (bytes + lineBytes) + " bytes of " + node.budgetBytes());
    }
  }

  void reported(Memory memory, long lineBytes) {
    holdsLines(lineBytes);
    if (memory.residentBytes() != bytes + lineBytes) {
      throw breach(Kind.BUDGET, "reports " + memory + " but holds " + bytes + " bytes");
    }
  }

  Set<StoredObject> charged() {
    return charged;
  }

  Set<StoredObject> loaded() {
    return loaded;
  }

  /** The files that freed objects have left for pinned cursors. */
  Set<StoredObject> kept() {
    return kept;
  }

  long bytes() {
    return bytes;
  }

  long peakBytes() {
    return peakBytes;
  }

  private Violation breach(Kind kind, String what) {
    return new Violation(kind, node.id() + " " + what);
  }
}
