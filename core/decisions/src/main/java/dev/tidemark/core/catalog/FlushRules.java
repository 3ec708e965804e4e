package dev.tidemark.core.catalog;

import dev.tidemark.model.Change;
import dev.tidemark.model.Piece;
import dev.tidemark.model.TailCut;
import dev.tidemark.model.TailEntry;
import java.util.List;

/**
 * Says whether the entries of a {@link Change.Flush} are still where it can replace them. They are
 * one of:
 *
 * <ul>
 *   <li>the start of the tail, all in service. The flush is then a compaction, and only then may it
 *       replace segments too;
 *   <li>a run in one stretch, none in service. It is then a seal;
 *   <li>a {@link TailCut} in a checkpoint, or in the rows that a draft starts from.
 * </ul>
 */
public final class FlushRules {
  private FlushRules() {}

  static boolean applies(CollectionState state, Change.Flush flush) {
    if (flush.cut() != null) {
      return state.cuts().anyMatch(cut -> replaces(flush, cut));
    }
    Tail tail = state.tail();
    if (state.opening() != null
        || !tail.all().has(flush.first())
        || !tail.all().has(flush.last())) {
      return false;
    }
    List<TailEntry> run = tail.all().between(flush.first() - 1, flush.last());
    return flush.last() <= tail.length()
        ? flush.first() == tail.entries().getFirst().change() && !isUnderWay(state)
        : flush.inputs().isEmpty()
            && flush.first() > tail.length()
            && run.getFirst().stretch() == run.getLast().stretch();
  }

  static boolean replaces(Change.Flush flush, Piece piece) {
    return piece.isCut() && piece.content().rows().file().equals(flush.cut());
  }

  /** Whether a flush of entries that are in service has been saved, and is not yet in current. */
  public static boolean isUnderWay(CollectionState state) {
    return state.waiting().stream().anyMatch(Waiting::flushesTail);
  }
}
