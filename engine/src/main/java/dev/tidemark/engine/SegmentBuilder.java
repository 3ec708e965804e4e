package dev.tidemark.engine;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Row;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Builds the objects of each kind of {@link Change}, for a worker or for a user's own pipeline. It
 * is safe to share between threads. Of its inputs it reads only the rows objects, each once, and
 * checks their checksums.
 */
public final class SegmentBuilder {
  private final Engine engine;
  private final BuildRules rules;
  private final CollectionSpec spec;

  public SegmentBuilder(Engine engine, BuildRules rules) {
    this.engine = engine;
    this.rules = rules;
    this.spec = rules.spec();
  }

  /** The segments of a {@link Change.Seal}. The last row or delete of an id wins. */
  public List<BuiltSegment> seal(List<Row> batch) {
    var ids = HashSet.<String>newHashSet(batch.size());
    var rows = new ArrayList<SealedRow>(batch.size());
    for (Row row : batch.reversed()) {
      if (ids.add(row.id())) {
        rows.add(SealedRow.of(spec, row, SealedRow.UNNUMBERED));
      }
    }
    rows.sort(SealedRow.ORDER);
    return spanningIfSmall(rows);
  }

  /**
   * The outputs of a {@link Change.Compact}: none if no row is left, one if the inputs cover
   * several shards, and otherwise as few as the rules allow.
   *
   * @param context all other pieces of current for the inputs' shards, or null to keep every delete
   */
  public List<BuiltSegment> compact(
      List<Piece> inputs, @Nullable List<Piece> context, ObjectSource source) throws IOException {
    List<SealedRow> rows = new RowMerge(engine, spec, source).survivors(inputs, context);
    boolean spans = RowMerge.shardsOf(inputs).size() > 1;
    return spans && !rows.isEmpty() ? List.of(build(rows, false)) : byShard(rows, false);
  }

  /** The outputs of a {@link Change.Fold}. */
  public List<BuiltSegment> fold(List<Segment> inputs, ObjectSource source) throws IOException {
    List<Piece> pieces = inputs.stream().map(Piece::whole).toList();
    return spanningIfSmall(new RowMerge(engine, spec, source).survivors(pieces, null));
  }

  /** The index of a {@link Change.Swap}, with the settings that the rules want. */
  public BuiltIndex rebuild(Content content, String field, ObjectSource source) throws IOException {
    IndexSettings settings = spec.indexes().get(field);
    if (settings == null) {
      throw Checks.bad("field " + Checks.quote(field) + " has no index");
    }
    var label = IndexLabel.of(Checks.field(spec, "index", field), settings, content);
    return index(label, new RowMerge(engine, spec, source).values(content, label.field()), false);
  }

  /**
   * Checks the objects of a change that was built elsewhere.
   *
   * @param current the segments that it names as inputs are looked up here, by id
   * @throws TidemarkException a {@code bad_request} that says what is wrong
   */
  public void verify(Change change, Function<Long, Optional<Segment>> current, ObjectSource source)
      throws IOException {
    try {
      new ChangeVerifier(engine, spec, source).verify(change, current);
    } catch (InvalidObjectException e) {
      throw new TidemarkException(ErrorCode.BAD_REQUEST, e.getMessage(), e);
    }
  }

  private List<BuiltSegment> spanningIfSmall(List<SealedRow> rows) {
    long limit = Math.min(rules.maxSpanningBytes(), rules.maxSegmentBytes());
    if (!rows.isEmpty()
        && rows.getFirst().shard() != rows.getLast().shard()
        && rawBytes(rows) <= limit) {
      BuiltSegment spanning = build(rows, true);
      if (spanning.charge() <= limit) {
        return List.of(spanning);
      }
    }
    return byShard(rows, true);
  }

  /**
   * Each shard's rows, cut to fit. A charge is known only once it is built, so a segment that comes
   * out too large is built again from fewer rows, and so are all after it.
   */
  private List<BuiltSegment> byShard(List<SealedRow> rows, boolean urgent) {
    var segments = new ArrayList<BuiltSegment>();
    long limit = rules.maxSegmentBytes();
    long allowance = limit;
    for (int from = 0; from < rows.size(); ) {
      List<SealedRow> taken = leading(rows.subList(from, rows.size()), allowance);
      BuiltSegment segment = build(taken, urgent);
      if (segment.charge() <= limit || taken.size() == 1) {
        segments.add(segment);
        from += taken.size();
      } else {
        allowance = (long) (0.95 * rawBytes(taken) * limit / segment.charge());
      }
    }
    return segments;
  }

  /** The first row, and those after it that share its shard and stay within {@code allowance}. */
  private static List<SealedRow> leading(List<SealedRow> rows, long allowance) {
    int count = 1;
    for (long bytes = rawBytes(rows.getFirst()); count < rows.size(); count++) {
      bytes += rawBytes(rows.get(count));
      if (bytes > allowance || rows.get(count).shard() != rows.getFirst().shard()) {
        break;
      }
    }
    return rows.subList(0, count);
  }

  private static long rawBytes(List<SealedRow> rows) {
    return rows.stream().mapToLong(SegmentBuilder::rawBytes).sum();
  }

  /** The least that a row adds to a segment. */
  private static long rawBytes(SealedRow row) {
    return (long) row.id().length + row.json().length;
  }

  private BuiltSegment build(List<SealedRow> rows, boolean urgent) {
    ShardSet shards = shardsOf(rows);
    byte[] object = engine.writeRows(spec, rows);
    int crc32c = StoredObject.checksum(ByteBuffer.wrap(object));
    var indexes = new ArrayList<BuiltIndex>();
    for (Field field : spec.fields()) {
      IndexSettings settings = spec.indexes().get(field.name());
      if (settings != null) {
        var label =
            new IndexLabel(field, settings, object.length, crc32c, rows.size(), shards.size() > 1);
        indexes.add(index(label, SealedRow.valuesOf(spec, field, rows), urgent));
      }
    }
    return new BuiltSegment(shards, rows.size(), deletesOf(rows), object, List.copyOf(indexes));
  }

  private BuiltIndex index(IndexLabel label, List<@Nullable Object> values, boolean urgent) {
    byte[] bytes = engine.writeIndex(label, values, urgent);
    return new BuiltIndex(label.field().name(), label.settings(), bytes);
  }

  static ShardSet shardsOf(List<SealedRow> rows) {
    return rows.stream()
        .mapToInt(SealedRow::shard)
        .distinct()
        .mapToObj(ShardSet::of)
        .reduce(ShardSet.EMPTY, ShardSet::union);
  }

  static int deletesOf(List<SealedRow> rows) {
    return (int) rows.stream().filter(SealedRow::isDelete).count();
  }
}
