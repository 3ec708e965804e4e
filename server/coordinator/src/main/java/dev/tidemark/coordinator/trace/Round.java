package dev.tidemark.coordinator.trace;

import dev.tidemark.wire.TraceNotes;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** One version's way from next to current. */
final class Round {
  /** A node's report that it has the version open. */
  record Load(String node, long askedAt, TraceNotes.Loaded took, long heardAt) {}

  final long through;
  final long askedAt;

  /** The nodes that have yet to report it open, and when each was asked. */
  final SequencedMap<String, Long> loading = new LinkedHashMap<>();

  /** The last report before its promotion. */
  @Nullable Load slowest;

  @Nullable Append promotion;

  /** When a command first named it as current, once one has. */
  long announcedAt = Long.MAX_VALUE;

  Round(long through, long askedAt) {
    this.through = through;
    this.askedAt = askedAt;
  }

  void loaded(String node, TraceNotes.Loaded took, long at) {
    Long asked = promotion == null ? loading.remove(node) : null;
    if (asked != null) {
      slowest = new Load(node, asked, took, at);
    }
  }

  /** The node that it waits or waited for last. */
  Optional<String> straggler() {
    return loading.isEmpty() || (promotion != null && slowest != null)
        ? Optional.ofNullable(slowest).map(Load::node)
        : Optional.of(loading.firstEntry().getKey());
  }
}
