package dev.tidemark.wire;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to an address: made when first needed, and again after it is lost. */
final class Dialer {
  /** After a failed attempt, calls fail at once for this long. */
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Supplier<Connection> dial;
  private volatile @Nullable Connection connection;
  private volatile @Nullable Connection previous;
  private long dialledAt;

  Dialer(Supplier<Connection> dial) {
    this.dial = dial;
  }

  /** A connection that is open, being opened, or has only just failed to open. */
  Connection connection() {
    Connection known = connection;
    return known != null && !known.isClosed() ? known : redial();
  }

  boolean isOpen() {
    Connection known = connection;
    return known != null && known.greeted() && !known.isClosed();
  }

  /** Why the latest attempt that has an outcome failed, if the two releases cannot talk. */
  Optional<String> releaseConflict() {
    Connection known = connection;
    boolean opening = known != null && !known.greeted() && !known.isClosed();
    return Optional.ofNullable(opening ? previous : known).map(Connection::releaseConflict);
  }

  /** Closes it unless a call awaits its reply, and says whether it did. */
  boolean closeIfQuiet() {
    Connection known = connection;
    boolean quiet = known == null || !known.isCalling();
    if (quiet) {
      close();
    }
    return quiet;
  }

  void close() {
    Connection known = connection;
    if (known != null) {
      known.close();
    }
  }

  private synchronized Connection redial() {
    Connection known = connection;
    long now = System.nanoTime();
    if (known == null || (known.isClosed() && (known.greeted() || now - dialledAt > RETRY_NANOS))) {
      previous = known;
      known = dial.get();
      connection = known;
      dialledAt = now;
    }
    return known;
  }
}
