package dev.tidemark.sim;

import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.ShardSet;
import java.util.HashMap;
import java.util.Map;

/** Checks that no length of a tail is promoted before some node has each shard's part of it. */
final class LengthCheck {
  private record Feed(Session session, String collection) {}

  private record Shard(String collection, int index) {}

  private final Map<Feed, ShardSet> feeds = new HashMap<>();
  private final Map<Shard, Long> received = new HashMap<>();

  void commanded(ToPeer.Command command) {
    for (TailNews news : command.tails()) {
      var feed = new Feed(command.session(), news.collection());
      if (news instanceof TailNews.Begin begin) {
        feeds.put(feed, begin.shards());
      } else if (news instanceof TailNews.Entries entries) {
        feeds.getOrDefault(feed, ShardSet.EMPTY).stream()
            .forEach(
                shard ->
                    received.merge(
                        new Shard(news.collection(), shard), entries.through(), Math::max));
      }
    }
  }

  void promoted(CollectionState state) {
    String name = state.spec().name();
    for (int shard = 0; shard < state.spec().shards(); shard++) {
      if (received.getOrDefault(new Shard(name, shard), 0L) < state.tail().length()) {
        throw new Violation(
            Violation.Kind.EARLY_PROMOTION,
            "length %d of %s was promoted without shard %d"
                .formatted(state.tail().length(), name, shard));
      }
    }
  }
}
