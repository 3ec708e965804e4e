package dev.tidemark.engine.history;

import dev.tidemark.api.Row;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.history.IdWalk.Entry;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One write of an id, which is either a stored row or delete, or a line. */
public record RowWrite(long seal, RowMark mark, @Nullable Entry stored, @Nullable WriteStep step) {
  /** The next write of the entry at {@code place}, and the steps that follow it there. */
  private record Head(RowWrite write, int place, Iterator<WriteStep> rest)
      implements Comparable<Head> {
    @Override
    public int compareTo(Head other) {
      int order = Long.compare(write.seal, other.write.seal);
      order =
          order != 0
              ? order
              : Boolean.compare(write.mark.isSettled(), other.write.mark.isSettled());
      return order != 0 ? order : Integer.compare(place, other.place);
    }

    static Head of(int place, Iterator<WriteStep> steps) {
      WriteStep step = steps.next();
      return new Head(new RowWrite(step.seal(), step.mark(), null, step), place, steps);
    }
  }

  /**
   * Gives the writes in an id's entries in order, from its last settled entry on. It reads each as
   * its turn comes: a few batches of patches of one row are more than a node's heap ({@code
   * SmallHeapTest}).
   */
  public static void forEach(List<Entry> entries, Consumer<RowWrite> action) {
    int from = Math.max(0, entries.size() - 1);
    while (from > 0 && !entries.get(from).isSettled()) {
      from--;
    }
    long settled =
        !entries.isEmpty() && entries.get(from).isSettled() ? entries.get(from).seal() : -1;
    var heads = new PriorityQueue<Head>(entries.size() - from + 1);
    for (int place = from; place < entries.size(); place++) {
      Entry entry = entries.get(place);
      if (entry.mark().kind() == RowMark.Kind.STEPS) {
        Iterator<WriteStep> steps =
            WriteStep.read(entry.rows().table().stepsInPlace(entry.row()), entry.seal());
        Head head = Head.of(place, steps);
        while (head.write.seal <= settled && steps.hasNext()) {
          head = Head.of(place, steps);
        }
        heads.add(head);
      } else {
        var write = new RowWrite(entry.seal(), entry.mark(), entry, null);
        heads.add(new Head(write, place, Collections.emptyIterator()));
      }
    }
    for (Head head; (head = heads.poll()) != null; ) {
      head.write.giveTo(action);
      if (head.rest.hasNext()) {
        heads.add(Head.of(head.place, head.rest));
      }
    }
  }

  private void giveTo(Consumer<RowWrite> action) {
    if (stored == null || mark.kind() != RowMark.Kind.REWRITTEN) {
      action.accept(this);
      return;
    }
    String id = new String(stored.rows().table().id(stored.row()), StandardCharsets.UTF_8);
    action.accept(
        new RowWrite(
            seal, RowMark.PLAIN, null, new WriteStep(seal, RowMark.PLAIN, Row.deleteOf(id))));
    action.accept(new RowWrite(seal, RowMark.PLAIN, stored, null));
  }

  /** In order, from the last settled one on. */
  public static List<RowWrite> allOf(List<Entry> entries) {
    var writes = new ArrayList<RowWrite>();
    forEach(
        entries,
        write -> {
          if (write.mark.isSettled()) {
            writes.clear();
          }
          writes.add(write);
        });
    return writes;
  }
}
