package dev.tidemark.core.keeper;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.VersionDiff;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's references on behalf of one collection's snapshots: one claim for each segment that
 * any of them reads.
 *
 * <p>Each such segment has a slot, and a snapshot is a bit set of slots, made from an earlier one's
 * and the difference. So a version touches the ledger only for the segments that it changes.
 */
final class SegmentClaims {
  private record Held(Segment segment, ObjectClaim claim) {}

  private final ResidentLedger ledger;
  private final Account account;
  private final Map<Segment, Integer> slotOf = new HashMap<>();
  private final List<@Nullable Held> slots = new ArrayList<>();
  private final BitSet taken = new BitSet();
  private final BitSet unloaded = new BitSet();

  /** The slots by the purpose of their claims. Each taken slot is in exactly one. */
  private final Map<Purpose, BitSet> byPurpose = new EnumMap<>(Purpose.class);

  SegmentClaims(ResidentLedger ledger, Account account) {
    this.ledger = ledger;
    this.account = account;
    for (Purpose purpose : Purpose.values()) {
      byPurpose.put(purpose, new BitSet());
    }
  }

  /**
   * Claims what {@code shards} read after {@code diff}, and gives its slots.
   *
   * @param before what they read before it, which must still be claimed
   */
  BitSet claim(
      CollectionSpec spec, ShardSet shards, BitSet before, VersionDiff diff, Purpose purpose) {
    var segments = (BitSet) before.clone();
    for (Piece piece : diff.removed()) {
      if (piece.shards().intersects(shards)) {
        segments.clear(Objects.requireNonNull(slotOf.get(piece.segment())));
      }
    }
    for (Piece piece : diff.added()) {
      if (piece.shards().intersects(shards)) {
        segments.set(slotOf.computeIfAbsent(piece.segment(), added -> take(spec, added, purpose)));
      }
    }
    return segments;
  }

  /** Claims patched rows that are in the ledger, and gives their slots. */
  BitSet claim(CollectionSpec spec, List<Piece> patched, Purpose purpose) {
    var segments = new BitSet();
    for (Piece piece : patched) {
      segments.set(slotOf.computeIfAbsent(piece.segment(), added -> take(spec, added, purpose)));
    }
    return segments;
  }

  private int take(CollectionSpec spec, Segment segment, Purpose purpose) {
    int slot = taken.nextClearBit(0);
    var claim = new ObjectClaim(purpose, () -> unloaded.clear(slot));
    ledger.take(claim, spec, account, segment.content().objects());
    if (slot == slots.size()) {
      slots.add(null);
    }
    slots.set(slot, new Held(segment, claim));
    taken.set(slot);
    unloaded.set(slot, claim.missing > 0);
    heldFor(purpose).set(slot);
    return slot;
  }

  /**
   * Gives each segment the strongest purpose among the snapshots that read it, and releases those
   * that none reads.
   *
   * @param replicas each keeps the patched rows of the snapshot that it has reached, which the next
   *     would otherwise build again. One that is behind might then never catch up.
   */
  void keepFor(
      Collection<? extends PinnedSnapshot<?>> snapshots,
      Collection<? extends Replica<?>> replicas) {
    var unread = (BitSet) taken.clone();
    for (Purpose purpose : Purpose.values()) {
      var read = new BitSet();
      for (PinnedSnapshot<?> snapshot : snapshots) {
        if (snapshot.purpose == purpose) {
          read.or(snapshot.segments);
          read.or(snapshot.patchedSegments);
        }
      }
      for (Replica<?> replica : replicas) {
        if (purpose == Purpose.SUPERSEDED && replica.reached != null) {
          read.or(replica.reached.patchedSegments);
        }
      }
      read.and(unread);
      unread.andNot(read);
      without(read, heldFor(purpose)).stream()
          .forEach(slot -> ledger.setPurpose(held(slot).claim(), purpose));
      byPurpose.put(purpose, read);
    }
    unread.stream().forEach(this::release);
  }

  private void release(int slot) {
    Held held = held(slot);
    slots.set(slot, null);
    slotOf.remove(held.segment());
    taken.clear(slot);
    unloaded.clear(slot);
    ledger.release(held.claim());
  }

  boolean isLoaded(PinnedSnapshot<?> snapshot) {
    return !snapshot.segments.intersects(unloaded);
  }

  /** Whether current or next needs every segment that {@code snapshot} still lacks. */
  boolean lacksOnlyWanted(PinnedSnapshot<?> snapshot) {
    BitSet unwanted = without(without(unloaded, heldFor(Purpose.CURRENT)), heldFor(Purpose.NEXT));
    return !snapshot.segments.intersects(unwanted);
  }

  private static BitSet without(BitSet all, BitSet some) {
    var rest = (BitSet) all.clone();
    rest.andNot(some);
    return rest;
  }

  private BitSet heldFor(Purpose purpose) {
    return Objects.requireNonNull(byPurpose.get(purpose));
  }

  private Held held(int slot) {
    return Objects.requireNonNull(slots.get(slot));
  }
}
