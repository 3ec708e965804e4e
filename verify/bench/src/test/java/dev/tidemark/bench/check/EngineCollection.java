package dev.tidemark.bench.check;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.engine.SegmentFile;
import dev.tidemark.engine.Slice;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A collection in the real engine, whose segments a test can put together rightly or wrongly. */
final class EngineCollection implements AutoCloseable {
  private final Engine engine = Engine.configured();
  private final Map<StoredObject, OpenObject> open = new HashMap<>();
  private CollectionSpec spec;
  private long changes;

  EngineCollection(Dataset dataset) {
    this.spec = CreateRequest.of(dataset.shards(), 1, dataset.fields()).toSpec(dataset.name());
  }

  /** Sets the analyzer of later seals. */
  void analyzer(String name) {
    spec = spec.withIndex(Dataset.TITLE, new IndexSettings.Text(name));
  }

  Segment seal(byte[] body) throws IOException {
    long change = ++changes;
    var builder = new SegmentBuilder(engine, new BuildRules(spec, 0, 1 << 30, 1 << 30));
    var file = SegmentFile.of("1/1-" + change, builder.seal(new RowParser(spec).parseLines(body)));
    Content content = file.contents().getFirst();
    for (StoredObject object : content.objects()) {
      int from = (int) object.offset();
      byte[] bytes = Arrays.copyOfRange(file.bytes(), from, from + (int) object.length());
      open.put(object, engine.open(ByteBuffer.wrap(bytes), object));
    }
    return new Segment(change, change, Segment.Origin.SEAL, content);
  }

  /** Searches {@code segments}, and claims that they are that version. */
  SearchResponse search(List<Segment> segments, long version, long through, SearchRequest request) {
    List<Piece> pieces = segments.stream().map(Piece::whole).toList();
    Slice slice = engine.slice(spec, spec.allShards(), pieces, open::get, null);
    var query = dev.tidemark.engine.Query.compile(spec, request);
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    return query.answer(
        version, through, round -> List.of(slice.search(round, round.shards(), deadline)));
  }

  @Override
  public void close() throws IOException {
    for (OpenObject object : open.values()) {
      object.close();
    }
  }
}
