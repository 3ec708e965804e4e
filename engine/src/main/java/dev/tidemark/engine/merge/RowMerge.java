package dev.tidemark.engine.merge;

import dev.tidemark.api.Edit;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.ObjectSource;
import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.RowTable;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.engine.history.IdWalk;
import dev.tidemark.engine.history.IdWalk.Entry;
import dev.tidemark.engine.history.LastRevision;
import dev.tidemark.engine.history.RowHistory;
import dev.tidemark.engine.history.RowWrite;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.engine.tail.TailRows;
import dev.tidemark.engine.values.RawBytes;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailCut;
import dev.tidemark.model.TailEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows back from their objects, and decides which of them a rewrite keeps. It holds no row:
 * each is passed on in order, with its values still in its object.
 */
public final class RowMerge {
  /** Takes the rows that are kept. */
  public interface Sink {
    /** {@code bytes} is about what the row added to the segment that it comes from. */
    void accept(SealedRow row, long bytes) throws IOException;
  }

  private record CutPart(StoredObject lines, ShardSet shards) {}

  private final Engine engine;
  private final BuildRules rules;
  private final ObjectSource source;
  private final RowParser parser;
  private final Map<StoredObject, RowTable> tables = new HashMap<>();
  private final Map<CutPart, List<RowTable>> cuts = new HashMap<>();
  private final IdentityHashMap<RowTable, Content> contents = new IdentityHashMap<>();

  public RowMerge(Engine engine, BuildRules rules, ObjectSource source) {
    this.engine = engine;
    this.rules = rules;
    this.source = source;
    this.parser = new RowParser(rules.spec());
  }

  /** Every row of one segment, exactly as it is stored. */
  public List<SealedRow> all(Content content) throws IOException {
    return all(content, table(content.rows()));
  }

  public List<SealedRow> all(Content content, RowTable table) {
    var asStored = new Segment(0, 0, Segment.Origin.COMPACT, content);
    var piece = new PieceRows(Piece.whole(asStored), table);
    var rows = new RowBuffer(rules.spec());
    for (int row = 0; row < piece.table().size(); row++) {
      byte[] id = piece.table().id(row);
      rows.add(piece.read(ShardHash.shard(id, rules.spec().shards()), row, id, parser));
    }
    return rows;
  }

  /**
   * Passes on what must stay of the rows of {@code inputs}, in order and with their seal numbers.
   *
   * @param context all other pieces of their shards. With it edits are settled, or {@linkplain
   *     PatchPruning pruned} if they are column patches of its rows. Rows that it hides are left
   *     out, and so is a delete if none of it holds the id.
   */
  public void survivors(List<Piece> inputs, @Nullable List<Piece> context, Sink sink)
      throws IOException {
    ShardSet shards = shardsOf(inputs);
    List<PieceRows> taken = open(inputs, shards);
    List<PieceRows> others =
        openInParts(context == null ? List.of() : bearingOn(taken, context), shards);
    if (context != null && others.stream().anyMatch(rows -> rows.table().hasMarks())) {
      others = openInParts(context, shards);
    }
    // Uploads are accepted for minutes, so no write that is still to come can be this old.
    long longAgo =
        Stream.concat(taken.stream(), others.stream())
                .mapToLong(rows -> rows.table().newestEditEpoch())
                .max()
                .orElse(0)
            - LastRevision.KEPT_EPOCHS;
    for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
      var walk = new IdWalk(shard, PieceRows.having(shard, taken), PieceRows.having(shard, others));
      while (walk.next()) {
        SealedRow kept = context == null ? join(walk) : settle(walk, longAgo);
        if (kept != null) {
          sink.accept(kept, bytesOf(walk.entries(), kept));
        }
      }
    }
  }

  /** The same for a run of seals, between which no other write came. It keeps every delete. */
  public void survivorsOfRun(List<Piece> seals, Sink sink) throws IOException {
    ShardSet shards = shardsOf(seals);
    List<PieceRows> taken = open(seals, shards);
    for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
      var walk = new IdWalk(shard, PieceRows.having(shard, taken), List.of());
      while (walk.next()) {
        SealedRow kept = Objects.requireNonNullElseGet(patched(walk), () -> join(walk));
        sink.accept(kept, bytesOf(walk.entries(), kept));
      }
    }
  }

  /**
   * One plain row for a plain row and its patches, if no other write can tell the difference. Kept
   * as lines of text, rows with vectors took ten times their size, and never loaded ({@code
   * RewriteSizeTest}).
   */
  private @Nullable SealedRow patched(IdWalk walk) {
    List<Entry> entries = walk.entries();
    if (arePlain(entries)) {
      return null;
    }
    List<RowWrite> writes = RowWrite.allOf(entries);
    WriteStep first = writes.getFirst().step();
    if (!writes.stream().allMatch(RowMerge::onlySetsValues)
        || (first != null && !parser.storedLine(first.line()).edit().isNone())) {
      return null;
    }
    var history = new RowHistory(entries, parser);
    return history.ignored() > 0
        ? null // The nodes are still to count those.
        : new SealedRow(
            walk.shard(),
            walk.id(),
            entries.getLast().seal(),
            history.fields(),
            RowMark.PLAIN,
            SealedRow.NOTHING);
  }

  private static boolean onlySetsValues(RowWrite write) {
    Entry stored = write.stored();
    return write.mark().kind() == RowMark.Kind.PLAIN
        && !(stored != null ? stored.isDelete() : Objects.requireNonNull(write.step()).deletes());
  }

  /** As {@link Engine.EarlierIndexes}. A compaction is also how a lost index is replaced. */
  public Map<RowTable, ByteBuffer> indexesLike(IndexLabel label, List<RowTable> of) {
    var wanted = new HashMap<RowTable, StoredObject>();
    for (RowTable table : of) {
      Optional.ofNullable(contents.get(table))
          .flatMap(content -> content.index(label.field().name()))
          .filter(index -> index.settings().equals(label.settings()))
          .ifPresent(index -> wanted.put(table, index.object()));
    }
    var found = new HashMap<RowTable, ByteBuffer>();
    try {
      source.prefetch(List.copyOf(wanted.values()));
      for (var each : wanted.entrySet()) {
        found.put(each.getKey(), source.readIntact(each.getValue()));
      }
    } catch (IOException | InvalidObjectException _) {
      // The rows are enough. If the store is down, the upload says so.
    }
    return found;
  }

  public static ShardSet shardsOf(List<Piece> pieces) {
    return pieces.stream().map(Piece::shards).reduce(ShardSet.EMPTY, ShardSet::union);
  }

  /**
   * What stands for an id's rows in the inputs, whatever others it has. An edit in another segment
   * may come between two of them, and then needs the earlier: so where there are edits, all stay.
   */
  private SealedRow join(IdWalk walk) {
    List<Entry> entries = walk.entries();
    if (entries.size() == 1
        || entries.getLast().isSettled()
        || (!rules.edits() && arePlain(entries))) {
      return read(walk, entries.getLast());
    }
    String id = new String(walk.id(), StandardCharsets.UTF_8);
    return WriteStep.pack(walk.shard(), walk.id(), RowHistory.stepsOf(entries, id, parser));
  }

  /** What stands for an id's rows in the inputs, given all its rows. */
  private @Nullable SealedRow settle(IdWalk walk, long longAgo) {
    List<Entry> entries = walk.entries();
    Entry last = entries.getLast();
    boolean plain = arePlain(entries);
    if (!last.leads() && (plain || last.isSettled())) {
      return null;
    }
    if (plain) {
      return last.isDelete() && areInputs(entries) ? null : read(walk, last);
    }
    if (onlyHides(entries)) {
      return read(walk, last);
    }
    if (areReplaced(entries) || areDeletedElsewhere(entries)) {
      return null;
    }
    Optional<List<WriteStep>> patches = PatchPruning.of(entries, parser);
    if (patches.isPresent()) {
      return patches.get().isEmpty()
          ? null
          : WriteStep.pack(walk.shard(), walk.id(), patches.get());
    }
    var history = new RowHistory(entries, parser);
    boolean alone = areInputs(entries);
    long now = Math.max(1, rules.age());
    if (alone) {
      history.revision.expire(longAgo, now);
    }
    RowMark mark = history.settled(now);
    boolean bare = alone && mark.revision() == Edit.NO_REVISION;
    if (bare && !history.exists()) {
      return null;
    }
    return new SealedRow(
        walk.shard(),
        walk.id(),
        last.seal(),
        history.fields(),
        bare ? RowMark.PLAIN : mark,
        SealedRow.NOTHING);
  }

  /**
   * Whether the inputs have just a plain delete, of a row elsewhere. Its revision is then left for
   * that row's compaction to keep in the row's place. Kept here, revisions became further segments,
   * whose overhead filled the room for deletes ({@code MemoryTest}).
   */
  private static boolean onlyHides(List<Entry> entries) {
    Entry last = entries.getLast();
    return last.leads()
        && last.isDelete()
        && last.mark().kind() == RowMark.Kind.PLAIN
        && entries.stream().filter(Entry::leads).count() == 1;
  }

  /**
   * Whether a later row elsewhere leaves nothing of the inputs' writes, not even a revision. They
   * can then go without that row being copied here for the sake of its patches.
   */
  private static boolean areReplaced(List<Entry> entries) {
    for (Entry entry : entries.reversed()) {
      if (entry.leads()) {
        return false;
      }
      if (!entry.mark().isEdit()) {
        return entry.isSettled()
            || RowWrite.allOf(entries).stream()
                .filter(write -> write.seal() < entry.seal())
                .allMatch(write -> write.mark().revision() == Edit.NO_REVISION);
      }
    }
    return false;
  }

  /**
   * Whether the inputs have only plain writes, and a later delete elsewhere has a revision. That
   * delete's own compaction keeps it. If both did, it stayed twice, as waste that no node reports
   * ({@code RewriteSizeTest}).
   */
  private static boolean areDeletedElsewhere(List<Entry> entries) {
    Entry last = entries.getLast();
    return !last.leads()
        && last.isDelete()
        && last.mark().kind() == RowMark.Kind.REVISED
        && arePlain(entries.subList(0, entries.size() - 1));
  }

  private SealedRow read(IdWalk walk, Entry entry) {
    return entry.rows().read(walk.shard(), entry.row(), walk.id(), parser);
  }

  private static boolean arePlain(List<Entry> entries) {
    for (int i = 0; i < entries.size(); i++) {
      if (entries.get(i).mark().kind() != RowMark.Kind.PLAIN) {
        return false;
      }
    }
    return true;
  }

  private static boolean areInputs(List<Entry> entries) {
    return entries.stream().allMatch(Entry::leads);
  }

  /** The average row of the segment of the id's last whole row, or of its last write. */
  private static long bytesOf(List<Entry> entries, SealedRow kept) {
    if (kept.mark().kind() == RowMark.Kind.STEPS) {
      return RawBytes.of(kept);
    }
    int from = entries.size() - 1;
    while (from > 0 && !kept.isDelete() && entries.get(from).isDelete()) {
      from--;
    }
    Content content = entries.get(from).rows().piece().content();
    long length = content.rows().length();
    for (int i = 0; i < content.indexes().size(); i++) {
      length += content.indexes().get(i).object().length();
    }
    return length / content.rowCount();
  }

  /**
   * The context that could change what is kept. Plain rows are only ever hidden by later ones, so
   * for those a segment that was made before any of them was sealed need not even be fetched.
   */
  private List<Piece> bearingOn(List<PieceRows> inputs, List<Piece> context) {
    long oldest = Long.MAX_VALUE;
    for (PieceRows input : inputs) {
      if (input.piece().content().deleteCount() > 0 || input.table().hasMarks()) {
        return context;
      }
      for (int row = 0; row < input.table().size(); row++) {
        oldest = Math.min(oldest, input.seal(row));
      }
    }
    if (context.stream().anyMatch(piece -> piece.content().editCount() > 0)) {
      return context;
    }
    long since = oldest;
    return context.stream().filter(piece -> piece.segment().change() >= since).toList();
  }

  /**
   * As {@link #open}, for pieces in which ids are looked up. Values are fetched as they are read.
   */
  public List<PieceRows> openInParts(List<Piece> pieces, ShardSet shards) throws IOException {
    List<StoredObject> objects =
        pieces.stream()
            .filter(piece -> !piece.isCut() && piece.shards().intersects(shards))
            .map(piece -> piece.content().rows())
            .filter(object -> !tables.containsKey(object))
            .toList();
    List<RowTable> opened =
        source.openInParts(objects, parts -> engine.readRows(rules.spec(), parts));
    for (int i = 0; i < objects.size(); i++) {
      tables.put(objects.get(i), opened.get(i));
    }
    return open(pieces, shards);
  }

  /** Those of the pieces that have any of these shards, with their rows. */
  public List<PieceRows> open(List<Piece> pieces, ShardSet shards) throws IOException {
    List<Piece> needed =
        pieces.stream().filter(piece -> piece.shards().intersects(shards)).toList();
    source.prefetch(
        needed.stream()
            .map(piece -> piece.content().rows())
            .filter(object -> !tables.containsKey(object))
            .toList());
    var opened = new ArrayList<PieceRows>();
    for (Piece piece : needed) {
      StoredObject rows = piece.content().rows();
      for (RowTable table :
          piece.isCut() ? tablesOfCut(new CutPart(rows, piece.shards())) : List.of(table(rows))) {
        opened.add(new PieceRows(piece, table));
        contents.put(table, piece.content());
      }
    }
    return opened;
  }

  /** One for each of its {@linkplain TailRows#runsOf runs}, as if each had been flushed. */
  private List<RowTable> tablesOfCut(CutPart part) throws IOException {
    List<RowTable> built = cuts.get(part);
    if (built == null) {
      built = new ArrayList<>();
      List<TailEntry> entries =
          TailEntry.cutTo(part.shards(), TailCut.entries(source.readIntact(part.lines())));
      for (List<TailEntry> run : TailRows.runsOf(rules.spec(), entries)) {
        List<SealedRow> rows = TailRows.of(engine, rules.spec(), run, rules.keepsDeletes());
        built.add(
            engine.readRows(rules.spec(), ByteBuffer.wrap(engine.writeRows(rules.spec(), rows))));
      }
      cuts.put(part, built);
    }
    return built;
  }

  private RowTable table(StoredObject object) throws IOException {
    RowTable table = tables.get(object);
    if (table == null) {
      table = engine.readRows(rules.spec(), source.readIntact(object));
      tables.put(object, table);
    }
    return table;
  }
}
