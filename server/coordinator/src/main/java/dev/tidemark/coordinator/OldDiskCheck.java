package dev.tidemark.coordinator;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.SliceId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds that a lone coordinator has started on an older copy of its directory.
 *
 * <p>Such a copy is sound in itself. Its catalog would give out versions that the nodes hold with
 * other rows ({@code OldCopyTest}). But a node is told nothing by this process before its first
 * report. So up to that report it must know of nothing later than the catalog that this process
 * began with, but for one next: that goes out beside its log entry, which a kill may lose. Each
 * term leaves its number out. A node serves a version only once the log has made it current ({@code
 * OldDiskCheckTest}).
 */
final class OldDiskCheck {
  private record Start(long term, long floor, Map<String, Versions> versions) {}

  /** A collection's current version, and the last number that it has given to any. */
  private record Versions(long current, long last) {}

  private final Set<String> greeted = new HashSet<>();
  private final Set<String> reported = new HashSet<>();
  private @Nullable Start start;

  /** Is given the catalog of each planner, before that one speaks. */
  synchronized void planning(CatalogImage catalog) {
    if (start == null) {
      var versions = new HashMap<String, Versions>();
      for (CollectionState it : catalog.collections()) {
        versions.put(
            it.spec().name(), new Versions(it.served().version(), it.counters().version()));
      }
      start = new Start(catalog.term(), catalog.floor(), versions);
    }
  }

  /** What a node's message shows that the catalog has lost, if anything. */
  synchronized Optional<String> lossShownBy(String node, FromPeer message) {
    if (start == null) {
      return Optional.empty();
    }
    if (message instanceof FromPeer.Hello hello
        && greeted.add(node)
        && hello.last().term() > start.term()) {
      return Optional.of("node " + node + " has heard from a later start of this coordinator");
    }
    if (message instanceof FromPeer.Report report && reported.add(node)) {
      for (ReplicaReport held : report.holdings()) {
        Versions known =
            start
                .versions()
                .getOrDefault(held.collection(), new Versions(start.floor(), start.floor()));
        long served = held.served();
        long version =
            Stream.concat(held.ready().stream(), held.unready().stream())
                .mapToLong(SliceId::viewVersion)
                .max()
                .orElse(0);
        if (served > known.current() || version > known.last() + 1) {
          return Optional.of(
              "node %s holds version %d of %s, which it does not know"
                  .formatted(node, Math.max(served, version), held.collection()));
        }
      }
    }
    return Optional.empty();
  }
}
