package dev.tidemark.node;

import dev.tidemark.engine.process.SupervisedEngine;
import dev.tidemark.node.http.HttpConfig;
import dev.tidemark.wire.WireOptions;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a query node is started.
 *
 * @param listen where it listens for other nodes, as {@code host:port}
 * @param advertise the {@code host:port} that they should dial, if that is not {@code listen}
 * @param url where clients reach it, if that is not where {@code http} listens
 * @param store the object store's location
 * @param storeConditions makes the store look slow or unreliable, for benchmarks; otherwise empty
 * @param dir its disk cache, which is worth keeping across restarts and safe to lose
 * @param budgetBytes the memory for segments and indexes
 * @param pinDiskBytes see {@link #pinDiskQuota}
 * @param machine copies of a shard go on different machines, and zones where possible
 * @param cores how many searches it can run at once
 * @param eventLog a file to append every load, free, open and close to, for fault tests
 * @param engines those to run beside it, for opaque collections
 */
public record NodeConfig(
    String id,
    String listen,
    @Nullable String advertise,
    HttpConfig http,
    @Nullable String url,
    List<String> coordinators,
    String store,
    String storeConditions,
    Path dir,
    long budgetBytes,
    @Nullable Long pinDiskBytes,
    String machine,
    String zone,
    int cores,
    WireOptions wire,
    @Nullable Path eventLog,
    List<SupervisedEngine.Settings> engines) {
  public NodeConfig {
    coordinators = List.copyOf(coordinators);
    if (budgetBytes < 1 || cores < 1) {
      throw new IllegalArgumentException("a node needs some memory and at least one core");
    }
  }

  /**
   * The disk for the versions that pinned cursors keep. Unless it is given, it is four times the
   * budget, or a quarter of what is free if that is less, so that pins never leave a load no room.
   */
  long pinDiskQuota() {
    return pinDiskBytes != null
        ? pinDiskBytes
        : 4 * Math.min(budgetBytes, dir.toFile().getUsableSpace() / 16);
  }
}
