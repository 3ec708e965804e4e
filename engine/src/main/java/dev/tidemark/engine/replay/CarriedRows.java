package dev.tidemark.engine.replay;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.ObjectSource;
import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.engine.history.IdWalk;
import dev.tidemark.engine.history.IdWalk.Entry;
import dev.tidemark.engine.history.RowConditions;
import dev.tidemark.engine.history.RowHistory;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.engine.merge.RowMerge;
import dev.tidemark.engine.values.RawBytes;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Works out the rows that give a draft what its collection has acknowledged. They make one seal of
 * the draft, and all have its number.
 */
public final class CarriedRows {
  private final BuildRules draftRules;
  private final RowMerge collection;
  private final RowMerge draft;
  private final RowParser parser;
  private final long number;
  private final long began;
  private final SegmentBuilder builder;

  /**
   * @param rules the draft's
   * @param from the collection's definition
   * @param began the {@link BuildRules#age} at which the draft began
   */
  public CarriedRows(
      Engine engine,
      BuildRules rules,
      CollectionSpec from,
      long number,
      long began,
      ObjectSource source,
      Scratch scratch) {
    this.builder = new SegmentBuilder(engine, rules, scratch);
    this.draftRules = rules;
    this.collection = new RowMerge(engine, rules.withSpec(from), source);
    this.draft = new RowMerge(engine, rules, source);
    this.parser = new RowParser(from);
    this.number = number;
    this.began = began;
  }

  /**
   * The lines of {@code seals} that took effect in the collection, without their conditions.
   *
   * @param earlier has all the collection's writes through seal {@code after}. Only the shards in
   *     which a line depends on them are read.
   */
  public void outcomes(
      List<Piece> seals, List<Piece> earlier, long after, SegmentBuilder.Outputs outputs)
      throws IOException {
    ShardSet shards = RowMerge.shardsOf(seals);
    List<PieceRows> lines = collection.open(seals, shards);
    boolean revisions = earlier.stream().anyMatch(piece -> piece.content().mayHaveRevisions());
    List<PieceRows> rows = collection.openInParts(earlier, shardsThatDepend(seals, revisions));
    RowConverter converter = converter(parser.spec(), outputs);
    walk(shards, lines, rows, walk -> outcome(walk, after, revisions), converter);
    converter.finish();
  }

  /** A delete for each of the draft's rows that passes the filter of a delete by filter. */
  public void matches(List<Piece> delete, List<Piece> draftRows, SegmentBuilder.Outputs outputs)
      throws IOException {
    // Each of its lines has the filter as its condition.
    PieceRows lines = collection.open(delete, RowMerge.shardsOf(delete)).getFirst();
    RowConditions filter = filterOf(WriteStep.unpack(lines.table().steps(0), number).getFirst());
    var own = new RowParser(draftRules.spec());
    RowConverter deletes = converter(draftRules.spec(), outputs);
    ShardSet shards = RowMerge.shardsOf(draftRows);
    walk(
        shards,
        new FilterCandidates(draft.openInParts(draftRows, shards), List.of(filter))::in,
        walk ->
            new RowHistory(walk.entries(), own).passes(filter)
                ? row(walk, null, RowMark.PLAIN)
                : null,
        deletes);
    deletes.finish();
  }

  /** A {@link FilterFold} leaves the filter on only one line of each delete. */
  private SortedMap<Long, RowConditions> filtersIn(List<PieceRows> lines, List<Long> seals)
      throws MisfitException {
    var sought = new HashSet<>(seals);
    var found = new TreeMap<Long, RowConditions>();
    for (PieceRows each : lines) {
      boolean folded = each.piece().segment().origin() != Segment.Origin.SEAL;
      for (int row = 0; row < (folded ? each.table().size() : 1) && !sought.isEmpty(); row++) {
        for (WriteStep step : WriteStep.unpack(each.table().steps(row), each.seal(row))) {
          if (sought.contains(step.seal()) && parser.storedLine(step.line()).edit().readsRow()) {
            sought.remove(step.seal());
            found.put(step.seal(), filterOf(step));
          }
        }
      }
    }
    if (!sought.isEmpty()) {
      throw new MisfitException("the deletes by filter of changes " + sought + " have no filter");
    }
    return found;
  }

  private RowConditions filterOf(WriteStep step) throws MisfitException {
    try {
      return RowConditions.carried(
          step, parser.storedLine(step.line()), parser.spec(), draftRules.spec());
    } catch (TidemarkException e) {
      throw new MisfitException("a delete by filter", e);
    }
  }

  /**
   * As {@link #outcomes}, but the seals that are numbered in {@code filters} are deletes by filter,
   * and run again on what the draft's rows have come to by then.
   */
  public void replay(
      List<Piece> seals,
      List<Long> filters,
      List<Piece> earlier,
      long after,
      List<Piece> draftRows,
      SegmentBuilder.Outputs outputs)
      throws IOException {
    ShardSet shards = parser.spec().allShards();
    List<PieceRows> lines = collection.open(seals, shards);
    List<PieceRows> rows = collection.openInParts(earlier, shards);
    SortedMap<Long, RowConditions> conditions = filtersIn(lines, filters);
    var replay =
        new Replay(conditions, new Replay.History(rows, after, lines, parser), draftRules, number);
    RowConverter stored = converter(parser.spec(), outputs);
    RowConverter played = converter(draftRules.spec(), outputs);
    ShardSet ownShards = RowMerge.shardsOf(draftRows);
    List<PieceRows> own = draft.openInParts(draftRows, ownShards);
    for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
      var walk = new IdWalk(shard, PieceRows.having(shard, lines), PieceRows.having(shard, rows));
      while (walk.next()) {
        byte[] id = walk.id();
        String name = new String(id, StandardCharsets.UTF_8);
        List<Entry> its =
            IdWalk.entriesOf(ShardHash.shard(id, draftRules.spec().shards()), id, own);
        List<WriteStep> effects = effectsOf(walk, after);
        List<WriteStep> steps;
        try {
          steps = replay.play(id, its, effects, step -> stored.converted(unconditional(step)));
        } catch (TidemarkException e) {
          throw new MisfitException("row " + Checks.quote(name), e);
        }
        Optional<Entry> whole = replay.storedAs(steps, walk.entries(), effects);
        if (whole.isPresent()) {
          pass(row(walk, fieldsOf(whole.get()), whole.get().mark()), stored);
        } else if (!steps.isEmpty()) {
          pass(replay.rowOf(id, steps), played);
        }
      }
    }
    stored.finish();
    walk(
        ownShards,
        new FilterCandidates(own, conditions.values())::in,
        walk -> {
          List<WriteStep> steps =
              replay.hasLinesOf(walk.id())
                  ? List.of()
                  : replay.play(walk.id(), walk.entries(), List.of(), step -> step);
          return steps.isEmpty() ? null : replay.rowOf(walk.id(), steps);
        },
        played);
    played.finish();
  }

  private static void pass(SealedRow row, RowMerge.Sink sink) throws IOException {
    sink.accept(row, RawBytes.of(row));
  }

  /**
   * The revisions in the collection's {@code rows}, as {@link CarriedRevisions} lays them on the
   * draft's.
   *
   * @param ofRows false if ids that have a row on either side are to be left out
   */
  public void revisions(
      List<Piece> rows, List<Piece> draftRows, boolean ofRows, SegmentBuilder.Outputs outputs)
      throws IOException {
    RowConverter converter = converter(parser.spec(), outputs);
    new CarriedRevisions(collection, parser, draft, draftRules, number, began, ofRows)
        .lay(rows, draftRows, converter);
    converter.finish();
  }

  private @Nullable SealedRow outcome(IdWalk walk, long after, boolean revisions)
      throws MisfitException {
    List<Entry> lines = walk.entries().stream().filter(Entry::leads).toList();
    if (lines.stream()
        .noneMatch(entry -> entry.mark().isEdit() || (revisions && entry.isDelete()))) {
      Entry last = lines.getLast();
      return row(walk, last.isDelete() ? null : fieldsOf(last), RowMark.PLAIN);
    }
    List<WriteStep> steps = effectsOf(walk, after).stream().map(this::unconditional).toList();
    return steps.isEmpty() ? null : WriteStep.pack(walk.shard(), walk.id(), steps);
  }

  private List<WriteStep> effectsOf(IdWalk walk, long after) throws MisfitException {
    String id = new String(walk.id(), StandardCharsets.UTF_8);
    return new Effects(parser, began).of(walk.entries(), after, draftRules.age(), id);
  }

  /**
   * A write that took effect, as the draft gets it. A patch's revision counts there even without
   * the row, or an older line would bring that back ({@code CarriedRevisionsTest}).
   */
  private WriteStep unconditional(WriteStep step) {
    Row line = parser.storedLine(step.line());
    WriteStep judged = step.judged(number, line);
    boolean atLevel3 = draftRules.unlimitedRows();
    return atLevel3 && line.edit().needsRow() && step.mark().kind() == RowMark.Kind.REVISED
        ? judged.leavingRevision()
        : judged;
  }

  private RowFields fieldsOf(Entry entry) {
    return entry.rows().table().fields(entry.row(), parser);
  }

  private SealedRow row(IdWalk walk, @Nullable RowFields fields, RowMark mark) {
    return new SealedRow(walk.shard(), walk.id(), number, fields, mark, SealedRow.NOTHING);
  }

  private static ShardSet shardsThatDepend(List<Piece> seals, boolean revisions) {
    ShardSet shards = ShardSet.EMPTY;
    for (Piece piece : seals) {
      Content content = piece.content();
      boolean depends = content.editCount() > 0 || (revisions && content.deleteCount() > 0);
      shards = depends ? shards.union(piece.shards()) : shards;
    }
    return shards;
  }

  /** The row that is passed on for an id, if any is. */
  private interface Choice {
    @Nullable SealedRow of(IdWalk walk) throws IOException;
  }

  private static void walk(
      ShardSet shards,
      List<PieceRows> leading,
      List<PieceRows> others,
      Choice keep,
      RowMerge.Sink sink)
      throws IOException {
    walk(
        shards,
        shard ->
            new IdWalk(shard, PieceRows.having(shard, leading), PieceRows.having(shard, others)),
        keep,
        sink);
  }

  private static void walk(
      ShardSet shards, IntFunction<IdWalk> walks, Choice keep, RowMerge.Sink sink)
      throws IOException {
    for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
      IdWalk walk = walks.apply(shard);
      while (walk.next()) {
        SealedRow row = keep.of(walk);
        if (row != null) {
          pass(row, sink);
        }
      }
    }
  }

  private RowConverter converter(CollectionSpec from, SegmentBuilder.Outputs outputs) {
    return builder.converter(from, true, outputs);
  }
}
