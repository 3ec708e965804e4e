package dev.tidemark.bench.engine;

import dev.tidemark.api.Row;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.engine.SegmentFile;
import dev.tidemark.engine.Slice;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.util.IOUtils;

/** A collection in this process, held and searched as one node would. */
final class LocalCollection implements Closeable {
  private static final long NO_DEADLINE_NANOS = Long.MAX_VALUE / 2;

  private final Engine engine = Engine.configured();
  private final CollectionSpec spec;
  private final Path folder;
  private final List<Piece> pieces = new ArrayList<>();
  private final Map<StoredObject, OpenObject> objects = new HashMap<>();
  private Slice slice;
  private long changes;

  LocalCollection(CollectionSpec spec, Path folder) {
    this.spec = spec;
    this.folder = folder;
    slice = engine.slice(spec, spec.allShards(), List.of(), this::object, null);
  }

  /** One segment that spans the rows' shards, or else one for each shard. */
  List<BuiltSegment> build(List<Row> rows, boolean spanning) {
    return builder(spanning).seal(rows);
  }

  /** One segment of the rows, as a compaction leaves them: with a graph of its vectors. */
  List<BuiltSegment> buildCompacted(List<Row> rows) {
    SegmentFile seal = SegmentFile.of("seal", build(rows, true));
    var input = Piece.whole(new Segment(1, 1, Segment.Origin.SEAL, seal.contents().getFirst()));
    try {
      return builder(true)
          .compact(
              List.of(input),
              null,
              object ->
                  ByteBuffer.wrap(seal.bytes(), (int) object.offset(), (int) object.length()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private SegmentBuilder builder(boolean spanning) {
    return new SegmentBuilder(
        engine, new BuildRules(spec, 0, Long.MAX_VALUE, spanning ? Long.MAX_VALUE : 0));
  }

  void seal(List<BuiltSegment> segments) throws IOException {
    SegmentFile file = SegmentFile.of(Long.toString(++changes), segments);
    for (Content content : file.contents()) {
      for (StoredObject object : content.objects()) {
        int from = (int) object.offset();
        byte[] bytes = Arrays.copyOfRange(file.bytes(), from, from + (int) object.length());
        Path cached = Files.write(folder.resolve(spec.name() + "-" + object.id()), bytes);
        objects.put(object, engine.open(mapped(cached), object));
      }
      pieces.add(Piece.whole(new Segment(pieces.size(), changes, Segment.Origin.SEAL, content)));
    }
    slice = engine.slice(spec, spec.allShards(), List.copyOf(pieces), this::object, slice);
  }

  private static ByteBuffer mapped(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
    }
  }

  /** All of a search that the engine does: it compiles, searches and merges. */
  SearchResponse search(SearchRequest request) {
    Query query = Query.compile(spec, request);
    long deadline = System.nanoTime() + NO_DEADLINE_NANOS;
    return query.answer(
        changes, changes, round -> List.of(slice.search(round, round.shards(), deadline)));
  }

  int segments() {
    return pieces.size();
  }

  long charge() {
    return pieces.stream().mapToLong(piece -> piece.content().charge()).sum();
  }

  private OpenObject object(StoredObject object) {
    return Objects.requireNonNull(objects.get(object));
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(objects.values());
  }
}
