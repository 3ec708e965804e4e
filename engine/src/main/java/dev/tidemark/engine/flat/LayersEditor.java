package dev.tidemark.engine.flat;

import dev.tidemark.engine.Layers;
import dev.tidemark.engine.Layers.Outcome;
import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.flat.LayerStack.Draft;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes a slice's {@link FlatLayers}. A batch of patches touches most segments with a row or two,
 * and each object costs the node more than those rows do. So all segments' recent layers share one
 * small object, and a segment gets one of its own only when its part of that is full.
 */
final class LayersEditor implements Layers.Editor {
  /** Cells take about ten times this on the heap while they wait. */
  private static final long MOST_WAITING_BYTES =
      Math.min(4 << 20, Runtime.getRuntime().maxMemory() / 256);

  private final FlatPatcher patcher;
  private final FlatLayers earlier;
  private final Map<Long, LayerStack> inherited;
  private final Map<Long, Draft> drafts = new HashMap<>();
  private long waitingBytes;

  LayersEditor(FlatPatcher patcher, @Nullable FlatLayers earlier) {
    this.patcher = patcher;
    this.earlier = earlier != null ? earlier : new FlatLayers(patcher.spec(), Map.of(), null);
    inherited = new HashMap<>(this.earlier.stacks());
  }

  @Override
  public void forget(long segment) {
    inherited.remove(segment);
  }

  @Override
  public @Nullable Outcome find(PieceRows rows, int row) {
    return hasLayers(rows) ? draftOf(rows).find(row) : null;
  }

  @Override
  public void put(PieceRows rows, int row, Outcome outcome, BitSet changed) {
    Draft draft = draftOf(rows);
    waitingBytes -= draft.waitingBytes();
    draft.put(row, outcome, changed);
    waitingBytes += draft.waitingBytes();
    if (waitingBytes > MOST_WAITING_BYTES) {
      // It is not merged yet, since an open holds all that it has built until it ends.
      Draft most = Collections.max(drafts.values(), Comparator.comparingLong(Draft::waitingBytes));
      waitingBytes -= most.waitingBytes();
      most.keepRecent();
    }
  }

  @Override
  public void show(PieceRows rows) {
    if (hasLayers(rows)) {
      waitingBytes -= draftOf(rows).waitingBytes();
      draftOf(rows).writeRecent();
    }
  }

  private boolean hasLayers(PieceRows rows) {
    return inherited.containsKey(rows.piece().id()) || drafts.containsKey(rows.piece().id());
  }

  private Draft draftOf(PieceRows rows) {
    return drafts.computeIfAbsent(
        rows.piece().id(), id -> new Draft(patcher, rows, inherited.get(id)));
  }

  @Override
  public @Nullable FlatLayers finish(List<PieceRows> segments, LongFunction<BitSet> hidden) {
    List<Draft> all = stillPatched(segments);
    for (Draft draft : all) {
      draft.dropStale(hidden.apply(draft.piece.id()));
      draft.balance(true);
    }
    Piece shared = shareRecent(all);
    var stacks = new HashMap<Long, LayerStack>();
    for (Draft draft : all) {
      stacks.compute(draft.piece.id(), (id, _) -> draft.finish(hidden.apply(id)));
    }
    return stacks.isEmpty() ? null : new FlatLayers(patcher.spec(), stacks, shared);
  }

  /** Where compactions have left no edit, every live row is as it is stored. */
  private List<Draft> stillPatched(List<PieceRows> segments) {
    if (inherited.isEmpty() && drafts.isEmpty()) {
      return List.of();
    }
    ShardSet edited = ShardSet.EMPTY;
    for (PieceRows rows : segments) {
      edited =
          rows.piece().content().editCount() > 0 ? edited.union(rows.piece().shards()) : edited;
    }
    var patched = new ArrayList<Draft>();
    for (PieceRows rows : segments) {
      if (hasLayers(rows) && rows.piece().shards().intersects(edited)) {
        patched.add(draftOf(rows));
      }
    }
    return patched;
  }

  /** Puts the recent layers in one small object, unless they are just those of the earlier one. */
  @SuppressWarnings("ReferenceEquality") // A layer that has not changed is the same object.
  private @Nullable Piece shareRecent(List<Draft> all) {
    var sharing = new ArrayList<>(all);
    sharing.removeIf(draft -> draft.recent == null);
    long bytes = Integer.BYTES;
    boolean same =
        sharing.size()
            == earlier.stacks().values().stream().filter(it -> it.recent() != null).count();
    for (Draft draft : sharing) {
      bytes += LayersObject.ENTRY_BYTES + draft.recentBytes();
      LayerStack before = inherited.get(draft.piece.id());
      same &= before != null && before.recent() == draft.recent;
    }
    if (same) {
      return earlier.shared();
    }
    sharing.sort(Comparator.comparingLong(Draft::recentBytes));
    while (bytes > StoredObject.SMALL_BYTES) {
      bytes -= LayersObject.ENTRY_BYTES + sharing.getLast().recentBytes();
      sharing.removeLast().balance(false);
    }
    if (sharing.isEmpty()) {
      return null;
    }
    var layers = new HashMap<Long, Layer>();
    sharing.forEach(draft -> layers.put(draft.piece.id(), Objects.requireNonNull(draft.recent)));
    Piece shared = patcher.keepShared(layers);
    sharing.forEach(draft -> draft.recent = layers.get(draft.piece.id()));
    return shared;
  }
}
