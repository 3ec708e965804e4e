package dev.tidemark.core.catalog.collection;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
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
 *   <li>a run in one stretch, none in service. It is then a seal;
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

  /**
   * Whether a flush can replace this cut and no other. At the first level its record names only the
   * file, so two cuts with the same ends wait until one has gone or the upgrade is finalized.
   */
  public static boolean canReplace(CollectionState state, Piece cut, int level) {
    return level >= FeatureLevels.SECOND
        || state
            .cuts()
            .filter(other -> fileOf(other).equals(fileOf(cut)))
            .allMatch(other -> nameOf(other).equals(nameOf(cut)));
  }

  /**
   * A call as it is to be logged. It throws if that is a flush which was built from other entries
   * than it would replace.
   */
  public static Call.Submit asRecorded(CollectionState state, Call.Submit call, int level) {
    if (!(call.change() instanceof Change.Flush flush)) {
      return call;
    }
    if (flush.cut() == null) {
      int built = call.job() == null ? 0 : call.job().entries();
      if (built > 0
          && built != state.tail().all().between(flush.first() - 1, flush.last()).size()) {
        throw outdated();
      }
      return call;
    }

    Piece cut =
        state
            .cuts()
            .filter(each -> nameOf(each).equals(flush.cut()) && canReplace(state, each, level))
            .findFirst()
            .orElseThrow(FlushRules::outdated);
    return level >= FeatureLevels.SECOND
        ? call
        : call.with(
            call.writes(),
            new Change.Flush(
                flush.first(), flush.last(), fileOf(cut), flush.outputs(), flush.inputs()));
  }

  private static String fileOf(Piece cut) {
    return cut.content().rows().file();
  }

  private static TidemarkException outdated() {
    return new TidemarkException(
        ErrorCode.CONFLICT, "some of these writes may have become a seal since the job began");
  }

  /** Whether a flush of entries that are in service has been saved, and is not yet in current. */
  public static boolean isUnderWay(CollectionState state) {
    return state.waiting().stream().anyMatch(Waiting::flushesTail);
  }
}
