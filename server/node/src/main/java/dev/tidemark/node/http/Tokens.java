package dev.tidemark.node.http;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Periodic;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells who is calling, from a token file that is read again every second. A file that cannot be
 * used may revoke any token, so none is taken meanwhile.
 */
final class Tokens implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Tokens.class);
  private static final String LOCKED = "this node cannot read its token file";
  private static final String SCHEME = "Bearer ";

  private record Holder(Grant grant, RateLimit rate) {}

  private final Path file;
  private final ScheduledExecutorService reloader =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("tokens").factory());
  private volatile Map<String, Holder> byHash = Map.of();

  private volatile boolean locked;

  @SuppressWarnings("FutureReturnValueIgnored") // It handles its own failures.
  Tokens(Path file) throws IOException {
    this.file = file;
    load();
    var _ = Periodic.schedule(reloader, this::reload, 1, 1, TimeUnit.SECONDS);
  }

  private void load() throws IOException {
    var loaded = new HashMap<String, Holder>();
    for (TokenFile.Entry entry : TokenFile.read(file).tokens()) {
      Holder old = byHash.get(entry.sha256());
      Grant grant = entry.grant();
      loaded.put(
          entry.sha256(),
          old != null && old.grant().equals(grant)
              ? old
              : new Holder(grant, new RateLimit(grant.requestsPerSecond())));
    }
    byHash = loaded;
  }

  private void reload() {
    try {
      load();
      locked = false;
    } catch (IOException | RuntimeException e) {
      if (!locked) {
        LOG.error("Refusing every token, since the file cannot be used: {}", e.toString());
      }
      locked = true;
    }
  }

  Optional<String> whyLocked() {
    return locked ? Optional.of(LOCKED) : Optional.empty();
  }

  /** The grant of an {@code Authorization} header, counting the call against its rate. */
  Grant admit(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new TidemarkException(
          ErrorCode.UNAUTHENTICATED, "send a token, as Authorization: Bearer TOKEN");
    }
    if (locked) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, LOCKED);
    }
    Holder holder = byHash.get(TokenFile.hash(authorization.substring(SCHEME.length()).strip()));
    if (holder == null) {
      throw new TidemarkException(ErrorCode.UNAUTHENTICATED, "the token is unknown or revoked");
    }
    if (!holder.rate().tryAdmit(System.nanoTime())) {
      throw new TidemarkException(
          ErrorCode.OVERLOADED,
          "this token may make "
              + holder.grant().requestsPerSecond()
              + " requests a second on each node");
    }
    return holder.grant();
  }

  @Override
  public void close() {
    reloader.shutdownNow();
  }
}
