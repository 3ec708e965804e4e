package dev.tidemark.wire;

import dev.tidemark.model.TidemarkException;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * What one side does with the traffic that arrives. Every handler runs on the connection's event
 * loop, so it must not block. Only the traffic of this process's own cluster reaches a handler, but
 * for {@link #serveAnyCluster}. Register them all before listening or dialling.
 */
public final class Handlers {
  /** A method and what answers it. */
  record Served<Q, R>(
      Method<Q, R> method, BiFunction<Requester, Q, CompletableFuture<R>> handler) {}

  final Map<Integer, Served<?, ?>> methods = new HashMap<>();
  final Map<Integer, BiConsumer<Connection, ByteBuf>> topics = new HashMap<>();
  final Set<Integer> openToAnyCluster = new HashSet<>();
  Consumer<Connection> greeted = _ -> {};
  Consumer<Connection> closed = _ -> {};
  boolean watching;

  /**
   * Answers a method. A {@link TidemarkException}, thrown or in the future, reaches the caller with
   * its code and message. Any other failure is logged and reaches it as INTERNAL.
   */
  public <Q, R> Handlers serve(
      Method<Q, R> method, BiFunction<Connection, Q, CompletableFuture<R>> handler) {
    return serveWhileWanted(method, (from, request) -> handler.apply(from.connection(), request));
  }

  /** Like {@link #serve}, for a handler that drops its work once the caller has gone. */
  public <Q, R> Handlers serveWhileWanted(
      Method<Q, R> method, BiFunction<Requester, Q, CompletableFuture<R>> handler) {
    register(methods, method.id(), new Served<>(method, handler));
    return this;
  }

  /** Like {@link #serve}, for a method whose requests themselves name what they are meant for. */
  public <Q, R> Handlers serveAnyCluster(
      Method<Q, R> method, BiFunction<Connection, Q, CompletableFuture<R>> handler) {
    openToAnyCluster.add(method.id());
    return serve(method, handler);
  }

  public <M> Handlers receive(Topic<M> topic, BiConsumer<Connection, M> handler) {
    register(
        topics, topic.id(), (from, payload) -> handler.accept(from, topic.codec().read(payload)));
    return this;
  }

  /** Runs at each hello, the first of which precedes all of the connection's traffic. */
  public Handlers onHello(Consumer<Connection> handler) {
    greeted = handler;
    return this;
  }

  /** Has an idle connection kept alive, so that either side soon learns of the other's death. */
  Handlers watchPeer() {
    watching = true;
    return this;
  }

  /** Runs once for each connection that was opened. */
  public Handlers onClose(Consumer<Connection> handler) {
    closed = handler;
    return this;
  }

  private static <H> void register(Map<Integer, H> handlers, int id, H handler) {
    if (handlers.putIfAbsent(id, handler) != null) {
      throw new IllegalArgumentException("id " + id + " already has a handler");
    }
  }
}
