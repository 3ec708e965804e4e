package dev.tidemark.core.protocol;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Served;
import dev.tidemark.model.StoredObject;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that one node should hold of one collection. It replaces the one before. The node takes its
 * references for the new one before it drops those of the old.
 *
 * @param spec given in the session's first assignment of the collection, and whenever it changes
 * @param current built on no version, or on the last assignment's current or next
 * @param next built on this assignment's current, or on the last assignment's next
 * @param slices the slices to hold. One that the node lacks is loaded if it is of current or next,
 *     and otherwise passed over.
 * @param staged objects to load that no version uses yet
 * @param offer a route, always at {@code current}, to admit searches at from now on. It is sent
 *     once.
 * @param entry false once the node is to stop admitting searches
 * @param nextSpec the definition of next, if that opens another edition
 * @param served what is in service on {@code current}, unless that has never had a tail
 * @param unreached whether some shard may lack that length. An entry then keeps its own, unless it
 *     is offered a route.
 */
public record Assignment(
    String collection,
    @Nullable CollectionSpec spec,
    VersionDelta current,
    @Nullable VersionDelta next,
    List<SliceId> slices,
    List<Staged> staged,
    @Nullable Route offer,
    boolean entry,
    @Nullable CollectionSpec nextSpec,
    @Nullable Served served,
    boolean unreached) {

  /** One whose length the copies have reached. */
  public Assignment(
      String collection,
      @Nullable CollectionSpec spec,
      VersionDelta current,
      @Nullable VersionDelta next,
      List<SliceId> slices,
      List<Staged> staged,
      @Nullable Route offer,
      boolean entry,
      @Nullable CollectionSpec nextSpec,
      @Nullable Served served) {
    this(collection, spec, current, next, slices, staged, offer, entry, nextSpec, served, false);
  }

  /** One whose next, if any, is of current's edition, and that has no tail. */
  public Assignment(
      String collection,
      @Nullable CollectionSpec spec,
      VersionDelta current,
      @Nullable VersionDelta next,
      List<SliceId> slices,
      List<Staged> staged,
      @Nullable Route offer,
      boolean entry) {
    this(collection, spec, current, next, slices, staged, offer, entry, null, null);
  }

  /** The same with a later length on its current, which the copies have reached. */
  public Assignment at(Served later) {
    return new Assignment(
        collection, spec, current, next, slices, staged, offer, entry, nextSpec, later);
  }

  /** This node's objects of a waiting change: a seal that loads ahead, or a staged replacement. */
  public record Staged(long change, List<StoredObject> objects) {}
}
