package dev.tidemark.wire;

import dev.tidemark.core.protocol.Timing;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Counts the nodes and workers with which a coordinator can talk both ways. Each of them calls
 * every coordinator twice a second, so that a follower knows how it would do as the leader.
 */
public final class Reach {
  private static final Method<Ping, Boolean> PING = Method.of(37, Ping.class, Boolean.class);
  private static final long PERIOD_MS = 500;

  /** What a caller is. */
  public enum Kind {
    NODE,
    WORKER
  }

  /** How many a coordinator reaches. */
  public record Count(int nodes, int workers) {
    public static final Count NONE = new Count(0, 0);
  }

  record Ping(Kind kind, boolean hearsYou) {}

  private record Contact(Kind kind, long atMs) {}

  private final Map<String, Contact> contacts = new ConcurrentHashMap<>();

  /** Has a node or a worker call its coordinators, for as long as its wire is open. */
  public static void show(Kind kind, Wire wire, CoordinatorLink link) {
    Runnable ping =
        () -> {
          for (Connection coordinator : link.openConnections()) {
            var said = new Ping(kind, coordinator.silentMs() < Timing.SILENCE_MS);
            var _ = coordinator.call(PING, said, PERIOD_MS);
          }
        };
    var _ = Periodic.schedule(wire.linkLoop(), ping, 0, PERIOD_MS, TimeUnit.MILLISECONDS);
  }

  public Handlers addTo(Handlers handlers) {
    return handlers.serve(
        PING,
        (from, ping) -> {
          if (ping.hearsYou()) {
            contacts.put(from.peer(), new Contact(ping.kind(), nowMs()));
          }
          return CompletableFuture.completedFuture(true);
        });
  }

  public Count count() {
    long oldestMs = nowMs() - Timing.SILENCE_MS;
    contacts.values().removeIf(contact -> contact.atMs() < oldestMs);
    List<Kind> kinds = contacts.values().stream().map(Contact::kind).toList();
    return new Count(
        Collections.frequency(kinds, Kind.NODE), Collections.frequency(kinds, Kind.WORKER));
  }

  private static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
