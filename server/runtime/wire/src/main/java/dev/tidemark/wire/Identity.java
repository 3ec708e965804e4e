package dev.tidemark.wire;

import dev.tidemark.model.FeatureLevels;
import java.security.SecureRandom;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What a process says of itself on every connection. An address can pass to another cluster and an
 * id to another process, so neither alone says who is at the other end.
 */
final class Identity {
  static final int NO_LEVEL = 0;

  private final String id;
  private final FeatureLevels supported;
  private final AtomicInteger level = new AtomicInteger(NO_LEVEL);
  private final long incarnation = new SecureRandom().nextLong();
  private final AtomicLong connections = new AtomicLong();
  private final AtomicLong cluster = new AtomicLong(Wire.NO_CLUSTER);
  private volatile @Nullable String address;

  Identity(String id, FeatureLevels supported) {
    this.supported = supported;
    this.id = id;
  }

  String id() {
    return id;
  }

  /** Where others are told to find it, or null for a process that does not listen. */
  @Nullable String address() {
    return address;
  }

  void advertise(String advertised) {
    address = advertised;
  }

  long cluster() {
    return cluster.get();
  }

  void join(long joined) {
    long before = cluster.compareAndExchange(Wire.NO_CLUSTER, joined);
    if (before != Wire.NO_CLUSTER && before != joined) {
      throw new IllegalStateException("this process already belongs to another cluster");
    }
  }

  void passTo(long successor) {
    cluster.set(successor);
  }

  int level() {
    return level.get();
  }

  /** A replay of the log may pass through levels that this release has left behind. */
  void learnLevel(int committed) {
    if (committed > level() && supported.contains(committed)) {
      level.accumulateAndGet(committed, Math::max);
    }
  }

  long nextConnection() {
    return connections.incrementAndGet();
  }

  Frame.Hello hello(long connection, Set<Integer> topics, @Nullable String meant) {
    return new Frame.Hello(
        Frame.PROTOCOL_VERSION,
        id,
        cluster(),
        incarnation,
        connection,
        topics,
        address,
        meant,
        Health.RELEASE,
        supported,
        level());
  }
}
