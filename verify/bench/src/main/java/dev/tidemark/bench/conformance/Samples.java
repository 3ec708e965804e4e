package dev.tidemark.bench.conformance;

import dev.tidemark.api.RawJson;
import dev.tidemark.engine.process.EngineCall;
import dev.tidemark.engine.process.EngineCall.Sampled;
import dev.tidemark.engine.process.EngineProcess;
import dev.tidemark.local.Trees;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Content;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Payload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Has a user's engine write segments of numbers, and uploads them as a pipeline would. */
public final class Samples implements AutoCloseable {
  /** What the nodes call the engine. */
  public static final String ENGINE = "checked";

  private final EngineProcess engine;
  private final ObjectStore store;
  private final Path dir;

  /** Gives the settings and the query that go with every sample. */
  public final Sampled kind;

  public Samples(String command, String store, Path dir) throws IOException {
    this.engine = new EngineProcess(EngineProcess.shell(command), _ -> {});
    this.store = ObjectStore.open(store);
    this.dir = Files.createDirectories(dir);
    this.kind = write(dir.resolve("first"), Map.of("first", 1L));
  }

  /**
   * A segment of those numbers by their ids, with one of the builds of its index if the engine has
   * any.
   */
  public Content segment(BuildRules rules, int shard, Map<String, Long> numbers, int build) {
    try {
      Path folder = Files.createTempDirectory(dir, "");
      Path file = folder.resolve("segment");
      Sampled sampled = write(file, numbers);
      List<Index> indexes = List.of();
      if (!sampled.indexes().isEmpty()) {
        EngineCall.SampledIndex index = sampled.indexes().get(build % sampled.indexes().size());
        var settings = new IndexSettings.Opaque(index.settings().as(Object.class));
        indexes =
            List.of(
                new Index(
                    index.name(),
                    settings,
                    upload(rules, Path.of(index.path()), index.charge()),
                    valueOf(index.metadata())));
      }
      StoredObject rows = upload(rules, file, sampled.charge());
      Trees.delete(folder);
      return new Content(
          ShardSet.of(shard),
          numbers.size(),
          0,
          rows,
          indexes,
          0,
          false,
          List.of(),
          null,
          null,
          null,
          valueOf(sampled.metadata()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static @Nullable Object valueOf(@Nullable RawJson metadata) {
    return metadata == null ? null : metadata.as(Object.class);
  }

  private Sampled write(Path file, Map<String, Long> numbers) {
    return engine
        .call(
            new EngineCall.Sample(
                file.toAbsolutePath().toString(),
                List.copyOf(numbers.values()),
                List.copyOf(numbers.keySet())))
        .join()
        .as(Sampled.class);
  }

  private StoredObject upload(BuildRules rules, Path file, long charge) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    String unique = UUID.randomUUID().toString().replace("-", "");
    String name = new FileName(rules.spec().id(), rules.uploadEpoch(), unique).toString();
    store.put(name, Payload.of(bytes));
    return new StoredObject(
        name, 0, bytes.length, StoredObject.checksum(ByteBuffer.wrap(bytes)), null, charge);
  }

  @Override
  public void close() throws IOException {
    engine.close();
    store.close();
  }
}
