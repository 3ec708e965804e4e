package dev.tidemark.bench.big;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.run.Parallel;
import dev.tidemark.bench.workload.Vocabulary;
import dev.tidemark.bench.workload.Zipf;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.local.Role;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import tools.jackson.databind.node.ObjectNode;

/**
 * Rows of about 250 bytes, each a function of the seed and its number. A few have a mark in their
 * title, and a sum is the number of rows with one mark.
 */
final class BuiltInRows implements BigCollection {
  private static final List<Field> FIELDS =
      List.of(
          Field.of("title", FieldType.TEXT),
          Field.of("brand", FieldType.KEYWORD),
          Field.of("image", FieldType.KEYWORD),
          Field.of("price", FieldType.LONG),
          Field.of("stock", FieldType.LONG));
  private static final Zipf WORDS = new Zipf(10_000, 1, 9);

  /** Of so many rows, the first {@link Sums#COUNT} have a mark. */
  private static final int MARK_PERIOD = 2_048;

  private static final int MAX_BATCH_ROWS = 50_000;
  private static final int BATCHES_PER_WORKER = 4;

  private final BigCluster cluster;
  private final Sums sums;
  private final int shards;
  private final AtomicLong lastSmall = new AtomicLong(1L << 40);
  private final AtomicLong imported = new AtomicLong();

  BuiltInRows(BigCluster cluster, Sums sums, int shards, int copies) {
    this.cluster = cluster;
    this.sums = sums;
    this.shards = shards;
    cluster.admin().create(NAME, CreateRequest.of(shards, copies, FIELDS));
  }

  long importedRows() {
    return imported.get();
  }

  /** What a row takes is known only once it is compacted, so it settles and measures on the way. */
  @Override
  public void fillTo(long bytes) {
    double rowBytes = 2 * row(0).length();
    for (long held = 0; held < 0.98 * bytes; rowBytes = (double) held / imported.get()) {
      // Row numbers are wider in larger segments, so a long step would pass the mark.
      double share = held > 0 && held < 0.7 * bytes ? 0.7 : 1;
      importRows((long) Math.ceil(share * (bytes - held) / rowBytes));
      held = cluster.settle().bytes();
    }
  }

  private void importRows(long count) {
    long end = imported.get() + count;
    long batch = Math.clamp(cluster.plan().segmentBytes() / 1_000, 1, MAX_BATCH_ROWS);
    int parts = cluster.plan().byShard() ? shards : 1;
    var batches = new ArrayList<LongStream>();
    for (long from = imported.get(); from < end; from += parts * batch) {
      for (int part = 0; part < parts; part++) {
        batches.add(
            partOf(LongStream.range(from, Math.min(end, from + parts * batch)), part, parts));
      }
    }
    Parallel.forEach(
        batches, BATCHES_PER_WORKER * cluster.local().processes(Role.WORKER).size(), this::write);
    imported.set(end);
  }

  private static LongStream partOf(LongStream numbers, int part, int parts) {
    return numbers.filter(number -> ShardHash.shard(Long.toString(number), parts) == part);
  }

  @Override
  public int smallWritesPerSecond() {
    return 20;
  }

  /** A new row, and an imported one again, which must not then count twice. */
  @Override
  public long writeSmall(RandomGenerator random) {
    long fresh = lastSmall.addAndGet(MARK_PERIOD) + random.nextInt(Sums.COUNT);
    long periods = imported.get() / MARK_PERIOD;
    String again = periods == 0 ? "" : row(random.nextLong(periods) * MARK_PERIOD);
    return write(LongStream.of(fresh), new StringBuilder(again));
  }

  private void write(LongStream numbers) {
    long[] all = numbers.toArray();
    if (all.length > 0) {
      write(LongStream.of(all), new StringBuilder());
    }
  }

  private long write(LongStream fresh, StringBuilder lines) {
    var marks = new long[Sums.COUNT];
    fresh.forEach(
        number -> {
          lines.append(row(number));
          if (number % MARK_PERIOD < Sums.COUNT) {
            marks[(int) (number % MARK_PERIOD)]++;
          }
        });
    byte[] body = lines.toString().getBytes(UTF_8);
    long change = cluster.client().write(NAME, body, UUID.randomUUID().toString());
    sums.saved(change, marks);
    return change;
  }

  @Override
  public Sums.Answer search(int which, long minChange) {
    SearchResponse answer =
        cluster
            .client()
            .search(NAME, SearchRequest.builder().text(mark(which)).minChange(minChange).build());
    var found = new Sums.Answer(which, answer.through(), answer.total());
    return answer.hits().stream().allMatch(this::isAsWritten) ? found : found.spoiled();
  }

  private boolean isAsWritten(Hit hit) {
    var written = (ObjectNode) Json.REPLIES.readTree(row(Long.parseLong(hit.id())));
    return written.without("id").equals(hit.row().tree());
  }

  private static String mark(long which) {
    return "mark" + which;
  }

  private String row(long number) {
    var random = new SplittableRandom(cluster.plan().seed() + number);
    var row = new StringBuilder("{\"id\":\"").append(number).append("\",\"title\":\"");
    for (int i = 0; i < 16; i++) {
      row.append(Vocabulary.spell(WORDS.draw(random))).append(' ');
    }
    row.append(number % MARK_PERIOD < Sums.COUNT ? mark(number % MARK_PERIOD) : "plain");
    row.append("\",\"brand\":\"").append(Vocabulary.spell(WORDS.draw(random)));
    row.append("\",\"image\":\"https://example.com/");
    row.append(new UUID(random.nextLong(), random.nextLong()));
    row.append(".jpg\",\"price\":").append(random.nextInt(100_000));
    return row.append(",\"stock\":").append(random.nextInt(100)).append("}\n").toString();
  }
}
