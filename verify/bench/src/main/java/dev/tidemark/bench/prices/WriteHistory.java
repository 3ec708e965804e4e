package dev.tidemark.bench.prices;

import dev.tidemark.bench.check.Violation;
import dev.tidemark.bench.check.Violation.Breach;
import dev.tidemark.bench.workload.Dataset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The generator's own record of one collection, from which it can tell any row at any change number
 * that an answer may still name. It holds the rows as they were at one old change, and the lines
 * saved since. {@link #forgetThrough} moves that change forward, which bounds the memory.
 */
final class WriteHistory {
  private static final long UNDECIDED = Long.MAX_VALUE;
  private static final long REFUSED = 0;

  /** One write, from when it is first sent. */
  static final class Sent {
    private final long sequence;
    private final long due;
    private final List<RowEdit> edits;

    /** The highest change number that had been seen when it was sent. */
    private final long after;

    private long change = UNDECIDED;

    private Sent(long sequence, long due, List<RowEdit> edits, long after) {
      this.sequence = sequence;
      this.due = due;
      this.edits = edits;
      this.after = after;
    }
  }

  private record SavedEdit(long change, RowEdit edit) {}

  final LostWrites lost = new LostWrites();

  private final Dataset dataset;

  /** Each row, packed, before its {@link #recent} edits. */
  private final long[] base;

  /** By row, in the order of their change numbers. */
  private final Map<Integer, List<SavedEdit>> recent = new HashMap<>();

  /** The writes that are not yet part of the base, in the order in which they were due. */
  private final Deque<Sent> remembered = new ArrayDeque<>();

  /** In the same order, from the oldest write whose outcome is not known. */
  private final Deque<Sent> undecided = new ArrayDeque<>();

  private long sentCount;

  /** Another thread may read it. */
  private volatile long newestChange;

  /** A collection that holds all its rows as they were loaded, by changes up to {@code through}. */
  WriteHistory(Dataset dataset, long through) {
    this.dataset = dataset;
    this.newestChange = through;
    this.base = new long[dataset.rows()];
    Arrays.setAll(base, row -> Listing.pack(Listing.of(dataset.product(row, 0))));
  }

  Sent sending(List<RowEdit> edits, long due) {
    var write = new Sent(sentCount++, due, edits, newestChange);
    remembered.add(write);
    undecided.add(write);
    return write;
  }

  /**
   * Records an acknowledgement.
   *
   * @throws Violation if the number contradicts an earlier reply. It is recorded all the same.
   */
  void saved(Sent write, long change) {
    decide(write, change);
    lost.acknowledged(change);
    boolean ordered = true;
    for (RowEdit edit : write.edits) {
      ordered &= insert(new SavedEdit(change, edit));
    }
    if (change <= write.after) {
      throw new Violation(
          Breach.WATERMARK,
          "a write sent after change %d was seen got number %d".formatted(write.after, change));
    }
    if (!ordered) {
      throw new Violation(Breach.WATERMARK, "two writes of one row share change " + change);
    }
  }

  /** Records a reply which says that the write has not taken effect and never will. */
  void refused(Sent write) {
    decide(write, REFUSED);
  }

  /** Records that an answer named this change, so that later writes must get higher numbers. */
  void seen(long change) {
    if (change > newestChange) {
      newestChange = change;
    }
  }

  long newestChange() {
    return lost.lastKeptUpTo(newestChange);
  }

  long sentCount() {
    return sentCount;
  }

  /** Whether the outcome of each of the first {@code count} writes is known. */
  boolean hasDecided(long count) {
    return undecided.isEmpty() || undecided.element().sequence >= count;
  }

  /** A row after the changes up to {@code through}, or null if it did not exist then. */
  @Nullable Listing rowAt(int row, long through) {
    Listing listing = Listing.unpack(row, base[row]);
    for (SavedEdit saved : recent.getOrDefault(row, List.of())) {
      if (saved.change <= through
          && !(lost.isAfterRestore(through) && lost.include(saved.change))) {
        listing = saved.edit.applyTo(listing, dataset);
      }
    }
    return listing;
  }

  /** Every row that existed at {@code through}, by id. Another thread may read the stream later. */
  Stream<Listing> rowsAt(long through) {
    long[] rows = base.clone();
    recent.keySet().forEach(row -> rows[row] = Listing.pack(rowAt(row, through)));
    return IntStream.range(0, rows.length)
        .mapToObj(row -> Listing.unpack(row, rows[row]))
        .filter(Objects::nonNull);
  }

  /**
   * When the first write was due that an answer with this {@code through} lacks, if there is one.
   */
  OptionalLong firstDueAfter(long through) {
    for (Sent write : remembered) {
      if (write.change > through && !lost.include(write.change)) {
        return OptionalLong.of(write.due);
      }
    }
    return OptionalLong.empty();
  }

  /** Call once every write up to {@code change} is known, and no earlier state is needed again. */
  void forgetThrough(long change) {
    if (lost.isBeforeRestore(change)) {
      return;
    }
    while (!remembered.isEmpty() && remembered.element().change <= change) {
      for (RowEdit edit : remembered.remove().edits) {
        int row = edit.row();
        base[row] = Listing.pack(rowAt(row, change));
        recent.computeIfPresent(
            row,
            (_, edits) -> {
              edits.removeIf(saved -> saved.change <= change);
              return edits.isEmpty() ? null : edits;
            });
      }
    }
  }

  int rememberedWrites() {
    return remembered.size();
  }

  private void decide(Sent write, long change) {
    write.change = change;
    seen(change);
    while (!undecided.isEmpty() && undecided.element().change != UNDECIDED) {
      undecided.remove();
    }
  }

  /** Returns false if the row has another edit of that number, so that neither comes first. */
  private boolean insert(SavedEdit saved) {
    List<SavedEdit> edits = recent.computeIfAbsent(saved.edit.row(), _ -> new ArrayList<>(1));
    int at = edits.size();
    while (at > 0 && edits.get(at - 1).change > saved.change) {
      at--;
    }
    edits.add(at, saved);
    return at == 0 || edits.get(at - 1).change < saved.change;
  }
}
