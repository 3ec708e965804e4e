package dev.tidemark.sim;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Served;
import dev.tidemark.model.ShardSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks that no length of a tail is offered before some node has each shard's part of it, and that
 * no command takes an entry back to a shorter one.
 */
final class LengthCheck {
  /** A node ignores a straggler from an earlier session, which must not end its present feed. */
  private record Feed(String node, Session session, String collection) {}

  private record Base(long term, String collection, long number) {}

  private record Shard(String collection, int index) {}

  /** The shards of each feed, from the command that began it. */
  private final Map<Feed, TreeMap<Long, ShardSet>> feeds = new HashMap<>();

  private final Map<Shard, Long> received = new HashMap<>();

  private final Map<String, Long> offered = new HashMap<>();

  /** The last version that each term has offered on each base. */
  private final Map<Base, Long> lastOffers = new HashMap<>();

  private final Simulation sim;

  LengthCheck(Simulation sim) {
    this.sim = sim;
  }

  void sent(ToPeer.Command command) {
    var left = new HashMap<Base, Long>();
    for (Assignment each : command.assignments()) {
      Served served = each.served();
      var base = new Base(command.session().term(), each.collection(), each.current().number());
      left.put(base, served == null ? 0 : served.version());
    }
    for (TailNews news : command.tails()) {
      if (news instanceof TailNews.Promoted(String name, Served served)) {
        var base = new Base(command.session().term(), name, served.base());
        lastOffers.merge(base, served.version(), Math::max);
        left.merge(base, served.version(), Math::max);
      }
    }
    for (Assignment each : command.assignments()) {
      var base = new Base(command.session().term(), each.collection(), each.current().number());
      if (left.getOrDefault(base, 0L) < lastOffers.getOrDefault(base, 0L)) {
        throw new Violation(Violation.Kind.WENT_BACKWARDS, each + " lacks the last offer");
      }
    }
  }

  void commanded(String node, ToPeer.Command command) {
    for (TailNews news : command.tails()) {
      var feed = new Feed(node, command.session(), news.collection());
      var begun = feeds.computeIfAbsent(feed, _ -> new TreeMap<>(Map.of(-1L, ShardSet.EMPTY)));
      if (news instanceof TailNews.Begin begin) {
        begun.put(command.sequence(), begin.shards());
      } else if (news instanceof TailNews.Entries entries) {
        begun.floorEntry(command.sequence()).getValue().stream()
            .forEach(
                shard ->
                    received.merge(
                        new Shard(news.collection(), shard), entries.through(), Math::max));
      } else if (news instanceof TailNews.Promoted(String name, Served served)) {
        sim.log
            .catalog
            .collection(name)
            .filter(state -> state.current().number() == served.base())
            .ifPresent(state -> offered(state, served));
      }
    }
  }

  private void offered(CollectionState state, Served served) {
    String name = state.spec().name();
    if (served.length() <= offered.getOrDefault(name, 0L)) {
      return;
    }
    offered.put(name, served.length());
    sim.tally.lengths++;
    if (!sim.restored) {
      sim.history.inService(name, served);
    }
    for (int shard = 0; shard < state.spec().shards(); shard++) {
      if (received.getOrDefault(new Shard(name, shard), 0L) < served.length()) {
        throw new Violation(
            Violation.Kind.EARLY_PROMOTION,
            "length %d of %s was promoted without shard %d"
                .formatted(served.length(), name, shard));
      }
    }
  }
}
