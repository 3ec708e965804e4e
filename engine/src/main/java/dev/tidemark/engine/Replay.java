package dev.tidemark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.IdWalk.Entry;
import dev.tidemark.model.BuildRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Supplier;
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
  /** A line that took effect in the collection. One of a delete by filter has no step. */
  private record Effect(long seal, @Nullable Step step) {}

  private final SortedMap<Long, RowConditions> filters;
  private final List<PieceRows> collection;
  private final RowParser collectionParser;
  private final BuildRules draft;
  private final RowParser draftParser;
  private final long number;
  private final Map<String, Deque<Effect>> effects = new HashMap<>();

  /**
   * @param filters by their seals in the collection
   * @param collection all its writes through the last of those
   * @param number the seal that the draft's new rows get
   */
  Replay(
      SortedMap<Long, RowConditions> filters,
      List<PieceRows> collection,
      RowParser collectionParser,
      BuildRules draft,
      long number) {
    this.filters = filters;
    this.collection = collection;
    this.collectionParser = collectionParser;
    this.draft = draft;
    this.draftParser = new RowParser(draft.spec());
    this.number = number;
  }

  /** Takes an id's next line that took effect, with the way to put it in the draft's terms. */
  void note(String id, long seal, Supplier<Step> inDraft) {
    effects
        .computeIfAbsent(id, _ -> new ArrayDeque<>(2))
        .add(new Effect(seal, filters.containsKey(seal) ? null : inDraft.get()));
  }

  /** What the draft is to get for an id of which it has these rows, if anything. */
  @Nullable SealedRow play(byte[] id, List<Entry> own) {
    String name = new String(id, UTF_8);
    Deque<Effect> left =
        Objects.requireNonNullElseGet(effects.remove(name), () -> new ArrayDeque<>(0));
    var row = new RowHistory(own, draftParser);
    var steps = new ArrayList<Step>(0);
    filters.forEach(
        (seal, filter) -> {
          boolean taken = false;
          while (!left.isEmpty() && left.element().seal <= seal) {
            Step step = left.remove().step;
            taken |= step == null;
            add(step, row, steps);
          }
          if (row.passes(filter)) {
            taken = true;
            add(new Step(number, RowMark.PLAIN, Row.deleteOf(name)), row, steps);
          }
          if (taken && !row.exists()) {
            add(tombstoneAt(seal, id, name), row, steps);
          }
        });
    left.forEach(effect -> add(effect.step, row, steps));
    return rowOf(id, steps);
  }

  /** The same for the ids that it has no rows of. */
  List<SealedRow> playTheRest() {
    return List.copyOf(effects.keySet()).stream()
        .map(id -> play(id.getBytes(UTF_8), List.of()))
        .filter(Objects::nonNull)
        .toList();
  }

  private static void add(@Nullable Step step, RowHistory row, List<Step> steps) {
    if (step != null) {
      row.add(step);
      steps.add(step);
    }
  }

  private @Nullable Step tombstoneAt(long seal, byte[] id, String name) {
    List<Entry> entries =
        IdWalk.entriesOf(ShardHash.shard(id, collectionParser.spec().shards()), id, collection);
    return RowHistory.through(seal, entries, collectionParser)
        .tombstone(number, draft.age(), name)
        .orElse(null);
  }

  /** Most are one plain delete, which needs no step. */
  private @Nullable SealedRow rowOf(byte[] id, List<Step> steps) {
    if (steps.isEmpty()) {
      return null;
    }
    int shard = ShardHash.shard(id, draft.spec().shards());
    return steps.size() == 1 && steps.getFirst().deletes() && !steps.getFirst().mark().isEdit()
        ? new SealedRow(shard, id, number, null, RowMark.PLAIN, SealedRow.NOTHING)
        : Step.pack(shard, id, steps);
  }
}
