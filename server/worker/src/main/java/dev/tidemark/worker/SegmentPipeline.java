package dev.tidemark.worker;

import dev.tidemark.api.ChangeRequest;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Payload;
import dev.tidemark.store.cache.ObjectCache;
import dev.tidemark.wire.RecentObjects;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * Builds and uploads segments outside the cluster. Each method returns the body to post to {@code
 * /v1/collections/{c}/changes}. An upload that is never posted is swept. It is safe to share
 * between threads.
 */
public final class SegmentPipeline implements AutoCloseable {
  private final Supplier<BuildRules> rules;
  private final ObjectStore store;
  private final Path scratch;
  private final ChangeBuilder builder;

  /**
   * Opens the cluster's object store.
   *
   * @param store its location, as the cluster's processes are given it
   * @param rules asks the cluster for the collection's build rules. It is called before each build
   *     and again before each upload, since an upload epoch lasts only minutes.
   */
  public SegmentPipeline(String store, Supplier<BuildRules> rules) throws IOException {
    this.rules = rules;
    this.store = ObjectStore.open(store);
    this.scratch = Files.createTempDirectory("tidemark-");
    this.builder =
        new ChangeBuilder(
            this.store,
            new FileNames(() -> Wire.NO_CLUSTER),
            new ObjectCache(scratch, this.store),
            0,
            new RecentObjects(0),
            used -> sameCollection(used, rules.get()));
  }

  /** Seals rows and deletes, given as JSON Lines. */
  public ChangeRequest seal(byte[] jsonLines) throws IOException {
    BuildRules now = rulesOfSeal();
    return request(now, builder.seal(now, jsonLines));
  }

  /** Seals rows that a {@link RowParser} has checked. */
  public ChangeRequest seal(List<Row> rows) throws IOException {
    BuildRules now = rulesOfSeal();
    return request(now, builder.seal(now, rows));
  }

  /** Replaces pieces of the current version by their newest row or delete of each id. */
  public ChangeRequest compact(List<Piece> inputs) throws IOException {
    BuildRules now = rules.get();
    if (!inputs.stream().map(Piece::shards).allMatch(now.spec().allShards()::containsAll)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "these segments have other shards than the build rules; fetch both again");
    }
    return request(
        now,
        builder.compact(
            new Job.Compact(now, inputs, null, List.of(now.spec().allShards()), false, false),
            BuildMemory.alone()));
  }

  /** Rebuilds one index of a segment of the current version, with the collection's settings. */
  public ChangeRequest swap(Segment segment, String field) throws IOException {
    BuildRules now = rules.get();
    return request(now, builder.swap(now, segment, field));
  }

  /** Uploads one of an opaque collection's files, which takes {@code charge} bytes once loaded. */
  public StoredObject upload(Path file, long charge) throws IOException {
    var crc = new CRC32C();
    long length;
    try (var bytes = new CheckedInputStream(Files.newInputStream(file), crc)) {
      length = bytes.transferTo(OutputStream.nullOutputStream());
    }
    BuildRules now = rules.get();
    String unique = UUID.randomUUID().toString().replace("-", "");
    String name = new FileName(now.spec().id(), now.uploadEpoch(), unique).toString();
    store.put(name, Payload.of(file));
    return new StoredObject(name, 0, length, (int) crc.getValue(), null, charge);
  }

  /** A draft may begin before it is posted, and the cluster cannot have it built again. */
  private BuildRules rulesOfSeal() {
    return rules.get().keepingDeletes(true);
  }

  private static ChangeRequest request(BuildRules rules, Change change) {
    return new ChangeRequest(rules.spec().id(), change);
  }

  @Override
  public void close() throws IOException {
    builder.close();
    ObjectCache.delete(scratch);
    store.close();
  }

  private static BuildRules sameCollection(BuildRules used, BuildRules now) {
    CallRules.requireSame(now.spec(), used.spec().id());
    return now;
  }
}
