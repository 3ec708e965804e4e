package dev.tidemark.core.keeper;

import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Replaces loaded objects whose files have gone bad. Whatever has one takes no more searches at
 * once. The object is freed when its last reader has ended, and is then loaded like any other.
 */
final class Reloads {
  private record Damaged(Resident object, List<BooleanSupplier> readers) {}

  private final ResidentLedger ledger;
  private final Parking<?> parking;
  private final List<Damaged> stillRead = new ArrayList<>();

  Reloads(ResidentLedger ledger, Parking<?> parking) {
    this.ledger = ledger;
    this.parking = parking;
  }

  void begin(StoredObject object, Collection<? extends LocalCollection<?>> collections) {
    Resident resident = ledger.damaged(object);
    if (resident == null) {
      return;
    }
    var readers = new ArrayList<BooleanSupplier>();
    for (ObjectClaim claim : resident.claims) {
      // A page is read once it has all its objects. One that lacks another must not be waited for.
      if (claim.purpose == Purpose.PAGE
          && claim.objects.stream().allMatch(it -> it.state == Resident.State.LOADED)) {
        readers.add(() -> resident.claims.contains(claim));
      }
    }
    collections.forEach(each -> readers.add(each.snapshots.reopenWithout(resident)));
    readers.removeIf(reader -> !reader.getAsBoolean());
    parking.endAllWith(object);
    stillRead.add(new Damaged(resident, readers));
  }

  void advance() {
    stillRead.removeIf(this::tryReload);
  }

  private boolean tryReload(Damaged damaged) {
    boolean unread = damaged.readers().stream().noneMatch(BooleanSupplier::getAsBoolean);
    if (unread) {
      ledger.reload(damaged.object());
    }
    return unread;
  }
}
