package dev.tidemark.core.entry;

import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to read each needed shard exactly once at one route. It asks each node once, and asks
 * another copy for whatever is refused, wrong or overdue. Every ask names views of the same
 * version, so any mix of replies that covers the shards is a whole answer.
 */
final class FanOut<P> {
  /** See {@link Patience#busyMs}. Nothing is hedged for this while a backlog explains the wait. */
  static final long HEDGE_BUSY_MS = 500;

  /** How much longer than another copy's this node's backlog must be to be worth a message. */
  static final int LOCAL_ADVANTAGE = 8;

  /** A copy is {@code former} if only a pinned cursor's lease keeps it, on its node's disk. */
  private record Choice(Copy copy, boolean former, int cost, int turn) {}

  private static final Comparator<Choice> CHEAPEST =
      Comparator.comparing(Choice::former)
          .thenComparingInt(Choice::cost)
          .thenComparingInt(Choice::turn);

  final ShardSet needed;
  private final QueryRouter entry;
  private final Search<P> search;
  private final Admission at;
  private final List<ShardRequest<P>> asks = new ArrayList<>(2);
  private final List<Part<P>> parts = new ArrayList<>(2);
  private final List<ShardRequest<P>> failed = new ArrayList<>(0);
  private ShardSet missing;
  private @Nullable TidemarkException lastFailure;

  FanOut(QueryRouter entry, Search<P> search, Admission at, ShardSet needed) {
    this.entry = entry;
    this.search = search;
    this.at = at;
    this.needed = needed;
    this.missing = needed;
  }

  boolean complete() {
    return missing.isEmpty();
  }

  List<Part<P>> parts() {
    return parts;
  }

  /**
   * The asks to send now, so that every missing shard is awaited from some node.
   *
   * @throws TidemarkException if a shard has no copy left to ask
   */
  List<ShardRequest<P>> plan(long nowMs) {
    int before = asks.size();
    ShardSet unasked = missing.minus(expected(ShardRequest.State.AWAITED));
    ShardSet rest = assign(unasked, true, nowMs).minus(expected(ShardRequest.State.OVERDUE));
    rest = assign(rest, false, nowMs);
    if (!rest.isEmpty()) {
      throw whyUnread(rest.first());
    }
    var fresh = new ArrayList<>(asks.subList(before, asks.size()));
    fresh.sort(Comparator.comparing(ask -> ask.node().equals(entry.self)));
    return fresh;
  }

  private TidemarkException whyUnread(int shard) {
    if (lastFailure != null && lastFailure.code() != ErrorCode.UNAVAILABLE) {
      return lastFailure;
    }
    String cause = lastFailure == null ? "" : ": " + lastFailure.getMessage();
    return new TidemarkException(
        ErrorCode.UNAVAILABLE,
        "shard " + shard + " has no copy that is ready" + cause,
        lastFailure);
  }

  /** Takes in a reply. A part whose shards a hedge has already brought is left out whole. */
  void answered(ShardRequest<P> ask, List<Part<P>> reply) {
    if (!matches(ask, reply)) {
      failed(
          ask,
          new TidemarkException(
              ErrorCode.VIEW_NOT_HELD,
              "node " + ask.node() + " did not read version " + at.version.number()));
      return;
    }
    end(ask);
    for (Part<P> part : reply) {
      if (missing.containsAll(part.views().shards())) {
        missing = missing.minus(part.views().shards());
        parts.add(part);
      }
    }
  }

  void failed(ShardRequest<P> ask, TidemarkException why) {
    end(ask);
    failed.add(ask);
    // A copy that has lost the views says nothing of one that could not be reached.
    if (lastFailure == null || at.lease == null || why.code() != ErrorCode.VIEW_NOT_HELD) {
      lastFailure = why;
    }
  }

  /** Marks the asks that have taken too long, and says whether there were any. */
  boolean markOverdue(long nowMs) {
    boolean any = false;
    for (ShardRequest<P> ask : asks) {
      if (ask.state == ShardRequest.State.AWAITED && isOverdue(ask, nowMs)) {
        ask.state = ShardRequest.State.OVERDUE;
        any = true;
      }
    }
    return any;
  }

  private boolean isOverdue(ShardRequest<P> ask, long nowMs) {
    if (ask.node().equals(entry.self)) {
      return nowMs - ask.sentAtMs >= patience(entry.io.backlog(search.collection)).busyMs();
    }
    return patience(ask.peer.backlog()).isOver(ask.peer, ask.sentAtMs, nowMs);
  }

  private Patience patience(int backlog) {
    return search.patience(backlog < LOCAL_ADVANTAGE ? HEDGE_BUSY_MS : Long.MAX_VALUE);
  }

  /** Gives up on whatever is still awaited. */
  void close() {
    asks.forEach(this::end);
  }

  private void end(ShardRequest<P> ask) {
    if (ask.state != ShardRequest.State.ENDED) {
      ask.state = ShardRequest.State.ENDED;
      ask.peer.outstanding.decrementAndGet();
    }
  }

  private boolean matches(ShardRequest<P> ask, List<Part<P>> reply) {
    if (reply.size() != ask.views().size()) {
      return false;
    }
    for (int i = 0; i < reply.size(); i++) {
      SliceId wanted = ask.views().get(i);
      Part<P> part = reply.get(i);
      if (!part.views().equals(wanted) || part.digest() != at.digests.of(wanted.shards())) {
        return false;
      }
    }
    return true;
  }

  /** The shards that asks in {@code state} could still bring. */
  private ShardSet expected(ShardRequest.State state) {
    ShardSet shards = ShardSet.EMPTY;
    for (ShardRequest<P> ask : asks) {
      if (ask.state == state) {
        for (SliceId views : ask.views()) {
          if (missing.containsAll(views.shards())) {
            shards = shards.union(views.shards());
          }
        }
      }
    }
    return shards;
  }

  /** Adds asks for {@code shards}, cheapest node first, and returns those that nobody can take. */
  private ShardSet assign(ShardSet shards, boolean avoidOverdue, long nowMs) {
    if (shards.isEmpty()) {
      return shards;
    }
    var byNode = new LinkedHashMap<String, List<SliceId>>(4);
    ShardSet rest = shards;
    for (Choice choice : choices(shards, avoidOverdue, nowMs)) {
      ShardSet taken = choice.copy().shards().intersection(rest);
      if (!taken.isEmpty()) {
        rest = rest.minus(taken);
        SliceId views = SliceId.of(at.version, taken);
        if (at.lease == null) {
          byNode.computeIfAbsent(choice.copy().node(), _ -> new ArrayList<>(1)).add(views);
        } else {
          // A node may keep a pinned version in one copy, and lack it in one that came later.
          ask(choice.copy().node(), List.of(views), nowMs);
        }
      }
    }
    byNode.forEach((node, views) -> ask(node, views, nowMs));
    return rest;
  }

  private void ask(String node, List<SliceId> views, long nowMs) {
    PeerHealth.Peer peer = entry.peers().get(node);
    peer.asked(nowMs);
    peer.outstanding.incrementAndGet();
    asks.add(new ShardRequest<>(search, peer, views, at.served.length(), at.lease, nowMs));
  }

  private List<Choice> choices(ShardSet shards, boolean avoidOverdue, long nowMs) {
    var choices = new ArrayList<Choice>();
    for (Copy copy : at.copies) {
      String node = copy.node();
      if (copy.shards().intersects(shards)
          && !hasFailed(copy)
          && !(avoidOverdue && overdue(node))) {
        int cost =
            node.equals(entry.self)
                ? entry.io.backlog(search.collection) - LOCAL_ADVANTAGE
                : entry.peers().get(node).cost(nowMs);
        // Equally busy nodes take turns, in an order that differs from search to search.
        int turn = Integer.reverse((node.hashCode() ^ search.number * 0x61C88647) * 0x2C1B3C6D);
        choices.add(new Choice(copy, at.lease != null && !isInRoute(copy), cost, turn));
      }
    }
    choices.sort(CHEAPEST);
    return choices;
  }

  private boolean hasFailed(Copy copy) {
    for (ShardRequest<P> ask : failed) {
      if (ask.node().equals(copy.node())
          && (at.lease == null || copy.shards().intersects(ask.views().getFirst().shards()))) {
        return true;
      }
    }
    return false;
  }

  private boolean isInRoute(Copy copy) {
    return at.route.copies().stream()
        .anyMatch(it -> it.node().equals(copy.node()) && it.shards().containsAll(copy.shards()));
  }

  private boolean overdue(String node) {
    for (ShardRequest<P> ask : asks) {
      if (ask.state == ShardRequest.State.OVERDUE && ask.node().equals(node)) {
        return true;
      }
    }
    return false;
  }
}
