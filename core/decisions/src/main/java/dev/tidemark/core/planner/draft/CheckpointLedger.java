package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Checkpoint;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.catalog.SavedRows;
import dev.tidemark.model.Piece;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Charges checkpoints for the heap that they take on every coordinator. A checkpoint pays for what
 * the one before it lacks, and for the rest only a reference.
 *
 * <p>Once half of the budget is taken, a collection can grow only to an equal share of the other
 * half. So no collection keeps another from its first checkpoints.
 */
final class CheckpointLedger {
  private static final long REFERENCE_BYTES = 8;
  private static final long OBJECT_BYTES = 320;
  private static final long DEFINITION_BYTES = 2 << 10;

  /** For a source's position or a synonym, with its text. */
  private static final long ENTRY_BYTES = 160;

  private record Account(List<Checkpoint> checkpoints, long bytes) {}

  private final Catalog catalog;
  private final long budget;
  private final Map<String, Account> accounts = new HashMap<>();
  private long total;

  CheckpointLedger(Catalog catalog, long budget) {
    this.catalog = catalog;
    this.budget = budget;
    catalog.collections().forEach(this::book);
  }

  /** The bytes that are missing for a collection to keep these in place of its own, or 0. */
  long lack(CollectionState state, List<Checkpoint> wanted) {
    long charge = charge(wanted);
    if (lack(state, charge) > 0) {
      forgetDropped();
    }
    return lack(state, charge);
  }

  private long lack(CollectionState state, long charge) {
    long own = book(state);
    long others = total - own;
    long share = Math.min(budget / 2 / catalog.collections().size(), budget - others);
    return Math.max(0, charge - Math.max(own, Math.max(share, budget / 2 - others)));
  }

  /** Brings a collection's account up to date, and returns it. */
  @SuppressWarnings("ReferenceEquality") // The catalog replaces the list whenever it changes.
  long book(CollectionState state) {
    Account old = accounts.get(state.spec().name());
    if (old != null && old.checkpoints() == state.checkpoints()) {
      return old.bytes();
    }
    long bytes = charge(state.checkpoints());
    total += bytes - (old == null ? 0 : old.bytes());
    accounts.compute(
        state.spec().name(), (_, _) -> bytes == 0 ? null : new Account(state.checkpoints(), bytes));
    return bytes;
  }

  /** Frees the accounts of collections that have been dropped, and maybe created again. */
  void forgetDropped() {
    for (String name : List.copyOf(accounts.keySet())) {
      catalog
          .collection(name)
          .ifPresentOrElse(
              this::book, () -> total -= Objects.requireNonNull(accounts.remove(name)).bytes());
    }
  }

  private static long charge(List<Checkpoint> checkpoints) {
    long bytes = 0;
    SavedRows before = null;
    for (Checkpoint checkpoint : checkpoints) {
      SavedRows rows = checkpoint.rows();
      bytes += ofPieces(rows.pieces(), before == null ? List.of() : before.pieces());
      bytes += ofSettings(rows, before);
      before = rows;
    }
    return bytes;
  }

  private static long ofPieces(List<Piece> pieces, List<Piece> before) {
    long bytes = REFERENCE_BYTES * pieces.size();
    int at = 0;
    for (Piece piece : pieces) {
      while (at < before.size() && before.get(at).id() < piece.id()) {
        at++;
      }
      if (at == before.size() || !Objects.equals(before.get(at), piece)) {
        bytes += OBJECT_BYTES * piece.content().objects().size() + piece.content().loggedBytes();
      }
    }
    return bytes;
  }

  private static long ofSettings(SavedRows rows, @Nullable SavedRows before) {
    long entries = 1;
    if (before == null || !rows.sources().equals(before.sources())) {
      entries += rows.sources().size();
    }
    if (before != null && Objects.equals(rows.spec(), before.spec())) {
      return ENTRY_BYTES * entries;
    }
    entries += rows.spec().fields().size();
    entries += rows.spec().synonyms().stream().mapToLong(List::size).sum();
    return DEFINITION_BYTES + ENTRY_BYTES * entries;
  }
}
