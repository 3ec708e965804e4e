package dev.tidemark.bench.big;

import dev.tidemark.api.ChangeRequest;
import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.EngineAnswer;
import dev.tidemark.api.EngineQuery;
import dev.tidemark.bench.run.Parallel;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.Payload;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * The pipeline of an opaque collection. Each file is noise, and then what it adds to each sum. The
 * pipeline's own uploads are neither slowed nor counted.
 */
final class OpaqueFiles implements BigCollection {
  static final long SMALL_BYTES = 4_096;
  private static final int UPLOADS_AT_ONCE = 4;

  private final BigCluster cluster;
  private final Sums sums;
  private final int shards;
  private final long id;
  private final Random amounts;
  private final Map<String, long[]> amountsByFile = new ConcurrentHashMap<>();

  OpaqueFiles(BigCluster cluster, Sums sums, int shards, int copies) {
    this.cluster = cluster;
    this.sums = sums;
    this.shards = shards;
    amounts = new Random(cluster.plan().seed());
    var request = CreateRequest.opaque(shards, copies, MappingEngine.NAME, Map.of());
    id = cluster.admin().create(NAME, request).id();
  }

  @Override
  public void fillTo(long bytes) {
    uploadLarge((int) (bytes / cluster.plan().segmentBytes()))
        .forEach(segment -> seal(List.of(segment)));
    cluster.settle();
  }

  /** Uploads a whole segment for each of the first shards. */
  List<Content> uploadLarge(int count) {
    return Parallel.map(
        IntStream.range(0, count).boxed().toList(),
        UPLOADS_AT_ONCE,
        shard -> upload(ShardSet.of(shard), cluster.plan().segmentBytes(), newAmounts()));
  }

  long seal(List<Content> segments) {
    long change = submit(new Change.Seal(segments));
    segments.forEach(segment -> sums.saved(change, amountsOf(segment)));
    return change;
  }

  /** The whole segments of current. */
  List<Piece> large() {
    return cluster.admin().currentPieces(NAME).pieces().stream()
        .filter(piece -> piece.content().rows().length() > SMALL_BYTES)
        .toList();
  }

  /**
   * Uploads a file of {@code bytes} for each piece, which leaves the sums as they are.
   *
   * @return what submits them all at once, a compaction for each, and waits until they are served
   */
  Runnable prepareToReplace(List<Piece> pieces, long bytes) {
    List<Change> changes =
        Parallel.map(
            pieces,
            UPLOADS_AT_ONCE,
            piece ->
                new Change.Compact(
                    List.of(new Change.Input(piece.id(), piece.shards())),
                    List.of(upload(piece.shards(), bytes, amountsOf(piece.content()))),
                    false));
    return () -> {
      Parallel.forEach(changes, changes.size(), this::submit);
      cluster.await("the replacements are served", () -> Collections.disjoint(large(), pieces));
    };
  }

  /** Few, since nothing compacts them. */
  @Override
  public int smallWritesPerSecond() {
    return 1;
  }

  @Override
  public long writeSmall(RandomGenerator random) {
    return seal(List.of(upload(ShardSet.of(random.nextInt(shards)), SMALL_BYTES, newAmounts())));
  }

  @Override
  public Sums.Answer search(int which, long minChange) {
    EngineAnswer answer = cluster.client().query(NAME, EngineQuery.of(which, minChange));
    long sum = Objects.requireNonNull(answer.result()).tree().asLong();
    return new Sums.Answer(which, answer.through(), sum);
  }

  private long submit(Change change) {
    String key = UUID.randomUUID().toString();
    return cluster.client().submit(NAME, new ChangeRequest(id, change), key);
  }

  private long[] newAmounts() {
    return amounts.longs(Sums.COUNT, 1, 1L << 32).toArray();
  }

  private long[] amountsOf(Content segment) {
    return Objects.requireNonNull(amountsByFile.get(segment.rows().file()));
  }

  private Content upload(ShardSet shard, long bytes, long[] held) {
    try {
      Path file = Files.createTempFile(cluster.local().dir(), "upload", "");
      int checksum = write(file, bytes, held);
      long epoch = cluster.admin().buildRules(NAME).uploadEpoch();
      String unique = UUID.randomUUID().toString().replace("-", "");
      String name = new FileName(id, epoch, unique).toString();
      cluster.store().put(name, Payload.of(file));
      Files.delete(file);
      amountsByFile.put(name, held);
      var object = new StoredObject(name, 0, bytes, checksum, null, bytes);
      return new Content(shard, 1, 0, object, List.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the file's checksum. */
  private static int write(Path file, long bytes, long[] held) throws IOException {
    var checksum = new CRC32C();
    var random = new SplittableRandom(held[0]);
    var noise = new byte[(int) Math.min(bytes, 1 << 20)];
    try (var out =
        new DataOutputStream(new CheckedOutputStream(Files.newOutputStream(file), checksum))) {
      for (long left = bytes - MappingEngine.AMOUNTS_BYTES; left > 0; left -= noise.length) {
        random.nextBytes(noise);
        out.write(noise, 0, (int) Math.min(left, noise.length));
      }
      for (long amount : held) {
        out.writeLong(amount);
      }
    }
    return (int) checksum.getValue();
  }
}
