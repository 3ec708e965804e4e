package dev.tidemark.core.planner.state;

import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The slices and staged changes that one replica is to hold, and what their objects come to.
 * Versions share nearly all their pieces, so adding or removing a slice reads only those that
 * differ.
 */
public final class HeldObjects {
  /** Some shards of one version. */
  public static final class Slice {
    private final SliceId id;
    private final Version version;
    private long askedIn = Long.MAX_VALUE;
    private boolean ready;

    /** The last two versions that it was found to be of, which are mostly current and next. */
    private long seenIn;

    private long seenBefore;

    private Slice(Version version, ShardSet shards) {
      this.id = SliceId.of(version, shards);
      this.version = version;
      seenIn = version.number();
      seenBefore = seenIn;
    }

    /** Whether it is exactly what a version has for its shards. */
    public boolean isOf(Version other) {
      long number = other.number();
      if (number == seenIn || number == seenBefore) {
        return true;
      }
      if (number < id.viewVersion() || !id.isOf(other)) {
        return false;
      }
      seenBefore = seenIn;
      seenIn = number;
      return true;
    }

    /** Whether the node's last report has it open. */
    boolean isReady() {
      return ready;
    }

    public SliceId id() {
      return id;
    }

    /** The first version for which it was held. */
    public Version version() {
      return version;
    }

    /** The command that first asked for it. An older report says nothing of it. */
    public long askedIn() {
      return askedIn;
    }

    public void askedIn(long command) {
      askedIn = Math.min(askedIn, command);
    }

    public List<StoredObject> objects() {
      return version.piecesOf(id.shards()).stream()
          .flatMap(piece -> piece.content().objects().stream())
          .toList();
    }

    private List<StoredObject> objectsOf(long segment) {
      Piece piece = version.all().find(segment);
      return piece != null && piece.shards().intersects(id.shards())
          ? piece.content().objects()
          : List.of();
    }
  }

  /** The objects of a waiting change that some shards need. */
  public record Stage(Waiting change, ShardSet shards, List<StoredObject> objects) {
    /** A seal that is in the log reaches the node with its version, and takes no time to load. */
    boolean needsLoading() {
      for (StoredObject object : objects) {
        if (!object.inLog()) {
          return true;
        }
      }
      return false;
    }
  }

  /** Replaced whenever it changes, so it can be given out and compared as it is. */
  private List<Slice> slices = List.of();

  private final Map<Long, Stage> stages = new LinkedHashMap<>();

  /** One for each stage that has the object, and one for all the slices that do. */
  private final Map<StoredObject, Integer> references = new HashMap<>();

  private List<SliceId> ready = List.of();
  private long bytes;
  private long replacementBytes;

  /** Takes in which slices the node has open. */
  void reported(List<SliceId> open) {
    ready = open;
    for (Slice slice : slices) {
      slice.ready = open.contains(slice.id);
    }
  }

  /** The charge of all its objects. */
  public long bytes() {
    return bytes;
  }

  /** The charge of the staged compactions and swaps. */
  public long replacementBytes() {
    return replacementBytes;
  }

  /** What {@code objects} would add to {@link #bytes}. */
  public long bytesToAdd(Collection<StoredObject> objects) {
    long added = 0;
    for (StoredObject object : objects) {
      added += references.containsKey(object) ? 0 : object.charge();
    }
    return added;
  }

  public Set<StoredObject> objects() {
    return Collections.unmodifiableSet(references.keySet());
  }

  public List<Slice> slices() {
    return slices;
  }

  /** Those that the node is told to load. */
  public List<Stage> stages() {
    if (stages.isEmpty()) {
      return List.of();
    }
    List<Stage> loading = List.of();
    for (Stage stage : stages.values()) {
      if (stage.needsLoading()) {
        loading = loading.isEmpty() ? new ArrayList<>() : loading;
        loading.add(stage);
      }
    }
    return loading;
  }

  /** The stage of a change, if these shards need any of it and it has room. */
  @Nullable Stage stageOf(Waiting change) {
    return stages.get(change.number());
  }

  public @Nullable Slice find(Version version, ShardSet shards) {
    for (int at = slices.size() - 1; at >= 0; at--) {
      Slice slice = slices.get(at);
      if (slice.id.shards().equals(shards) && slice.isOf(version)) {
        return slice;
      }
    }
    return null;
  }

  /** The slice of these shards, which is added unless it is held already. */
  public Slice add(Version version, ShardSet shards) {
    Slice slice = find(version, shards);
    if (slice == null) {
      slice = new Slice(version, shards);
      slice.ready = ready.contains(slice.id);
      count(usedOnlyBy(slice), 1);
      Slice[] more = slices.toArray(new Slice[slices.size() + 1]);
      more[slices.size()] = slice;
      slices = List.of(more);
    }
    return slice;
  }

  @SuppressWarnings("ReferenceEquality") // A backlog merge puts another change under the number.
  public void stage(Waiting change, ShardSet shards) {
    Stage old = stages.get(change.number());
    if (old != null && old.change() == change && old.shards().equals(shards)) {
      return;
    }
    var stage = new Stage(change, shards, change.objectsFor(shards));
    if (stage.objects().isEmpty()) {
      stages.remove(change.number());
    } else {
      stages.put(change.number(), stage);
      count(stage, 1);
    }
    if (old != null) {
      count(old, -1);
    }
  }

  /** Lets go of every other slice and staged change. */
  public void keepOnly(Collection<Slice> keptSlices, Set<Long> keptChanges) {
    for (int at = slices.size() - 1; at >= 0; at--) {
      if (!keptSlices.contains(slices.get(at))) {
        var rest = new ArrayList<>(slices);
        Slice gone = rest.remove(at);
        slices = List.copyOf(rest);
        count(usedOnlyBy(gone), -1);
      }
    }
    if (!stages.isEmpty()) {
      for (Iterator<Stage> each = stages.values().iterator(); each.hasNext(); ) {
        Stage stage = each.next();
        if (!keptChanges.contains(stage.change().number())) {
          each.remove();
          count(stage, -1);
        }
      }
    }
  }

  /** {@code slice} is not among those that are held. */
  private List<StoredObject> usedOnlyBy(Slice slice) {
    Version like = null;
    for (Slice other : slices) {
      like = other.id.shards().containsAll(slice.id.shards()) ? other.version : like;
    }
    var objects = new ArrayList<StoredObject>();
    for (Piece piece : slice.version.piecesNotIn(like)) {
      if (piece.shards().intersects(slice.id.shards())) {
        List<StoredObject> its = new ArrayList<>(piece.content().objects());
        for (Slice other : slices) {
          its.removeAll(other.objectsOf(piece.id()));
        }
        objects.addAll(its);
      }
    }
    return objects;
  }

  private void count(Stage stage, int delta) {
    if (!(stage.change() instanceof Waiting.Seal)) {
      stage.objects().forEach(object -> replacementBytes += delta * object.charge());
    }
    count(stage.objects(), delta);
  }

  private void count(List<StoredObject> objects, int delta) {
    for (StoredObject object : objects) {
      Integer left = references.merge(object, delta, (a, b) -> a + b == 0 ? null : a + b);
      if (left == null || (left == 1 && delta == 1)) {
        bytes += delta * object.charge();
      }
    }
  }

  public void checkInvariants() {
    var all = new HashSet<StoredObject>();
    slices.forEach(slice -> all.addAll(slice.objects()));
    stages.values().forEach(stage -> all.addAll(stage.objects()));
    Invariant.check(
        all.equals(references.keySet()), "exactly the objects of slices and stages are counted");
    Invariant.check(
        bytes == all.stream().mapToLong(StoredObject::charge).sum(),
        "the held bytes are those objects' charge");
  }
}
