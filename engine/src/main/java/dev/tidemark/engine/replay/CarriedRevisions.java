package dev.tidemark.engine.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.Edit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.RowMark.Kind;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.engine.history.IdWalk;
import dev.tidemark.engine.history.IdWalk.Entry;
import dev.tidemark.engine.history.RowHistory;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.engine.merge.RowMerge;
import dev.tidemark.engine.values.RawBytes;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives a draft that began empty the revisions that its collection had then. Without them, a feed
 * that is replayed after the publish would bring old values back ({@code CarriedRevisionsTest}).
 *
 * <pre>
 * the draft has of the id       it gets
 * ---------------------------   -----------------------------------------------------
 * a row without a revision      the revision, as a patch of no field
 * no row and no revision        the revision, as that of a deleted row
 * a lower revision              the collection's row or delete, with its revision
 * the same or a higher one      nothing, so a rebuild of the same rows may change them
 * </pre>
 *
 * <p>It reads ids and marks, and only the values of rows that win. It holds one batch of ids.
 */
final class CarriedRevisions {
  private static final int BATCH = 4_096;

  /** An id whose revision in the collection counts, with its rows there. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Revised(byte[] id, List<Entry> entries, RowMark mark, boolean exists) {}

  private final RowMerge collection;
  private final RowMerge draft;
  private final RowParser parser;
  private final RowParser draftParser;
  private final long number;
  private final long began;
  private final long now;
  private final boolean ofRows;

  /**
   * @param parser reads the collection's rows
   * @param number the seal that the draft's new rows get
   * @param began the {@link BuildRules#age} at which the draft began
   * @param ofRows false while release 0.6.0 may lead, which has no way to discard rows' revisions
   */
  CarriedRevisions(
      RowMerge collection,
      RowParser parser,
      RowMerge draft,
      BuildRules draftRules,
      long number,
      long began,
      boolean ofRows) {
    this.ofRows = ofRows;
    this.collection = collection;
    this.parser = parser;
    this.draft = draft;
    this.draftParser = new RowParser(draftRules.spec());
    this.number = number;
    this.began = began;
    this.now = Math.max(1, draftRules.age());
  }

  /** Passes on what the draft is to get, in the collection's definition. */
  void lay(List<Piece> rows, List<Piece> draftRows, RowMerge.Sink sink) throws IOException {
    List<Piece> maybe = rows.stream().filter(it -> it.content().mayHaveRevisions()).toList();
    var marked = new ArrayList<>(collection.openInParts(maybe, RowMerge.shardsOf(maybe)));
    marked.removeIf(each -> !each.table().hasMarks());
    ShardSet shards = RowMerge.shardsOf(marked.stream().map(PieceRows::piece).toList());
    var others = new ArrayList<>(collection.openInParts(rows, shards));
    others.removeIf(each -> each.piece().content().mayHaveRevisions() && each.table().hasMarks());

    List<PieceRows> own = null;
    for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
      var walk =
          new IdWalk(shard, PieceRows.having(shard, marked), PieceRows.having(shard, others));
      walk.passOver(entry -> !entry.mark().isEdit() && !entry.mark().isSettledRevision());
      for (var batch = nextBatch(walk); !batch.isEmpty(); batch = nextBatch(walk)) {
        own = own != null ? own : draft.openInParts(draftRows, draftParser.spec().allShards());
        layBatch(batch, own, sink);
      }
    }
  }

  private List<Revised> nextBatch(IdWalk walk) {
    var batch = new ArrayList<Revised>();
    while (batch.size() < BATCH && walk.next()) {
      var history = new RowHistory(walk.entries(), parser);
      if (history.revision.countsIn(began)) {
        batch.add(new Revised(walk.id(), walk.entries(), history.settled(now), history.exists()));
      }
    }
    return batch;
  }

  private void layBatch(List<Revised> batch, List<PieceRows> own, RowMerge.Sink sink)
      throws IOException {
    var byShard = new TreeMap<Integer, List<Revised>>();
    for (Revised each : batch) {
      int shard = ShardHash.shard(each.id(), draftParser.spec().shards());
      byShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(each);
    }
    for (Map.Entry<Integer, List<Revised>> its : byShard.entrySet()) {
      List<Revised> revised = its.getValue();
      List<List<Entry>> inDraft =
          IdWalk.entriesOfEach(its.getKey(), revised.stream().map(Revised::id).toList(), own);
      for (int at = 0; at < revised.size(); at++) {
        SealedRow row =
            over(new RowHistory(inDraft.get(at), draftParser), revised.get(at), its.getKey());
        if (row != null) {
          sink.accept(row, RawBytes.of(row));
        }
      }
    }
  }

  /** What goes on top of the draft's own writes of an id, if anything does. */
  private @Nullable SealedRow over(RowHistory own, Revised theirs, int shard) {
    long revision = theirs.mark().revision();
    if (!ofRows && (theirs.exists() || own.exists())) {
      return null;
    }
    if (own.revision.countsIn(now)) {
      if (own.revision.value() >= revision) {
        return null;
      }
      return theirs.exists()
          ? row(shard, theirs, new RowHistory(theirs.entries(), parser).fields(), 0)
          : deleted(shard, theirs);
    }
    if (!own.exists()) {
      return deleted(shard, theirs);
    }
    // A copy of the whole row would double the draft's memory, and have its indexes built again.
    Row patch =
        parser
            .row(new String(theirs.id(), UTF_8), Map.of())
            .with(new Edit(true, List.of(), revision, List.of()));
    var step = new WriteStep(number, RowMark.of(patch, now), patch).judged(number, patch);
    return WriteStep.pack(shard, theirs.id(), List.of(step));
  }

  /** A row that the publish itself removes has its day from now on. */
  private SealedRow deleted(int shard, Revised theirs) {
    return theirs.exists()
        ? row(shard, theirs, null, now)
        : new SealedRow(shard, theirs.id(), number, null, theirs.mark(), SealedRow.NOTHING);
  }

  private SealedRow row(int shard, Revised theirs, @Nullable RowFields fields, long deletedIn) {
    var mark = new RowMark(Kind.SETTLED, theirs.mark().revision(), deletedIn);
    return new SealedRow(shard, theirs.id(), number, fields, mark, SealedRow.NOTHING);
  }
}
