package dev.tidemark.engine;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.build.ChangeVerifier;
import dev.tidemark.engine.build.PatchSegments;
import dev.tidemark.engine.build.SealRows;
import dev.tidemark.engine.build.SegmentCutter;
import dev.tidemark.engine.build.SegmentWriter;
import dev.tidemark.engine.history.RepeatedSteps;
import dev.tidemark.engine.merge.RowMerge;
import dev.tidemark.engine.parallel.WriteCores;
import dev.tidemark.engine.replay.FilterFold;
import dev.tidemark.engine.replay.RowConverter;
import dev.tidemark.engine.tail.TailRows;
import dev.tidemark.engine.values.FieldValues;
import dev.tidemark.engine.values.RawBytes;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the objects of each kind of {@link Change}, for a worker or for a user's own pipeline. It
 * is safe to share between threads. Of its inputs it needs only the rows objects. It checks the
 * checksum of all that it reads.
 */
public final class SegmentBuilder {
  /**
   * A seal builds no more of its rows at a time. Text whose words are all different takes some
   * fifty times its length while it is indexed.
   */
  private static final long MOST_BYTES_AT_ONCE = Runtime.getRuntime().maxMemory() / 256;

  private final Engine engine;
  private final Scratch scratch;
  private final BuildRules rules;
  private final CollectionSpec spec;
  private final SegmentWriter writer;

  /** It builds on the heap. */
  public SegmentBuilder(Engine engine, BuildRules rules) {
    this(engine, rules, Scratch.HEAP);
  }

  /** What it builds lasts only until {@code scratch} is closed. */
  public SegmentBuilder(Engine engine, BuildRules rules, Scratch scratch) {
    this(engine, rules, scratch, false);
  }

  /**
   * For segments that will be replaced within seconds. Their text indexes are the quick kind that a
   * seal gets, since too few searches would read a refined one to pay for it.
   */
  public static SegmentBuilder ofShortLived(Engine engine, BuildRules rules) {
    return new SegmentBuilder(engine, rules, Scratch.HEAP, true);
  }

  private SegmentBuilder(Engine engine, BuildRules rules, Scratch scratch, boolean shortLived) {
    this.writer = new SegmentWriter(engine, rules.spec(), scratch, shortLived);
    this.engine = engine;
    this.rules = rules;
    this.scratch = scratch;
    this.spec = rules.spec();
  }

  /** Takes each segment of a change as soon as it is built. */
  public interface Outputs {
    /** Called once the inputs are at hand, before the first row is held. It may wait. */
    default void begin() throws IOException {}

    void add(BuiltSegment segment) throws IOException;
  }

  /** The segments of a {@link Change.Seal}. The lines of one id take effect in their order. */
  public List<BuiltSegment> seal(List<Row> batch) {
    batch.forEach(row -> requireTaken(engine, row));
    return WriteCores.ofWrite(
        batch.size(),
        () -> {
          List<SealedRow> rows =
              SealRows.of(batch, rules.keepingDeletes(rules.keepsDeletes() && engine.takesEdits()));
          // A delete by filter stores its filter once. Counted for each row, a long one had the
          // seal cut into a hundred segments, each with a copy (RewriteSizeTest).
          return sealApart(
              rows, RepeatedSteps.areAll(rows) ? row -> row.id().length : RawBytes::of);
        });
  }

  public static void requireTaken(Engine engine, Row row) {
    if (!engine.takesEdits() && !row.edit().isNone()) {
      throw Checks.bad("the engine " + engine.name() + " takes only whole rows and deletes");
    }
  }

  /** The outputs of a {@link Change.Flush}. */
  public List<BuiltSegment> flush(List<TailEntry> entries) {
    return sealApart(TailRows.of(engine, spec, entries), RawBytes::of);
  }

  private List<BuiltSegment> sealApart(List<SealedRow> rows, ToLongFunction<SealedRow> size) {
    return PatchSegments.apart(spec, rows).stream()
        .flatMap(alike -> sealInRuns(alike, size).stream())
        .toList();
  }

  /**
   * One segment if the rows may span their shards, and otherwise those of each half of the shards.
   * The rows of a small segment share fewer words and values, and take up to twice the bytes.
   */
  private List<BuiltSegment> sealInRuns(List<SealedRow> rows, ToLongFunction<SealedRow> size) {
    // A row takes some bytes in every column, whichever of them it fills.
    long[] sizes =
        rows.stream()
            .mapToLong(row -> Math.max(size.applyAsLong(row), spec.fields().size()))
            .toArray();
    if (rows.isEmpty() || rows.getFirst().shard() == rows.getLast().shard()) {
      var built = new ArrayList<BuiltSegment>();
      var cutter = new SegmentCutter(some -> build(some, true), rules, 0, built::add);
      cutter.allowAtMost(MOST_BYTES_AT_ONCE);
      try {
        for (int row = 0; row < sizes.length; row++) {
          cutter.accept(rows.get(row), sizes[row]);
        }
        cutter.finish();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return built;
    }
    long bytes = LongStream.of(sizes).sum();
    if (bytes <= spanningLimit()) {
      BuiltSegment whole = build(rows, true);
      if (whole.charge() <= spanningLimit()) {
        return List.of(whole);
      }
    }
    int middle = SealRows.shardNearMiddle(rows);
    return WriteCores.map(
            bytes <= MOST_BYTES_AT_ONCE ? rows.size() : 0,
            List.of(rows.subList(0, middle), rows.subList(middle, rows.size())),
            half -> sealInRuns(half, size))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** As {@link #compact(List, List, ObjectSource, Outputs)}, with all outputs on the heap. */
  public List<BuiltSegment> compact(
      List<Piece> inputs, @Nullable List<Piece> context, ObjectSource source) throws IOException {
    var built = new ArrayList<BuiltSegment>();
    compact(inputs, context, source, built::add);
    return built;
  }

  /**
   * Builds the outputs of a {@link Change.Compact}: none if no row is left, one if the inputs cover
   * several shards and fit a segment, and otherwise as few as the rules allow. Its heap is bounded
   * by the largest segment that the rules allow, however large the inputs are.
   *
   * @param context all other pieces of current for the inputs' shards, or null to keep every delete
   *     and edit
   */
  public void compact(
      List<Piece> inputs, @Nullable List<Piece> context, ObjectSource source, Outputs outputs)
      throws IOException {
    var merge = new RowMerge(engine, rules, source);
    var cutter = cutter(false, merge, rules.maxSegmentBytes(), outputs);
    merge.survivors(inputs, context, cutter);
    cutter.finish();
  }

  /**
   * The same for segments of rows, but with as few outputs as the rules allow however many shards
   * those then span. All but the last are full.
   */
  public void pack(
      List<Piece> inputs, @Nullable List<Piece> context, ObjectSource source, Outputs outputs)
      throws IOException {
    var merge = new RowMerge(engine, rules, source);
    var cutter =
        new PatchSegments.Cutter(
            new SegmentCutter(rows -> writer.build(rows, false, merge), rules, 0, outputs)
                .packing(),
            new SegmentCutter(rows -> writer.build(rows, true, merge), rules, 0, outputs).packing(),
            new RowParser(spec));
    merge.survivors(inputs, context, cutter);
    cutter.finish();
  }

  /** As {@link #fold(List, ObjectSource, Outputs)}, with all outputs on the heap. */
  public List<BuiltSegment> fold(List<Segment> inputs, ObjectSource source) throws IOException {
    var built = new ArrayList<BuiltSegment>();
    fold(inputs, source, built::add);
    return built;
  }

  /** Builds the outputs of a {@link Change.Fold}, in as little heap as a compaction. */
  public void fold(List<Segment> inputs, ObjectSource source, Outputs outputs) throws IOException {
    fold(inputs, List.of(), List.of(), 0, source, outputs);
  }

  /**
   * The same for a run of a draft's changes since the fork.
   *
   * @param deletes the seals among the inputs that are deletes by filter
   * @param earlier has the collection's writes through seal {@code after}, the last before the run
   */
  public void fold(
      List<Segment> inputs,
      List<Long> deletes,
      List<Piece> earlier,
      long after,
      ObjectSource source,
      Outputs outputs)
      throws IOException {
    var merge = new RowMerge(engine, rules, source);
    var cutter = cutter(true, merge, spanningLimit(), outputs);
    List<Piece> pieces = inputs.stream().map(Piece::whole).toList();
    if (after == 0 && deletes.isEmpty() && !DraftName.isDraft(spec.name())) {
      merge.survivorsOfRun(pieces, cutter);
      cutter.finish();
      return;
    }
    List<PieceRows> rows = merge.openInParts(earlier, FilterFold.shardsOf(deletes, pieces));
    merge.survivors(
        pieces,
        null,
        deletes.isEmpty()
            ? cutter
            : new FilterFold(deletes, rows, after, new RowParser(spec), cutter));
    cutter.finish();
  }

  /**
   * Builds the outputs of a {@link Change.Fold} of pieces that were built for other shards or
   * fields. Its heap holds one segment, and one run of ids.
   *
   * @param whole whether the inputs are all the rows of their shards
   */
  public void convert(
      CollectionSpec from, List<Piece> inputs, boolean whole, ObjectSource source, Outputs outputs)
      throws IOException {
    var converter = converter(from, !whole, outputs);
    new RowMerge(engine, rules.withSpec(from).withEdits(false), source)
        .survivors(inputs, whole ? List.of() : null, converter);
    converter.finish();
  }

  public RowConverter converter(CollectionSpec from, boolean urgent, Outputs outputs) {
    return new RowConverter(from, spec, cutter(urgent, null, spanningLimit(), outputs));
  }

  /**
   * Patches are always built as if urgent, since a vector's graph takes room for rows without one.
   */
  private PatchSegments.Cutter cutter(
      boolean urgent, @Nullable RowMerge merge, long spanningLimit, Outputs outputs) {
    return new PatchSegments.Cutter(
        new SegmentCutter(rows -> writer.build(rows, urgent, merge), rules, spanningLimit, outputs),
        new SegmentCutter(rows -> writer.build(rows, true, merge), rules, spanningLimit, outputs),
        new RowParser(spec));
  }

  /** The index of a {@link Change.Swap}, with the settings that the rules want. */
  public BuiltIndex rebuild(Content content, String field, ObjectSource source) throws IOException {
    IndexSettings settings = spec.indexes().get(field);
    if (settings == null) {
      throw Checks.bad("field " + Checks.quote(field) + " has no index");
    }
    var label = IndexLabel.of(Checks.field(spec, "index", field), settings, content);
    RowTable table =
        source
            .openInParts(List.of(content.rows()), parts -> engine.readRows(spec, parts))
            .getFirst();
    List<SealedRow> rows = new RowMerge(engine, rules, source).all(content, table);
    int place = spec.fields().indexOf(label.field());
    return new BuiltIndex(
        field, settings, engine.rewriteIndex(label, table, new FieldValues(place, rows), scratch));
  }

  /** The object of a {@link Content#isSummary summary} of these segments. */
  public byte[] summarize(List<Content> segments, ObjectSource source) throws IOException {
    return engine.writeSummary(spec, segments, source);
  }

  /**
   * Checks the objects of a change that was built elsewhere.
   *
   * @param current the segments that it names as inputs are looked up here, by id
   * @throws TidemarkException a {@code bad_request} that says what is wrong, or a {@code conflict}
   *     if it was built by other rules
   */
  public void verify(Change change, Function<Long, Optional<Segment>> current, ObjectSource source)
      throws IOException {
    try {
      new ChangeVerifier(engine, rules, source).verify(change, current);
    } catch (InvalidObjectException.OtherDefinition e) {
      // A field was added or a draft published meanwhile, which is no fault of the pipeline's.
      throw new TidemarkException(
          ErrorCode.CONFLICT, e.getMessage() + "; fetch the build rules and build again", e);
    } catch (InvalidObjectException e) {
      throw new TidemarkException(ErrorCode.BAD_REQUEST, e.getMessage(), e);
    }
  }

  private long spanningLimit() {
    return Math.min(rules.maxSpanningBytes(), rules.maxSegmentBytes());
  }

  /**
   * A segment for a node's own use. It says nothing of its rows' sizes, and has no indexes if it
   * has nothing but steps and deletes, which no search reads.
   */
  public BuiltSegment forOwnUse(List<SealedRow> rows) {
    return writer.forOwnUse(rows);
  }

  /** One segment of rows that are in order. */
  public BuiltSegment build(List<SealedRow> rows, boolean urgent) {
    return writer.build(rows, urgent, null);
  }
}
