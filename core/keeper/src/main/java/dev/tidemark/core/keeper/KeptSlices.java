package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Piece;
import dev.tidemark.model.TailEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The slices that the planner has let go of, and that stay open for pinned cursors. Under a feed
 * every pin's base is soon replaced. Its pages then cost what they did before, and nothing is built
 * or written for a cursor that ends in time.
 *
 * <p>Each is an optional claim that the planner knows nothing of. Together they leave as much room
 * free as they take. One is {@link Parking parked} once its room is wanted, or nobody reads it
 * ({@code KeptSlicesTest}).
 */
final class KeptSlices<S> {
  /** A dead reader's version is thus freed within the minute, even after its route's pin. */
  static final long UNREAD_MS = 30_000;

  /** About what an open slice takes on the heap for a segment, beside two bits for each row. */
  private static final long SEGMENT_BYTES = 256;

  private static final class Kept {
    final ObjectClaim claim = new ObjectClaim(Purpose.PAGE, () -> {});

    /** Those in its buffer. */
    final List<TailEntry> entries;

    /** What they and its marks take. */
    final long ownBytes;

    long readAtMs;

    Kept(List<TailEntry> entries, long ownBytes, long nowMs) {
      this.entries = entries;
      this.ownBytes = ownBytes;
      readAtMs = nowMs;
    }
  }

  private final ResidentLedger ledger;
  private final Parking<S> parking;
  private final ViewKeeper.Io<S> io;

  /** It has the objects that nothing else claims. */
  private final Account account = new Account(() -> {});

  private final Map<PinnedSnapshot<S>, Kept> kept = new LinkedHashMap<>();

  /** Those that are still being parked, or searched. */
  private final Map<PinnedSnapshot<S>, Kept> leaving = new HashMap<>();

  private long ownBytes;
  private long tickedAtMs;

  KeptSlices(ResidentLedger ledger, Parking<S> parking, ViewKeeper.Io<S> io) {
    this.ledger = ledger;
    this.parking = parking;
    this.io = io;
  }

  /**
   * Takes over the objects of a slice that has leases, if there is room to spare. An own engine's
   * view is closed with its version, as that engine has been promised.
   *
   * @param entries those in its buffer
   */
  boolean tryKeep(PinnedSnapshot<S> slice, List<TailEntry> entries, long nowMs) {
    var pieces = new ArrayList<>(slice.pieces());
    pieces.addAll(slice.patched);
    long bytes = entries.stream().mapToLong(TailEntry::charge).sum();
    for (Piece piece : pieces) {
      bytes += SEGMENT_BYTES + piece.content().rowCount() / 4;
    }
    if (slice.spec.opaque()
        || io.parksAtOnce()
        || ledger.lacksRoom()
        || ledger.spareRoom() < 2 * bytes
        || !ledger.tryHoldForPins(bytes)) {
      return false;
    }
    var one = new Kept(entries, bytes, nowMs);
    ledger.take(one.claim, slice.spec, account, Piece.objectsOf(pieces));
    ownBytes += bytes;
    kept.put(slice, one);
    slice.references.acquire();
    slice.leased.values().forEach(each -> each.state = ParkedSlice.State.KEPT);
    io.keep(slice);
    return true;
  }

  void advance(long nowMs) {
    boolean refused = ledger.takeRefusal();
    if (kept.isEmpty()) {
      return;
    }
    if (refused || ledger.lacksRoom()) {
      List.copyOf(kept.keySet()).forEach(this::park);
    }
    if (nowMs - tickedAtMs >= Timing.TICK_MS) {
      tickedAtMs = nowMs;
      new LinkedHashMap<>(kept)
          .forEach(
              (slice, one) -> {
                one.readAtMs = slice.buffer().takeSearched() ? nowMs : one.readAtMs;
                if (slice.leased.isEmpty() || nowMs - one.readAtMs >= UNREAD_MS) {
                  park(slice);
                }
              });
    }
    // What one frees is known only once it has left.
    if (bytes() > ledger.spareRoom() && leaving.isEmpty() && !account.isBusy()) {
      kept.entrySet().stream()
          .min(Comparator.comparingLong(each -> each.getValue().readAtMs))
          .ifPresent(each -> park(each.getKey()));
    }
  }

  /** Sends a slice to the disk, at the lengths that still have leases. */
  void park(PinnedSnapshot<S> slice) {
    Kept one = Objects.requireNonNull(kept.remove(slice));
    leaving.put(slice, one);
    parking.park(slice, -1, slice.buffer().readable(), one.entries);
    slice.buffer().close();
    slice.release();
  }

  /** A slice has been closed, which may be one of these. */
  void closed(PinnedSnapshot<S> slice) {
    Kept one = leaving.remove(slice);
    if (one != null) {
      ownBytes -= one.ownBytes;
      ledger.releaseForPins(one.ownBytes);
      ledger.release(one.claim);
    }
  }

  /** What parking them all would free. */
  long bytes() {
    return account.residentBytes + ownBytes;
  }
}
