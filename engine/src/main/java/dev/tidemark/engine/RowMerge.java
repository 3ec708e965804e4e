package dev.tidemark.engine;

import static dev.tidemark.engine.InvalidObjectException.requireIntact;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Field;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads rows back from their objects, and decides which of them a rewrite keeps. */
final class RowMerge {
  private final Engine engine;
  private final CollectionSpec spec;
  private final ObjectSource source;
  private final RowParser parser;
  private final Map<StoredObject, RowTable> tables = new HashMap<>();

  RowMerge(Engine engine, CollectionSpec spec, ObjectSource source) {
    this.engine = engine;
    this.spec = spec;
    this.source = source;
    this.parser = new RowParser(spec);
  }

  /** Every row of one segment, exactly as it is stored. */
  List<SealedRow> all(Content content) throws IOException {
    RowTable table = table(content.rows());
    var rows = new ArrayList<SealedRow>();
    for (int row = 0; row < table.size(); row++) {
      rows.add(read(table, row, table.seal(row)));
    }
    return rows;
  }

  /** One field of every row of one segment, with null where it is missing. */
  List<@Nullable Object> values(Content content, Field field) throws IOException {
    RowTable table = table(content.rows());
    var values = new ArrayList<@Nullable Object>(table.size());
    for (int row = 0; row < table.size(); row++) {
      values.add(table.isDelete(row) ? null : RowParser.storedValue(table.json(row), field));
    }
    return values;
  }

  /**
   * The rows of {@code inputs} that nothing hides, in order and with their seal numbers. A delete
   * is left out too if there is a {@code context} and none of it holds the id.
   */
  List<SealedRow> survivors(List<Piece> inputs, @Nullable List<Piece> context) throws IOException {
    ShardSet shards = shardsOf(inputs);
    List<PieceRows> taken = open(inputs, shards);
    List<PieceRows> others = open(context == null ? List.of() : context, shards);
    var live = LiveRows.of(Stream.concat(taken.stream(), others.stream()).toList(), null);
    var rows = new ArrayList<SealedRow>();
    for (PieceRows input : taken) {
      RowTable table = input.table();
      for (int shard : input.piece().shards().stream().toArray()) {
        for (int row = table.start(shard), end = table.start(shard + 1); row < end; row++) {
          boolean spent =
              context != null && table.isDelete(row) && !holds(others, shard, table.id(row));
          if (!spent && !live.isHidden(input.piece().id(), row)) {
            rows.add(read(table, row, input.seal(row)));
          }
        }
      }
    }
    rows.sort(SealedRow.ORDER);
    return rows;
  }

  static ShardSet shardsOf(List<Piece> pieces) {
    return pieces.stream().map(Piece::shards).reduce(ShardSet.EMPTY, ShardSet::union);
  }

  private static boolean holds(List<PieceRows> pieces, int shard, byte[] id) {
    return pieces.stream()
        .anyMatch(p -> p.piece().shards().contains(shard) && p.table().find(shard, id) >= 0);
  }

  private List<PieceRows> open(List<Piece> pieces, ShardSet shards) throws IOException {
    var opened = new ArrayList<PieceRows>();
    for (Piece piece : pieces) {
      if (piece.shards().intersects(shards)) {
        var cut = new Piece(piece.segment(), piece.shards().intersection(shards));
        opened.add(new PieceRows(cut, table(piece.content().rows())));
      }
    }
    return opened;
  }

  private RowTable table(StoredObject object) throws IOException {
    RowTable table = tables.get(object);
    if (table == null) {
      table = engine.readRows(spec, requireIntact(object, source.read(object)));
      tables.put(object, table);
    }
    return table;
  }

  private SealedRow read(RowTable table, int row, long seal) {
    String id = new String(table.id(row), StandardCharsets.UTF_8);
    Row read = table.isDelete(row) ? Row.deleteOf(id) : parser.stored(id, table.json(row));
    return SealedRow.of(spec, read, seal);
  }
}
