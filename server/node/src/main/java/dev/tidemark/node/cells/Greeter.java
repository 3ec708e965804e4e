package dev.tidemark.node.cells;

import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.WriteToken;
import dev.tidemark.node.relay.CellTokens;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Wire;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Greets each other cell a few times an upload epoch, to keep its {@link CellTokens}. To ask for a
 * token when a call is in hand would be too late: the call may have waited in this node for many
 * epochs.
 */
final class Greeter {
  private static final long MIN_TICK_MS = 10;
  private static final long MAX_TICK_MS = 1_000;

  /** A greeting that came several epochs late would be taken for an absence. */
  private static final int TICKS_PER_EPOCH = 8;

  private final class Other {
    final CellTokens tokens = new CellTokens(wire);
    volatile long epochMs = Long.MAX_VALUE;
    volatile long dueAtMs;
    CompletableFuture<?> greeting = CompletableFuture.completedFuture(null);

    boolean isReadyOrSilent() {
      return tokens.latest().equals(WriteToken.NONE) || tokens.isReady();
    }
  }

  private final Wire wire;
  private final CoordinatorLink link;
  private final Function<String, CompletableFuture<?>> greet;

  /** By id, since a cell that takes over a forgotten one's name counts its epochs afresh. */
  private final Map<CellId, Other> others = new ConcurrentHashMap<>();

  private volatile boolean askedAll;

  /** Once set it stays so, or every node would leave its load balancer when a cell joins. */
  private volatile boolean ready;

  /** {@code greet} greets a node of the named cell, and passes its answer to {@link #heard}. */
  Greeter(Wire wire, CoordinatorLink link, Function<String, CompletableFuture<?>> greet) {
    this.wire = wire;
    this.link = link;
    this.greet = greet;
    wire.eventLoop().execute(this::tick);
  }

  static long tickMs(long epochMs) {
    return Math.clamp(epochMs / TICKS_PER_EPOCH, MIN_TICK_MS, MAX_TICK_MS);
  }

  /** Greetings that are a whole epoch apart skip one now and then, which looks like an absence. */
  static long pauseMs(long epochMs) {
    return epochMs / 4;
  }

  private void tick() {
    long shortestMs =
        others.values().stream()
            .mapToLong(other -> other.epochMs)
            .reduce(Long.MAX_VALUE, Math::min);
    var _ = wire.eventLoop().schedule(this::tick, tickMs(shortestMs), TimeUnit.MILLISECONDS);
    Cells cells = link.cells();
    if (cells == null || cells.all().isEmpty()) {
      if (cells == null && link.term() > 0) {
        ready = true;
      }
      return;
    }
    List<CellId> ids =
        cells.all().stream().map(Cells.Member::id).filter(id -> !cells.isSelf(id.name())).toList();
    others.keySet().retainAll(ids);
    var _ =
        CompletableFuture.allOf(
                ids.stream().map(this::greetIfDue).toArray(CompletableFuture[]::new))
            .whenComplete((_, _) -> askedAll = true);
  }

  private CompletableFuture<?> greetIfDue(CellId cell) {
    Other other = others.computeIfAbsent(cell, _ -> new Other());
    if (other.greeting.isDone() && wire.nowMs() >= other.dueAtMs) {
      other.greeting = greet.apply(cell.name());
    }
    return other.greeting;
  }

  void heard(String cell, ToPeer.Leading news) {
    if (news.term() > 0) {
      Other other = find(cell);
      other.tokens.heard(news);
      other.epochMs = news.epochMs();
      other.dueAtMs = wire.nowMs() + pauseMs(news.epochMs());
    }
  }

  /** Whether, since this node started, it has had a token for every cell that answers. */
  boolean isReady() {
    if (askedAll && others.values().stream().allMatch(Other::isReadyOrSilent)) {
      ready = true;
    }
    return ready || link.cells() == null;
  }

  CellTokens tokens(String cell) {
    return find(cell).tokens;
  }

  /** A call that has failed may have had too old a token. */
  void greetSoon(String cell) {
    find(cell).dueAtMs = 0;
  }

  private Other find(String cell) {
    return Optional.ofNullable(link.cells())
        .flatMap(cells -> cells.find(cell))
        .map(member -> others.computeIfAbsent(member.id(), _ -> new Other()))
        .orElseGet(Other::new);
  }
}
