package dev.tidemark.bench.engine;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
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
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Prints nDCG@10 of {@code query} with default settings, beside Lucene's BM25, on judged queries.
 */
public final class RelevanceBenchmark {
  private static final int DEPTH = 10;

  /** One line of the queries' file. {@code relevant} gives each relevant id's gain. */
  private record Judged(String query, Map<String, Double> relevant) {}

  interface Ranker {
    List<String> best(String query, int count) throws IOException;
  }

  private final Engine engine = Engine.configured();
  private final CollectionSpec spec;
  private final Map<String, byte[]> files = new HashMap<>();
  private final Map<StoredObject, OpenObject> objects = new HashMap<>();
  private final List<Piece> pieces = new ArrayList<>();

  private RelevanceBenchmark(List<String> fields) {
    List<Field> texts = fields.stream().map(name -> Field.of(name, FieldType.TEXT)).toList();
    spec = CreateRequest.of(16, 1, texts).toSpec("judged");
  }

  /** Both files are JSON Lines. Every key of the first row but its id is a text field. */
  public static void run(Path rowsFile, Path queriesFile, PrintWriter out) throws IOException {
    byte[] lines = Files.readAllBytes(rowsFile);
    var fields = new ArrayList<>(Json.REPLIES.readTree(firstLine(rowsFile)).propertyNames());
    fields.remove("id");
    var bench = new RelevanceBenchmark(fields);
    List<Row> rows = new RowParser(bench.spec).parseLines(lines);
    List<Judged> queries =
        Files.readAllLines(queriesFile).stream()
            .map(line -> Json.REPLIES.readValue(line, Judged.class))
            .toList();

    var builder = new SegmentBuilder(bench.engine, new BuildRules(bench.spec, 0, 1 << 29, 1 << 22));
    bench.add(builder.seal(rows));
    judge("query, before a summary", bench.ranker(), queries, out);
    List<Content> segments = bench.pieces.stream().map(Piece::content).toList();
    bench.addSummary(builder.summarize(segments, bench::read));
    judge("query", bench.ranker(), queries, out);
    try (var lucene = new LuceneRanker(rows, fields)) {
      judge("Lucene, any word", lucene.ranker(false), queries, out);
      judge("Lucene, any word, with typos", lucene.ranker(true), queries, out);
    }
  }

  private static String firstLine(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return lines.findFirst().orElseThrow();
    }
  }

  private static void judge(String name, Ranker ranker, List<Judged> queries, PrintWriter out)
      throws IOException {
    double sum = 0;
    int empty = 0;
    for (Judged each : queries) {
      List<String> ids = ranker.best(each.query, DEPTH);
      empty += ids.isEmpty() ? 1 : 0;
      sum +=
          discounted(ids.stream().map(id -> each.relevant.getOrDefault(id, 0.0)))
              / discounted(each.relevant.values().stream().sorted(Comparator.reverseOrder()));
    }
    out.printf(
            "%-30s nDCG@10 %.3f, nothing found for %.2f%% of %d%n",
            name, sum / queries.size(), 100.0 * empty / queries.size(), queries.size())
        .flush();
  }

  private static double discounted(Stream<Double> gains) {
    double sum = 0;
    int place = 0;
    for (double gain : gains.limit(DEPTH).toList()) {
      sum += gain * Math.log(2) / Math.log(2 + place++);
    }
    return sum;
  }

  private Ranker ranker() {
    Slice slice =
        engine.slice(
            spec,
            spec.allShards(),
            List.copyOf(pieces),
            object -> Objects.requireNonNull(objects.get(object)),
            null);
    return (words, count) -> {
      Query query = Query.compile(spec, SearchRequest.builder().query(words).limit(count).build());
      long deadlineNanos = System.nanoTime() + Long.MAX_VALUE / 2;
      return query
          .answer(1, 1, round -> List.of(slice.search(round, round.shards(), deadlineNanos)))
          .hits()
          .stream()
          .map(Hit::id)
          .toList();
    };
  }

  private void add(List<BuiltSegment> built) throws IOException {
    SegmentFile file = SegmentFile.of("file" + files.size(), built);
    files.put(file.name(), file.bytes());
    for (Content content : file.contents()) {
      add(content);
    }
  }

  private void addSummary(byte[] bytes) throws IOException {
    files.put("summary", bytes);
    int checksum = StoredObject.checksum(ByteBuffer.wrap(bytes));
    var object = new StoredObject("summary", 0, bytes.length, checksum);
    add(Content.summary(spec, object, new Content.Basis(0, 0, 0)));
  }

  private void add(Content content) throws IOException {
    for (StoredObject object : content.objects()) {
      objects.put(object, engine.open(read(object), object));
    }
    pieces.add(Piece.whole(new Segment(pieces.size(), files.size(), Segment.Origin.SEAL, content)));
  }

  private ByteBuffer read(StoredObject object) {
    byte[] file = Objects.requireNonNull(files.get(object.file()));
    return ByteBuffer.wrap(file, (int) object.offset(), (int) object.length()).slice();
  }
}
