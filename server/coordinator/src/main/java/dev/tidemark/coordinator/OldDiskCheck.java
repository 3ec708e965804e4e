package dev.tidemark.coordinator;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.SliceId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds that a lone coordinator, or the majority of a group, has started on an older copy of its
 * directory.
 *
 * <p>Such a copy is sound in itself. Its catalog would give out versions that the nodes hold with
 * other rows ({@code OldCopyTest}). So a node must know no number between those of the catalog and
 * the base that they skip to, but for one next: that goes out beside its log entry, which a kill
 * may lose. Each term leaves its number out. A node serves a version only once the log has made it
 * current ({@code OldDiskCheckTest}).
 */
final class OldDiskCheck {
  private record Start(
      long breaks, long term, long floor, long base, Map<String, Versions> versions) {
    boolean skips(long number, long lastKnown) {
      return number > lastKnown && number < base;
    }
  }

  /** A collection's current version, and the last number that it has given to any. */
  private record Versions(long current, long last) {}

  private final Set<String> greeted = new HashSet<>();
  private final Set<String> reported = new HashSet<>();
  private final LongSupplier breaks;
  private @Nullable Start start;

  /**
   * {@code breaks} counts the restores and forced starts, each of which ends the check. The nodes
   * rightly know what the catalog lacked before one, and would stop a coordinator that had
   * restarted while empty and was then restored ({@code OldDiskCheckTest}).
   */
  OldDiskCheck(LongSupplier breaks) {
    this.breaks = breaks;
  }

  /** Is given the catalog that a skip is about to be logged on, before any planner speaks. */
  synchronized void begin(CatalogImage catalog, long base) {
    var versions = new HashMap<String, Versions>();
    for (CollectionState it : catalog.collections()) {
      versions.put(it.spec().name(), new Versions(it.served().version(), it.counters().version()));
    }
    start = new Start(breaks.getAsLong(), catalog.term(), catalog.floor(), base, versions);
    greeted.clear();
    reported.clear();
  }

  /** One node's evidence is enough. */
  synchronized void end() {
    start = null;
  }

  /** What a node's message shows that the catalog has lost, if anything. */
  synchronized Optional<String> lossShownBy(String node, FromPeer message) {
    if (start == null || start.breaks() != breaks.getAsLong()) {
      return Optional.empty();
    }
    if (message instanceof FromPeer.Hello hello
        && greeted.add(node)
        && start.skips(hello.last().term(), start.term())) {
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
        if (start.skips(served, known.current()) || start.skips(version, known.last() + 1)) {
          return Optional.of(
              "node %s holds version %d of %s, which it does not know"
                  .formatted(node, Math.max(served, version), held.collection()));
        }
      }
    }
    return Optional.empty();
  }
}
