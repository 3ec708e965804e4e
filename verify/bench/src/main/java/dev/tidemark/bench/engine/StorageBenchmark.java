package dev.tidemark.bench.engine;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.RowTable;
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
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Prints the CPU time of each step of an import, and the bytes of a row. */
public final class StorageBenchmark {
  private static final int SHARDS = 4;
  private static final int BATCH_ROWS = 2_500;
  private static final int WORDS = 50_000;

  private final Engine engine = Engine.configured();
  private final CollectionSpec spec =
      CreateRequest.of(
              SHARDS,
              1,
              List.of(
                  Field.of("title", FieldType.TEXT),
                  Field.of("brand", FieldType.KEYWORD),
                  Field.of("category", FieldType.KEYWORD),
                  Field.of("price", FieldType.DOUBLE),
                  Field.of("stock", FieldType.LONG)))
          .toSpec("products");
  private final RowParser parser = new RowParser(spec);
  private final SegmentBuilder builder =
      new SegmentBuilder(engine, new BuildRules(spec, 0, 512 << 20, 4 << 20));
  private final Map<String, byte[]> files = new HashMap<>();
  private final Map<StoredObject, OpenObject> objects = new HashMap<>();
  private final List<Piece> pieces = new ArrayList<>();
  private final SplittableRandom random;
  private final PrintWriter out;
  private long changes;
  private final Map<Long, Long> nanosByThread = new HashMap<>();

  private StorageBenchmark(long seed, PrintWriter out) {
    this.random = new SplittableRandom(seed);
    this.out = out;
  }

  /** Imports, opens and compacts {@code rows} product rows with 16 words each. */
  public static void run(int rows, long seed, PrintWriter out) throws IOException {
    var quiet = new PrintWriter(java.io.Writer.nullWriter());
    new StorageBenchmark(seed, quiet).run(Math.min(rows, 200_000));
    new StorageBenchmark(seed, out).run(rows);
  }

  private void run(int wanted) throws IOException {
    int batches = Math.ceilDiv(wanted, BATCH_ROWS);
    double rows = (double) batches * BATCH_ROWS;
    long json = 0;
    var nanos = new long[3];
    Slice slice = null;
    for (int batch = 0; batch < batches; batch++) {
      byte[] body = body(BATCH_ROWS);
      json += body.length;
      lap();
      List<Row> parsed = parser.parseLines(body);
      nanos[0] += lap();
      List<BuiltSegment> built = builder.seal(parsed);
      nanos[1] += lap();
      add(built, Segment.Origin.SEAL);
      slice = open(slice);
      nanos[2] += lap();
    }
    print("parse, a row", nanos[0] / rows);
    print("build a seal, a row", nanos[1] / rows);
    print("open each of " + batches + " seals, a row", nanos[2] / rows);
    open(null);
    print("open them all at once, a row", lap() / rows);
    for (String name : List.of("compact them", "compact again")) {
      compact();
      print(name + ", a row", lap() / rows);
    }
    long stored = pieces.stream().mapToLong(piece -> piece.content().rows().length()).sum();
    long charge = pieces.stream().mapToLong(piece -> piece.content().charge()).sum();
    out.printf(
        "bytes a row: %.0f of JSON, %.0f stored, %.0f with indexes: %.2f of the JSON%n",
        json / rows, stored / rows, charge / rows, (double) charge / json);
    timeHits();
    timeOneRow(Math.min(wanted / 10, 20_000));
  }

  private void compact() throws IOException {
    List<Piece> inputs = List.copyOf(pieces);
    pieces.clear();
    for (int shard = 0; shard < SHARDS; shard++) {
      ShardSet one = ShardSet.of(shard);
      List<Piece> cut =
          inputs.stream()
              .filter(piece -> piece.shards().intersects(one))
              .map(piece -> new Piece(piece.segment(), one))
              .toList();
      add(builder.compact(cut, List.of(), this::read), Segment.Origin.COMPACT);
    }
  }

  private void timeHits() {
    RowTable table = engine.readRows(spec, read(pieces.getFirst().content().rows()));
    int[] hits = random.ints(4L * table.size(), 0, table.size()).toArray();
    lap();
    long bytes = 0;
    for (int row : hits) {
      bytes += table.json(row).length;
    }
    print("read a hit of " + bytes / hits.length + " bytes", (double) lap() / hits.length);
  }

  private void timeOneRow(int times) throws IOException {
    Slice before = open(null);
    var nanos = new long[2];
    for (int i = 0; i < times; i++) {
      byte[] body = body(1);
      lap();
      List<BuiltSegment> built = builder.seal(parser.parseLines(body));
      nanos[0] += lap();
      add(built, Segment.Origin.SEAL);
      open(before);
      nanos[1] += lap();
      pieces.removeLast();
    }
    print("parse and build one row", (double) nanos[0] / times);
    print("open a version with it", (double) nanos[1] / times);
  }

  private void add(List<BuiltSegment> built, Segment.Origin origin) throws IOException {
    long change = ++changes;
    SegmentFile file = SegmentFile.of("file" + change, built);
    files.put(file.name(), file.bytes());
    for (Content content : file.contents()) {
      for (StoredObject object : content.objects()) {
        objects.put(object, engine.open(read(object), object));
      }
      pieces.add(Piece.whole(new Segment(++changes, change, origin, content)));
    }
  }

  private ByteBuffer read(StoredObject object) {
    byte[] file = Objects.requireNonNull(files.get(object.file()));
    return ByteBuffer.wrap(file, (int) object.offset(), (int) object.length()).slice();
  }

  private Slice open(@Nullable Slice previous) {
    return engine.slice(
        spec,
        spec.allShards(),
        List.copyOf(pieces),
        object -> Objects.requireNonNull(objects.get(object)),
        previous);
  }

  private byte[] body(int rows) {
    var text = new StringBuilder();
    for (int row = 0; row < rows; row++) {
      text.append("{\"id\":\"p").append(Integer.toHexString(random.nextInt()));
      text.append("\",\"title\":\"");
      for (int word = 0; word < 16; word++) {
        text.append(word == 0 ? "w" : " w");
        text.append((int) (WORDS * Math.pow(random.nextDouble(), 4))).append('x');
      }
      text.append("\",\"brand\":\"brand").append(random.nextInt(2_000));
      text.append("\",\"category\":\"cat").append(random.nextInt(200));
      text.append("\",\"price\":").append(random.nextInt(50_000) / 4.0);
      text.append(",\"stock\":").append(random.nextInt(10)).append("}\n");
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  /** The CPU time since the last call, with that of the threads which help large builds. */
  private long lap() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long nanos = 0;
    for (long thread : threads.getAllThreadIds()) {
      long now = threads.getThreadCpuTime(thread);
      nanos += Math.max(0, now - nanosByThread.getOrDefault(thread, 0L));
      nanosByThread.put(thread, now);
    }
    return nanos;
  }

  private void print(String name, double nanos) {
    out.printf("%-36s %9.2f CPU microseconds%n", name, nanos / 1_000).flush();
    lap();
  }
}
