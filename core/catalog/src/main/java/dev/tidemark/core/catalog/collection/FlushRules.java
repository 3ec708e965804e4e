package dev.tidemark.core.catalog.collection;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailCut;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TidemarkException;
import java.util.List;

/**
 * Says whether the entries of a {@link Change.Flush} are still where it can replace them. They are
 * one of:
 *
 * <ul>
 *   <li>the start of the tail, all in service. The flush is then a compaction, and only then may it
 *       replace segments too;
 *   <li>a run in one stretch, all above a ceiling. It is then a seal;
 *   <li>a {@link TailCut} in a checkpoint, or in the rows that a draft starts from.
 * </ul>
 */
public final class FlushRules {
  private FlushRules() {}

  public static boolean applies(CollectionState state, Change.Flush flush) {
    if (flush.cut() != null) {
      return state.cuts().anyMatch(cut -> replaces(flush, cut));
    }
    Tail tail = state.tail();
    if (state.opening() != null
        || !tail.log().has(flush.first())
        || !tail.log().has(flush.last())) {
      return false;
    }
    List<TailEntry> run = tail.log().read(flush.first() - 1, flush.last());
    return flush.last() <= tail.length()
        ? flush.first() == tail.log().first() && !isUnderWay(state)
        : flush.inputs().isEmpty()
            && tail.isCapped()
            && flush.first() > tail.length()
            && run.getFirst().stretch() == run.getLast().stretch();
  }

  public static boolean replaces(Change.Flush flush, Piece piece) {
    return piece.isCut()
        && (nameOf(piece).equals(flush.cut()) || fileOf(piece).equals(flush.cut()));
  }

  /**
   * Names a cut by its content. Its file is named by its ends, but a seal can take a tail's middle.
   * A later cut then got an earlier one's rows, and so had those writes twice ({@code
   * FlushInputsTest}).
   */
  public static String nameOf(Piece cut) {
    StoredObject lines = cut.content().rows();
    return "%s:%x:%x".formatted(lines.file(), lines.length(), lines.crc32c());
  }

  /** Throws if the call is a flush which was built from other entries than it would replace. */
  public static void requireSameEntries(CollectionState state, Call.Submit call) {
    if (!(call.change() instanceof Change.Flush flush)) {
      return;
    }
    int built = call.job() == null ? 0 : call.job().entries();
    boolean same =
        flush.cut() != null
            ? state.cuts().anyMatch(cut -> nameOf(cut).equals(flush.cut()))
            : built == 0
                || built == state.tail().log().read(flush.first() - 1, flush.last()).size();
    if (!same) {
      throw new TidemarkException(
          ErrorCode.CONFLICT, "some of these writes may have become a seal since the job began");
    }
  }

  private static String fileOf(Piece cut) {
    return cut.content().rows().file();
  }

  /** Whether a flush of entries that are in service has been saved, and is not yet in current. */
  public static boolean isUnderWay(CollectionState state) {
    return state.waiting().stream().anyMatch(Waiting::flushesTail);
  }
}
