package dev.tidemark.wire;

import dev.tidemark.core.protocol.Timing;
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
  private static final long STEADY_MS = 3 * Timing.SILENCE_MS;

  /** What a caller is. */
  public enum Kind {
    NODE,
    WORKER
  }

  /** How many nodes and workers a coordinator reaches. */
  public record Count(Peers nodes, Peers workers) {
    public static final Count NONE = steady(0, 0);

    public static Count steady(int nodes, int workers) {
      return new Count(new Peers(nodes, nodes), new Peers(workers, workers));
    }
  }

  /**
   * How many of one kind it reaches. An overloaded node is heard now by one coordinator and now by
   * another, which says nothing of their links.
   *
   * @param steady those of them whose calls have also come without a gap for some seconds
   */
  public record Peers(int reached, int steady) {}

  record Ping(Kind kind, boolean hearsYou) {}

  /** A run of calls without a gap. */
  private record Contact(Kind kind, Connection connection, long firstMs, long lastMs) {
    boolean goesOnAt(long nowMs) {
      return nowMs - lastMs < Timing.SILENCE_MS;
    }
  }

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
          heard(from, ping);
          return CompletableFuture.completedFuture(true);
        });
  }

  private void heard(Connection from, Ping ping) {
    long nowMs = nowMs();
    Contact last = contacts.get(from.peer());
    long firstMs = last != null && last.goesOnAt(nowMs) ? last.firstMs() : nowMs;
    if (ping.hearsYou()) {
      contacts.put(from.peer(), new Contact(ping.kind(), from, firstMs, nowMs));
    } else {
      contacts.remove(from.peer());
    }
  }

  /**
   * Any byte shows that a peer is there, since its calls may wait behind a busy leader's others.
   */
  public Count count() {
    contacts.values().removeIf(contact -> contact.connection().silentMs() >= Timing.SILENCE_MS);
    return new Count(count(Kind.NODE), count(Kind.WORKER));
  }

  /** Those of one kind that it reaches now. */
  public List<Connection> connections(Kind kind) {
    return contacts.values().stream()
        .filter(each -> each.kind() == kind)
        .map(Contact::connection)
        .filter(each -> !each.isClosed() && each.silentMs() < Timing.SILENCE_MS)
        .toList();
  }

  private Peers count(Kind kind) {
    long nowMs = nowMs();
    List<Contact> all = contacts.values().stream().filter(each -> each.kind() == kind).toList();
    long steady =
        all.stream()
            .filter(each -> each.goesOnAt(nowMs) && each.lastMs() - each.firstMs() >= STEADY_MS)
            .count();
    return new Peers(all.size(), (int) steady);
  }

  private static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
