package dev.tidemark.bench.chaos.check;

import dev.tidemark.wire.NodeEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;

/** Replays one node's event log: what it held and when, and whether it kept its own rules. */
final class Holdings {
  /** One stay of an object in memory. It could be read from {@code loadedMs} to {@code freeMs}. */
  private static final class Stay {
    final long loadMs;
    final long bytes;

    /** When slices that have it were kept for pinned cursors. */
    final List<Long> keptMs = new ArrayList<>(0);

    long loadedMs = Long.MAX_VALUE;
    long freeMs = Long.MAX_VALUE;
    long goneMs = Long.MAX_VALUE;

    Stay(long loadMs, long bytes) {
      this.loadMs = loadMs;
      this.bytes = bytes;
    }
  }

  private final String node;
  private final long budget;
  private final Findings findings;
  private final Map<String, List<Stay>> stays = new HashMap<>();
  private final Map<String, Stay> resident = new HashMap<>();
  private final Map<String, Deque<List<String>>> openSlices = new HashMap<>();
  private long bytes;

  Holdings(String node, long budget, List<NodeEvent> log, Findings findings) {
    this.node = node;
    this.budget = budget;
    this.findings = findings;
    log.forEach(this::replay);
  }

  private void replay(NodeEvent event) {
    long now = event.timeMs();
    switch (event.kind()) {
      case START -> {
        List.copyOf(resident.keySet()).forEach(object -> leave(object, now));
        openSlices.clear();
      }
      case LOAD -> load(event);
      case LOADED -> stayOf(event).ifPresent(stay -> stay.loadedMs = now);
      case OPEN -> open(event);
      case KEEP ->
          event.objects().stream()
              .map(resident::get)
              .filter(Objects::nonNull)
              .forEach(stay -> stay.keptMs.add(now));
      case CLOSE -> close(event);
      case FREE -> free(event);
      case FREED, LOAD_FAILED -> leave(event.objects().getFirst(), now);
      case FREE_FAILED -> findings.count("failed frees");
    }
  }

  private void load(NodeEvent event) {
    String object = event.objects().getFirst();
    var stay = new Stay(event.timeMs(), event.bytes());
    stays.computeIfAbsent(object, _ -> new ArrayList<>()).add(stay);
    if (resident.put(object, stay) != null) {
      breach(Rule.BUDGET, event, "loaded " + object + " while it still held it");
    }
    bytes += event.bytes();
    findings.measure("% of its budget on the fullest node", 100.0 * bytes / budget);
    if (bytes > budget) {
      breach(Rule.BUDGET, event, "held " + bytes + " bytes of " + budget);
    }
  }

  private void open(NodeEvent event) {
    openSlices.computeIfAbsent(event.slice(), _ -> new ArrayDeque<>()).add(event.objects());
    for (String object : event.objects()) {
      Stay stay = resident.get(object);
      if (stay == null || stay.loadedMs == Long.MAX_VALUE || stay.freeMs != Long.MAX_VALUE) {
        breach(Rule.FREED_IN_USE, event, "opened " + event.slice() + " without " + object);
      }
    }
  }

  private void close(NodeEvent event) {
    openSlices.computeIfPresent(
        event.slice(),
        (_, same) -> {
          same.remove();
          return same.isEmpty() ? null : same;
        });
  }

  private void free(NodeEvent event) {
    String object = event.objects().getFirst();
    findings.count("frees");
    stayOf(event).ifPresent(stay -> stay.freeMs = Math.min(stay.freeMs, event.timeMs()));
    openSlices.forEach(
        (slice, same) -> {
          if (same.stream().anyMatch(objects -> objects.contains(object))) {
            breach(Rule.FREED_IN_USE, event, "freed " + object + " while " + slice + " was open");
          }
        });
  }

  private void leave(String object, long now) {
    Stay stay = resident.remove(object);
    if (stay != null) {
      bytes -= stay.bytes;
      stay.freeMs = Math.min(stay.freeMs, now);
      stay.goneMs = now;
    }
  }

  private Optional<Stay> stayOf(NodeEvent event) {
    return Optional.ofNullable(resident.get(event.objects().getFirst()));
  }

  private void breach(Rule rule, NodeEvent event, String what) {
    findings.breach(rule, event.timeMs() * 1_000, node + " " + what);
  }

  /** Whether the object could be read at some moment between the two. */
  boolean couldRead(String object, long fromMs, long untilMs) {
    return stays.getOrDefault(object, List.of()).stream()
        .anyMatch(stay -> stay.loadedMs <= untilMs && stay.freeMs >= fromMs);
  }

  /**
   * Whether the object's stay at {@code atMs} was a loan: it had been freed before, was loaded
   * again at a time that passes {@code wanted}, and was freed in the end.
   */
  boolean wasLent(String object, long atMs, LongPredicate wanted) {
    return stays.getOrDefault(object, List.of()).stream()
        .skip(1)
        .filter(stay -> stay.loadMs < atMs && atMs < stay.goneMs)
        .anyMatch(stay -> stay.goneMs != Long.MAX_VALUE && wanted.test(stay.loadMs));
  }

  /** When the object's stay at {@code atMs} had last been kept for pinned cursors, if it had. */
  Optional<Long> lastKept(String object, long atMs) {
    return stays.getOrDefault(object, List.of()).stream()
        .filter(stay -> atMs < stay.goneMs)
        .flatMap(stay -> stay.keptMs.stream())
        .filter(keptMs -> keptMs <= atMs)
        .max(Long::compare);
  }

  /** What took room at every moment between the two, with its charge. */
  Map<String, Long> heldThroughout(long fromMs, long untilMs) {
    var held = new HashMap<String, Long>();
    stays.forEach(
        (object, all) -> {
          for (Stay stay : all) {
            if (stay.loadMs < fromMs && stay.goneMs > untilMs) {
              held.put(object, stay.bytes);
            }
          }
        });
    return held;
  }
}
