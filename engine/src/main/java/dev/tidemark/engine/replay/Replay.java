package dev.tidemark.engine.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.engine.history.IdWalk;
import dev.tidemark.engine.history.IdWalk.Entry;
import dev.tidemark.engine.history.RowConditions;
import dev.tidemark.engine.history.RowHistory;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.model.BuildRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Plays some of a collection's history on a draft's rows, one id at a time.
 *
 * <ul>
 *   <li>A line that took effect in the collection applies.
 *   <li>A delete by filter takes the row if that passes by then.
 *   <li>If it took the row on either side, and that is now gone on both, the draft gets the
 *       collection's revision.
 * </ul>
 */
final class Replay {
  /**
   * The collection's writes.
   *
   * @param earlier has all through seal {@code after}, and maybe some later ones
   * @param lines those after it that are played
   */
  record History(List<PieceRows> earlier, long after, List<PieceRows> lines, RowParser parser) {
    RowHistory through(long seal, byte[] id) {
      return RowHistory.through(after, entriesOf(id, earlier), parser)
          .andThrough(seal, entriesOf(id, lines));
    }

    List<Entry> entriesOf(byte[] id, List<PieceRows> pieces) {
      return IdWalk.entriesOf(ShardHash.shard(id, parser.spec().shards()), id, pieces);
    }
  }

  private final SortedMap<Long, RowConditions> filters;
  private final History collection;
  private final BuildRules draft;
  private final RowParser draftParser;
  private final long number;

  /**
   * @param filters by their seals in the collection
   * @param number the seal that the draft's new rows get
   */
  Replay(
      SortedMap<Long, RowConditions> filters, History collection, BuildRules draft, long number) {
    this.filters = filters;
    this.collection = collection;
    this.draft = draft;
    this.draftParser = new RowParser(draft.spec());
    this.number = number;
  }

  /**
   * The steps that the draft is to get for an id, of which it has the rows {@code own}.
   *
   * @param effects the lines that took effect in the collection, under their seals there
   * @param inDraft puts one of those in the draft's terms
   */
  List<WriteStep> play(
      byte[] id, List<Entry> own, List<WriteStep> effects, UnaryOperator<WriteStep> inDraft) {
    String name = new String(id, UTF_8);
    var left = new ArrayDeque<>(effects);
    var row = new RowHistory(own, draftParser);
    var steps = new ArrayList<WriteStep>(0);
    filters.forEach(
        (seal, filter) -> {
          boolean taken = false;
          while (!left.isEmpty() && left.element().seal() <= seal) {
            WriteStep effect = left.remove();
            if (filters.containsKey(effect.seal())) {
              taken = true;
            } else {
              add(inDraft.apply(effect), row, steps);
            }
          }
          if (row.passes(filter)) {
            taken = true;
            add(new WriteStep(number, RowMark.PLAIN, Row.deleteOf(name)), row, steps);
          }
          if (taken && !row.exists()) {
            add(tombstoneAt(seal, id, name, row), row, steps);
          }
        });
    left.forEach(effect -> add(inDraft.apply(effect), row, steps));
    return steps;
  }

  /**
   * The collection's stored row that says the same as {@code steps}, if one does. As lines, rows
   * that share keywords ended workers and filled nodes ({@code SmallHeapTest}).
   *
   * @param lines the id's entries that were played
   */
  Optional<Entry> storedAs(List<WriteStep> steps, List<Entry> lines, List<WriteStep> effects) {
    if (steps.isEmpty()
        || steps.getLast().deletes()
        || (steps.size() > 1 && !steps.stream().allMatch(Replay::isPlain))) {
      return Optional.empty();
    }
    long seal =
        effects.reversed().stream()
            .mapToLong(WriteStep::seal)
            .filter(each -> !filters.containsKey(each))
            .findFirst()
            .orElseThrow();
    return lines.stream()
        .filter(entry -> entry.leads() && entry.seal() == seal && !entry.isDelete())
        .findFirst();
  }

  boolean hasLinesOf(byte[] id) {
    return !collection.entriesOf(id, collection.lines).isEmpty();
  }

  private static boolean isPlain(WriteStep step) {
    return step.mark().kind() == RowMark.Kind.PLAIN;
  }

  private static void add(@Nullable WriteStep step, RowHistory row, List<WriteStep> steps) {
    if (step != null) {
      row.add(step);
      steps.add(step);
    }
  }

  /** A revision keeps its date, or the draft would ignore a write that the collection took. */
  private @Nullable WriteStep tombstoneAt(long seal, byte[] id, String name, RowHistory own) {
    RowHistory history = collection.through(seal, id);
    if (history.exists() || !history.revision.isDated()) {
      return history.tombstone(number, draft.age(), name).orElse(null);
    }
    return own.wasDeletedBelow(history.revision.value())
        ? new WriteStep(number, history.settled(draft.age()), Row.deleteOf(name))
        : null;
  }

  /** Most are one plain delete, which needs no step. */
  SealedRow rowOf(byte[] id, List<WriteStep> steps) {
    int shard = ShardHash.shard(id, draft.spec().shards());
    return steps.size() == 1 && steps.getFirst().deletes() && isPlain(steps.getFirst())
        ? new SealedRow(shard, id, number, null, RowMark.PLAIN, SealedRow.NOTHING)
        : WriteStep.pack(shard, id, steps);
  }
}
