package dev.tidemark.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * One event loop's connections to other processes. Any node may forward to any other, so without an
 * end to unused connections their keep-alives would grow with the square of the cluster's size.
 */
final class Pool {
  static final long SWEEP_SECONDS = 30;
  static final int IDLE_SWEEPS = 2;

  /** A new connection takes 15 ms longer over a megabyte, and a node may send one a minute. */
  static final int BULK_IDLE_SWEEPS = 20;

  private static final class Pooled {
    final Dialer dialer;
    volatile int idleSweeps;

    Pooled(Dialer dialer) {
      this.dialer = dialer;
    }
  }

  private final int maxIdleSweeps;
  private final Function<String, Pooled> dial;
  private final Map<String, Pooled> pooled = new ConcurrentHashMap<>();

  /** Out of the pool, but left open for a sweep in case a caller had just taken one. */
  private final List<Dialer> retired = new ArrayList<>();

  Pool(int maxIdleSweeps, Function<String, Dialer> dial) {
    this.maxIdleSweeps = maxIdleSweeps;
    this.dial = dial.andThen(Pooled::new);
  }

  Connection connection(String address) {
    Pooled found = pooled.computeIfAbsent(address, dial);
    found.idleSweeps = 0;
    return found.dialer.connection();
  }

  Optional<String> releaseConflict(String address) {
    return Optional.ofNullable(pooled.get(address)).flatMap(each -> each.dialer.releaseConflict());
  }

  /** To be called by one thread, every {@link #SWEEP_SECONDS}. */
  void sweep() {
    retired.removeIf(Dialer::closeIfQuiet);
    pooled.forEach(
        (address, each) -> {
          int idle = each.idleSweeps + 1;
          each.idleSweeps = idle;
          if (idle > maxIdleSweeps) {
            pooled.remove(address);
            retired.add(each.dialer);
          }
        });
  }
}
