package dev.tidemark.node.search;

import dev.tidemark.api.RawJson;
import dev.tidemark.core.keeper.Directory;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.load.Engines;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Method;
import dev.tidemark.wire.Wire;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Has an opaque collection's partial results merged by an engine that works.
 *
 * <p>The entry's own may hang or be down, and it then failed every query that other copies had
 * answered ({@code OwnEngineTest}). So the engines that gave the parts are asked first, the entry's
 * own before the others, and after a failure the collection's other entries.
 */
public final class EngineMerges {
  /** All that a merge needs. It reads no view. */
  public record Request(
      CollectionSpec spec, RawJson query, List<RawJson> partials, long timeoutMs) {
    Request within(long leftMs) {
      return new Request(spec, query, partials, leftMs);
    }
  }

  public static final Method<Request, RawJson> MERGE = Method.of(47, Request.class, RawJson.class);

  private final Wire wire;
  private final Directory directory;
  private final Engines engines;

  public EngineMerges(Wire wire, Directory directory, Engines engines) {
    this.wire = wire;
    this.directory = directory;
    this.engines = engines;
  }

  /** With this node's own engine. */
  public CompletableFuture<RawJson> serve(Request request) {
    return engines
        .beside(request.spec())
        .merge(request.spec(), request.query(), request.partials(), request.timeoutMs());
  }

  CompletableFuture<RawJson> merge(Request request, List<String> answered) {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(request.timeoutMs());
    var nodes = new LinkedHashSet<>(answered);
    if (nodes.contains(wire.id())) {
      nodes.addFirst(wire.id());
    }
    nodes.add(wire.id());
    nodes.addAll(directory.holders(request.spec().name()));
    return inTurn(request, List.copyOf(nodes), deadlineNanos);
  }

  private CompletableFuture<RawJson> inTurn(
      Request request, List<String> nodes, long deadlineNanos) {
    return CompletableFuture.completedFuture(nodes.getFirst())
        .thenCompose(node -> at(node, request, deadlineNanos))
        .exceptionallyCompose(
            failure ->
                nodes.size() > 1 && Failures.refusal(failure).code() == ErrorCode.UNAVAILABLE
                    ? inTurn(request, nodes.subList(1, nodes.size()), deadlineNanos)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<RawJson> at(String node, Request request, long deadlineNanos) {
    long leftMs = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
    if (leftMs <= 0) {
      throw new TidemarkException(ErrorCode.TIMEOUT, "no engine merged the parts in time");
    }
    if (node.equals(wire.id())) {
      return serve(request.within(leftMs));
    }
    NodeInfo info = directory.node(node);
    if (info == null) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, "no address is known for " + node);
    }
    return wire.call(info.address(), MERGE, request.within(leftMs), leftMs);
  }
}
