package dev.tidemark.engine.flat;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** Merges sorted lists of distinct strings. */
final class SortedMerge {
  /** A place in one list, at first before its start. */
  abstract static class Cursor {
    private final BytesRefBuilder present = new BytesRefBuilder();

    /** Moves to its next string and appends that, or returns false at its end. */
    abstract boolean next(BytesRefBuilder into);
  }

  private SortedMerge() {}

  /** Gives each string once, in order, with the cursors that are at it. Neither may be kept. */
  static <C extends Cursor> void run(List<C> cursors, BiConsumer<BytesRef, List<C>> each) {
    var waiting = new PriorityQueue<C>((a, b) -> stringOf(a).compareTo(stringOf(b)));
    var having = new ArrayList<>(cursors);
    while (true) {
      for (int i = 0; i < having.size(); i++) {
        if (advance(having.get(i))) {
          waiting.add(having.get(i));
        }
      }
      if (waiting.isEmpty()) {
        return;
      }
      BytesRef least = stringOf(waiting.element());
      having.clear();
      do {
        having.add(waiting.remove());
      } while (!waiting.isEmpty() && stringOf(waiting.element()).bytesEquals(least));
      each.accept(least, having);
    }
  }

  private static boolean advance(Cursor cursor) {
    cursor.present.clear();
    return cursor.next(cursor.present);
  }

  private static BytesRef stringOf(Cursor cursor) {
    return cursor.present.get();
  }
}
