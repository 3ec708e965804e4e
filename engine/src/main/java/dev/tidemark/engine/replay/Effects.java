package dev.tidemark.engine.replay;

import dev.tidemark.api.Checks;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.RowMark.Kind;
import dev.tidemark.engine.history.IdWalk.Entry;
import dev.tidemark.engine.history.LastRevision;
import dev.tidemark.engine.history.RowHistory;
import dev.tidemark.engine.history.RowWrite;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.model.BuildRules;
import java.util.ArrayList;
import java.util.List;

/**
 * Works out from a draft's changes since the fork which of one id's writes took effect in the
 * collection.
 *
 * <p>Those lack the collection's compactions, which decide when a deleted row's revision stops
 * counting. So where a write comes late enough to have met either, its outcome is unknown and
 * nothing is carried. Taken as ignored, it dropped a row that was being served ({@code
 * ExpiryBesideDraftsTest}).
 */
final class Effects {
  private final RowParser parser;
  private final RowHistory history;
  private final long began;

  /** No compaction since the fork has found the writes so far before this epoch. */
  private long notBefore;

  /** The revision stops every write up to this epoch, whatever the compactions did. */
  private long sureThrough = Long.MAX_VALUE;

  /** Whether the draft may have been given for good a revision that the collection lets go. */
  private boolean outlivesInDraft;

  /**
   * @param began the age at which the draft began
   */
  Effects(RowParser parser, long began) {
    this.parser = parser;
    this.history = new RowHistory(List.of(), parser);
    this.began = began;
    this.notBefore = began + BuildRules.SURE_EPOCHS - LastRevision.KEPT_EPOCHS;
  }

  /**
   * The writes in the leading entries that take effect after the others' writes through seal {@code
   * after}, as steps. A delete that leaves a revision behind is followed by one that names it, as
   * of {@code epoch}, for whoever carries the steps out without the others' writes.
   */
  List<WriteStep> of(List<Entry> entries, long after, long epoch, String id)
      throws MisfitException {
    for (RowWrite write :
        RowWrite.allOf(entries.stream().filter(entry -> !entry.leads()).toList())) {
      if (write.seal() <= after) {
        carryOut(write, after);
      }
    }
    var steps = new ArrayList<WriteStep>();
    for (RowWrite write : RowWrite.allOf(entries.stream().filter(Entry::leads).toList())) {
      if (isInDoubt(write)) {
        throw new MisfitException(
            "row %s got revision %d when the higher one of its delete may or may not have expired"
                .formatted(Checks.quote(id), write.mark().revision()));
      }
      if (carryOut(write, after)) {
        steps.add(RowHistory.stepOf(write, id, parser));
        if (write.mark().kind() == Kind.PLAIN) {
          history.tombstone(write.seal(), epoch, id).ifPresent(steps::add);
        }
      }
    }
    return steps;
  }

  private boolean isInDoubt(RowWrite write) {
    RowMark mark = write.mark();
    if (!isStale(mark) || !(history.exists() || makesRow(write))) {
      return false;
    }
    return history.revision.countsIn(mark.epoch()) ? mark.epoch() > sureThrough : outlivesInDraft;
  }

  private boolean isStale(RowMark mark) {
    return mark.kind() == Kind.REVISED && mark.revision() <= history.revision.value();
  }

  private boolean makesRow(RowWrite write) {
    WriteStep step = write.step();
    return step == null
        ? write.stored() != null && !write.stored().isDelete()
        : !step.deletes() && !parser.storedLine(step.line()).edit().needsRow();
  }

  private boolean carryOut(RowWrite write, long after) {
    RowMark mark = write.mark();
    if (mark.kind() == Kind.REVISED || mark.kind() == Kind.SETTLED) {
      notBefore = Math.max(notBefore, mark.epoch());
    }
    boolean stale = isStale(mark);
    boolean took = history.carryOut(write);
    // A row that exists, and whose revision has stopped a write, keeps that for good.
    if (took ? mark.kind() != Kind.PLAIN : stale && history.exists()) {
      sureThrough = Long.MAX_VALUE;
      outlivesInDraft = false;
    }
    if (took && !history.exists()) {
      sureThrough = Math.min(sureThrough, notBefore + LastRevision.KEPT_EPOCHS);
      outlivesInDraft |=
          mark.kind() == Kind.PLAIN
              && write.seal() <= after
              && history.revision.isDated()
              && history.revision.countsIn(began);
    }
    return took;
  }
}
