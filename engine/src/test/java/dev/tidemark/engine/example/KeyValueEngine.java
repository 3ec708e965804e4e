package dev.tidemark.engine.example;

import static dev.tidemark.engine.InvalidObjectException.requireIntact;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.RawJson;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.ShardView;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.LiveRows;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.Ordering;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.RowTable;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.engine.Slice;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The smallest useful engine: rows are a JSON array, and the only search is a look-up by id. */
public final class KeyValueEngine implements Engine {
  @SuppressWarnings("ArrayRecordComponent")
  private record Stored(int shard, String id, long seal, byte[] json) {}

  /** It lives on the heap, so there is nothing to close. */
  private record Table(List<Stored> rows) implements RowTable, OpenObject {
    @Override
    public int size() {
      return rows.size();
    }

    @Override
    public int start(int shard) {
      return (int) rows.stream().filter(row -> row.shard < shard).count();
    }

    @Override
    public byte[] id(int row) {
      return rows.get(row).id.getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public int find(int shard, byte[] id) {
      return IntStream.range(0, size())
          .filter(row -> Arrays.equals(id(row), id))
          .findAny()
          .orElse(-1);
    }

    @Override
    public long seal(int row) {
      return rows.get(row).seal;
    }

    @Override
    public long newestSeal() {
      return rows.stream().mapToLong(Stored::seal).max().orElse(0);
    }

    @Override
    public boolean isDelete(int row) {
      return json(row).length == 0;
    }

    @Override
    public byte[] json(int row) {
      return rows.get(row).json;
    }

    @Override
    public void close() {}
  }

  private record Lookups(List<PieceRows> pieces, LiveRows liveRows) implements Slice {
    @Override
    public Partial search(Query query, ShardSet shards, long deadlineNanos) {
      SearchRequest request = query.request();
      if (request.ids() == null
          || !query.ordering().keys().isEmpty()
          || query.isFiltered()
          || !request.scope().isEmpty()
          || !request.promote().isEmpty()
          || !request.facets().isEmpty()
          || request.cursor() != null) {
        throw Checks.bad("this engine only looks up ids");
      }
      var hits = new TreeSet<>(Partial.Ranked.ORDER);
      for (String id : request.ids()) {
        byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
        int shard = ShardHash.shard(bytes, query.spec().shards());
        for (PieceRows each : pieces) {
          boolean read = shards.contains(shard) && each.piece().shards().contains(shard);
          int row = read ? each.table().find(shard, bytes) : -1;
          if (row >= 0 && !liveRows.dead(each.piece().id()).get(row)) {
            byte[] position = query.ordering().position(new Ordering.Parts(List.of(), bytes));
            hits.add(
                new Partial.Ranked(position, new Hit(id, 0, new RawJson(each.table().json(row)))));
          }
        }
      }
      List<Piece> all = pieces.stream().map(PieceRows::piece).toList();
      List<ShardView> explain = request.explain() ? ShardView.of(shards, null, all) : List.of();
      return new Partial(shards, hits.size(), List.copyOf(hits), List.of(), explain);
    }
  }

  @Override
  public String name() {
    return "key-value";
  }

  @Override
  public byte[] writeRows(CollectionSpec spec, List<SealedRow> rows) {
    return Json.write(
        rows.stream().map(r -> new Stored(r.shard(), r.idText(), r.seal(), r.json())).toList());
  }

  @Override
  public RowTable readRows(CollectionSpec spec, ByteBuffer object) {
    return parse(object);
  }

  /** It searches no index, so each is an empty table. */
  @Override
  public byte[] writeIndex(IndexLabel label, List<@Nullable Object> values, boolean urgent) {
    return Json.write(List.of());
  }

  @Override
  public void checkIndex(IndexLabel label, ByteBuffer object, List<@Nullable Object> values) {
    InvalidObjectException.require(
        object.equals(ByteBuffer.wrap(writeIndex(label, values, false))), "not an index");
  }

  @Override
  public OpenObject open(ByteBuffer bytes, StoredObject object) {
    return parse(requireIntact(object, bytes));
  }

  @Override
  public Slice slice(
      CollectionSpec spec,
      ShardSet shards,
      List<Piece> pieces,
      Function<StoredObject, OpenObject> objects,
      @Nullable Slice previous) {
    List<PieceRows> rows =
        pieces.stream()
            .map(p -> new PieceRows(p, (Table) objects.apply(p.content().rows())))
            .toList();
    return new Lookups(rows, LiveRows.of(rows, previous == null ? null : previous.liveRows()));
  }

  private static Table parse(ByteBuffer object) {
    String json = StandardCharsets.UTF_8.decode(object.duplicate()).toString();
    return new Table(List.of(Json.MAPPER.readValue(json, Stored[].class)));
  }
}
