package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.model.DefinitionParts;
import dev.tidemark.model.Piece;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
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

  /** For a source's position, with its name. */
  private static final long ENTRY_BYTES = 160;

  /** What a checkpoint is charged while it follows {@code before}. */
  private record Line(@Nullable SavedRows before, long bytes) {}

  /** {@code lines} is by identity, so that only a new checkpoint or neighbour is weighed. */
  private record Account(List<Checkpoint> checkpoints, Map<SavedRows, Line> lines, long bytes) {}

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
    long charge = weigh(state, wanted).bytes();
    if (lack(state, charge) > 0) {
      forgetDropped();
    }
    return lack(state, charge);
  }

  private long lack(CollectionState state, long charge) {
    return lack(book(state), charge, catalog.collections().size());
  }

  private long lack(long own, long charge, int collections) {
    long others = total - own;
    long share = Math.min(budget / 2 / collections, budget - others);
    return Math.max(0, charge - Math.max(own, Math.max(share, budget / 2 - others)));
  }

  /** The bytes that are missing for the checkpoints of a collection that is to be added, or 0. */
  long lackOfNew(CollectionState state) {
    forgetDropped();
    return lack(0, weigh(state, state.checkpoints()).bytes(), catalog.collections().size() + 1);
  }

  /** Brings a collection's account up to date, and returns it. */
  @SuppressWarnings("ReferenceEquality") // The catalog replaces the list whenever it changes.
  long book(CollectionState state) {
    Account old = accounts.get(state.spec().name());
    if (old != null && old.checkpoints() == state.checkpoints()) {
      return old.bytes();
    }
    Account account = weigh(state, state.checkpoints());
    long bytes = account.bytes();
    total += bytes - (old == null ? 0 : old.bytes());
    accounts.compute(state.spec().name(), (_, _) -> bytes == 0 ? null : account);
    return bytes;
  }

  /** Those that have any checkpoint. */
  List<String> collections() {
    return List.copyOf(accounts.keySet());
  }

  /** Frees the accounts of collections that have been dropped, and maybe created again. */
  void forgetDropped() {
    for (String name : collections()) {
      catalog
          .collection(name)
          .ifPresentOrElse(
              this::book, () -> total -= Objects.requireNonNull(accounts.remove(name)).bytes());
    }
  }

  @SuppressWarnings("ReferenceEquality") // Comparing two checkpoints would read all their pieces.
  private Account weigh(CollectionState state, List<Checkpoint> checkpoints) {
    Account old = accounts.get(state.spec().name());
    var lines = new IdentityHashMap<SavedRows, Line>();
    long bytes = 0;
    SavedRows before = null;
    for (Checkpoint checkpoint : checkpoints) {
      SavedRows rows = checkpoint.rows();
      Line line = old == null ? null : old.lines().get(rows);
      if (line == null || line.before() != before) {
        long pieces = ofPieces(rows.pieces(), before == null ? List.of() : before.pieces());
        line = new Line(before, pieces + ofSettings(rows, before));
      }
      lines.put(rows, line);
      bytes += line.bytes();
      before = rows;
    }
    return new Account(checkpoints, lines, bytes);
  }

  /** The heap that a dropped collection takes with its checkpoints. */
  static long ofDropped(CollectionState state) {
    var rows = new SavedRows(state.newestSpec(), 0, state.current().pieces(), state.sources());
    long bytes = ofPieces(rows.pieces(), List.of()) + ofSettings(rows, null);
    for (Waiting change : state.waiting()) {
      bytes += OBJECT_BYTES * change.objects().size();
      bytes += change.added().stream().mapToLong(each -> each.content().loggedBytes()).sum();
    }
    for (Checkpoint each : state.checkpoints()) {
      bytes += ofPieces(each.rows().pieces(), rows.pieces()) + ofSettings(each.rows(), rows);
    }
    return bytes + state.tail().log().heapBytes();
  }

  private static long ofPieces(List<Piece> pieces, List<Piece> before) {
    long bytes = REFERENCE_BYTES * pieces.size();
    Iterator<Piece> older = before.iterator();
    Piece old = null;
    for (Piece piece : pieces) {
      while ((old == null || old.id() < piece.id()) && older.hasNext()) {
        old = older.next();
      }
      // Each checkpoint packs the tail anew, so equal cuts share no bytes (HeapSharesTest).
      if (piece.isCut() || !Objects.equals(old, piece)) {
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
    return DEFINITION_BYTES
        + ENTRY_BYTES * entries
        + DefinitionParts.weigh(DefinitionParts.of(rows.spec()));
  }
}
