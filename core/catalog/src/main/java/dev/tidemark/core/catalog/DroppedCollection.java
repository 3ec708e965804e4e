package dev.tidemark.core.catalog;

import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Sha256;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * The checkpoint that a drop leaves in a service with cells. A collection moves by a backup, a drop
 * and a restore, and a write between the first two was acknowledged and lost. Nothing tells that
 * drop from any other, so each keeps what it drops, and the restore compares ({@code
 * DroppedCheckpointsTest}).
 *
 * @param state all that the restore of one collection would bring, but for automatic checkpoints
 * @param keptUntil the catalog's {@link Catalog#age} at which it goes
 */
public record DroppedCollection(CollectionState state, long keptUntil) {
  public static DroppedCollection of(CollectionState last, long keptUntil) {
    var edit = new CollectionEdit(last.essence());
    last.checkpoints().stream().filter(Checkpoint::expires).forEach(it -> edit.forget(it.name()));
    return new DroppedCollection(edit.result(), keptUntil);
  }

  public long id() {
    return state.spec().id();
  }

  public String name() {
    return state.spec().name();
  }

  /**
   * A digest of what its users have given a collection: its writes, settings and checkpoints. It
   * leaves out what changes by itself, such as a checkpoint that expires. An own engine's
   * compactions and swaps count, as they are not ours.
   */
  public static long contentsOf(CollectionState state) {
    CollectionSpec spec = state.newestSpec();
    List<?> contents =
        Arrays.asList(
            spec.id(),
            spec.opaque() ? state.counters().change() : state.counters().seal(),
            spec.definition(),
            spec.copies(),
            spec.quotaBytes(),
            spec.residency(),
            state.checkpoints().stream()
                .filter(each -> !each.expires())
                .map(it -> List.of(it.name(), it.rows().through(), it.rows().spec().definition()))
                .toList());
    return Sha256.first64Bits(contents.toString().getBytes(StandardCharsets.UTF_8));
  }
}
