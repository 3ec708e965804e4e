package dev.tidemark.core.keeper;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.StoredObject;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Optional claims on what pages have loaded from the disk, so that the next pages find it in
 * memory. Without them each page of a replaced version would load all of it again.
 *
 * <p>Loans leave as much room free as they take, and shrink as other claims grow. If anything lacks
 * room all the same, they all end, and none is made until its retry has had time. Use does not
 * renew a loan, so superseded data is freed on time however long an export runs ({@code
 * ParkingTest}).
 */
final class Loans {
  static final long LASTS_MS = 10_000;

  private record Loan(ObjectClaim claim, long endsAtMs) {}

  private final ResidentLedger ledger;
  private final SequencedMap<StoredObject, Loan> oldestFirst = new LinkedHashMap<>();
  private long bytes;
  private long nowMs;
  private long noneUntilMs = Long.MIN_VALUE;
  private long recalledAtMs = Long.MIN_VALUE;

  Loans(ResidentLedger ledger) {
    this.ledger = ledger;
  }

  /** Keeps an object that a page has loaded, and still holds. */
  void keep(CollectionSpec spec, Account account, StoredObject object) {
    if (nowMs >= noneUntilMs && !oldestFirst.containsKey(object)) {
      var claim = new ObjectClaim(Purpose.PAGE, () -> {});
      ledger.take(claim, spec, account, List.of(object));
      oldestFirst.put(object, new Loan(claim, nowMs + LASTS_MS));
      bytes += object.charge();
    }
  }

  void advance(long time) {
    nowMs = time;
    if (ledger.takeRefusal() || ledger.lacksRoom()) {
      noneUntilMs = nowMs + LASTS_MS;
      recalledAtMs = oldestFirst.isEmpty() ? recalledAtMs : nowMs;
      endAll();
    }
    while (!oldestFirst.isEmpty()
        && (bytes > ledger.spareRoom()
            || oldestFirst.firstEntry().getValue().endsAtMs() <= nowMs)) {
      end(oldestFirst.firstEntry().getKey());
    }
  }

  /** Whether loans have ended for a lack of room since a time. */
  boolean gaveWaySince(long sinceMs) {
    advance(nowMs);
    return recalledAtMs >= sinceMs;
  }

  void endAll() {
    List.copyOf(oldestFirst.keySet()).forEach(this::end);
  }

  void end(StoredObject object) {
    Loan loan = oldestFirst.remove(object);
    if (loan != null) {
      bytes -= object.charge();
      ledger.release(loan.claim());
    }
  }

  long bytes() {
    return bytes;
  }
}
