package dev.tidemark.core.keeper;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.LayerPieces;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads parked slices within the budget. A page takes a passing claim for some of its segments, has
 * them read, and gives the claim back before it takes the next. A claim is granted whole, so no
 * page holds room while it waits for more.
 *
 * <p>A claim is for what is in memory anyway, and as much more as fits in half of the free room, or
 * else for one segment. Other loads come first. While one lacks room the pages take turns, so that
 * all their room comes free between any two claims ({@code ParkingTest}).
 */
final class Pages {
  private static final class Page {
    final ParkedSlice slice;
    final ShardSet shards;
    final PageReader reader;
    final long deadlineMs;

    /** What every part needs: the summary, and the layers that segments share. */
    final List<Piece> common = new ArrayList<>();

    /** By segment, its piece and those of its own layers, which are read together. */
    final Map<Long, List<Piece>> unread = new LinkedHashMap<>();

    /** Null while it waits for room. */
    @Nullable ObjectClaim claim;

    List<Piece> claimed = List.of();
    boolean begun;

    Page(ParkedSlice slice, ShardSet shards, PageReader reader, long deadlineMs) {
      this.slice = slice;
      this.reader = reader;
      this.shards = shards;
      this.deadlineMs = deadlineMs;
    }

    void begin() {
      begun = true;
      for (Piece piece : slice.pieces) {
        if (piece.isSummary() || LayerPieces.isShared(piece)) {
          common.add(piece);
        } else if (piece.shards().intersects(shards)) {
          long segment = LayerPieces.is(piece) ? LayerPieces.over(piece) : piece.id();
          unread.computeIfAbsent(segment, _ -> new ArrayList<>(1)).add(piece);
        }
      }
    }
  }

  private final ResidentLedger ledger;
  private final Parking<?> parking;
  private final KeptSlices<?> kept;
  private final ViewKeeper.Io<?> io;
  private final Account account = new Account(() -> {});

  /** Those that are not being read. One that has begun goes before those that have not. */
  private final SequencedSet<Page> waiting = new LinkedHashSet<>();

  Pages(ResidentLedger ledger, Parking<?> parking, KeptSlices<?> kept, ViewKeeper.Io<?> io) {
    this.kept = kept;
    this.ledger = ledger;
    this.parking = parking;
    this.io = io;
  }

  void add(ParkedSlice slice, ShardSet shards, PageReader reader, long deadlineMs) {
    slice.pages++;
    waiting.add(new Page(slice, shards, reader, deadlineMs));
  }

  void advance(long nowMs) {
    for (Page page : waiting.isEmpty() ? List.<Page>of() : List.copyOf(waiting)) {
      ParkedSlice.State state = page.slice.state;
      if (state == ParkedSlice.State.GONE) {
        refuse(page, ErrorCode.VIEW_NOT_HELD, "the pinned version could not be put on the disk");
        continue;
      }
      if (page.claim == null && nowMs < page.deadlineMs && state != ParkedSlice.State.BUILDING) {
        tryClaim(page);
      }
      ObjectClaim claim = page.claim;
      if (claim != null && claim.missing == 0) {
        waiting.remove(page);
        page.claimed.forEach(piece -> page.unread.remove(piece.id()));
        page.reader.read(
            page.slice,
            page.claimed,
            page.unread.isEmpty(),
            goOn -> io.post(() -> wasRead(page, goOn)));
      } else if (claim != null && claim.hasFailedLoad()) {
        refuse(page, ErrorCode.VIEW_NOT_HELD, "the pinned version cannot be read from the disk");
      } else if (nowMs >= page.deadlineMs) {
        refuse(page, ErrorCode.TIMEOUT, "the pinned version was not read from the disk in time");
      }
    }
  }

  private void tryClaim(Page page) {
    if (!page.begun) {
      page.begin();
    }
    long room = ledger.lacksRoom() && account.residentBytes > 0 ? 0 : ledger.room();
    var pieces = new ArrayList<>(page.common);
    long bytes = ledger.bytesToLoad(page.common);
    long least = bytes;
    long smallest = page.unread.isEmpty() ? 0 : Long.MAX_VALUE;
    // An own engine's segments may hide each other's rows, so it is given all of them at once.
    boolean whole = page.slice.spec().opaque() || !page.reader.readsInParts();
    for (List<Piece> segment : page.unread.values()) {
      long more = ledger.bytesToLoad(segment);
      smallest = Math.min(smallest, more);
      if (more == 0 || bytes + more <= (bytes == least ? room : room / 2) || whole) {
        pieces.addAll(segment);
        bytes += more;
      }
    }
    if (bytes <= room && (pieces.size() > page.common.size() || page.unread.isEmpty())) {
      page.claim = new ObjectClaim(Purpose.PAGE, () -> {});
      page.claimed = pieces;
      ledger.take(page.claim, page.slice.spec(), account, Piece.objectsOf(pieces));
      ledger.startLoads();
    } else if ((whole ? bytes : least + smallest) <= room + kept.bytes()) {
      ledger.noteRefusal();
    }
  }

  private void wasRead(Page page, boolean goOn) {
    if (goOn && !page.unread.isEmpty()) {
      giveBack(page);
      waiting.addFirst(page);
    } else {
      end(page);
    }
  }

  private void refuse(Page page, ErrorCode code, String why) {
    waiting.remove(page);
    end(page);
    page.reader.refused(new TidemarkException(code, why));
  }

  /** Objects that only this slice kept must leave no file behind, so it is let go of first. */
  private void end(Page page) {
    parking.pageEnded(page.slice);
    giveBack(page);
  }

  private void giveBack(Page page) {
    if (page.claim != null) {
      ledger.release(page.claim);
      page.claim = null;
    }
  }
}
