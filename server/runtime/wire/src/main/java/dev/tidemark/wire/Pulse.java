package dev.tidemark.wire;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** One timer for all the connections of an event loop: see {@link Liveness}. */
final class Pulse {
  private static final FastThreadLocal<Set<Connection>> OF_LOOP = new FastThreadLocal<>();

  private Pulse() {}

  /** To be called on the connection's event loop. It is let go once it has closed. */
  static void add(Connection connection) {
    if (!OF_LOOP.isSet()) {
      var all = new LinkedHashSet<Connection>();
      OF_LOOP.set(all);
      Runnable beat =
          () -> {
            all.removeIf(Connection::isClosed);
            List.copyOf(all).forEach(Connection::pulse);
          };
      var _ =
          Periodic.schedule(
              connection.eventLoop(),
              beat,
              Liveness.PULSE_MS,
              Liveness.PULSE_MS,
              TimeUnit.MILLISECONDS);
    }
    OF_LOOP.get().add(connection);
  }
}
