package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.ReplicaReport.Waste;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Picks out, for one collection and one session, the waste that is worth reporting. */
final class DeadRowReporter {
  private List<SliceId> examined = List.of();

  /** The waste last reported, for the segments of {@link #examined}. */
  private Map<Long, Waste> reported = Map.of();

  /** The news about those segments of current that one of {@code ready} reads. */
  List<Waste> take(List<? extends PinnedSnapshot<?>> ready) {
    var current = ready.stream().filter(slice -> slice.purpose == Purpose.CURRENT).toList();
    List<SliceId> ids = current.stream().map(PinnedSnapshot::id).toList();
    if (ids.isEmpty() || ids.equals(examined)) {
      return List.of();
    }
    examined = ids;
    var news = new ArrayList<Waste>();
    var told = new HashMap<Long, Waste>();
    for (PinnedSnapshot<?> slice : current) {
      for (Waste waste : slice.waste) {
        Piece piece = slice.version.piece(waste.segment()).orElseThrow();
        if (waste.hiddenRows() == 0 || told.containsKey(piece.id())) {
          continue;
        }
        Content content = piece.content();
        Waste now = inWhole(piece, slice.id().shards(), waste);
        Waste before = reported.getOrDefault(piece.id(), new Waste(piece.id(), 0, 0));
        boolean due =
            isNews(now.hiddenRows(), before.hiddenRows(), content.rowCount())
                || isNews(
                    now.hiddenBytes(), before.hiddenBytes(), content.lengthOf(content.rowCount()));
        told.put(piece.id(), due ? now : before);
        if (due) {
          news.add(now);
        } else if (!reported.containsKey(piece.id())) {
          news.add(Waste.trace(piece.id()));
        }
      }
    }
    reported = told;
    return news;
  }

  /**
   * Little waste is reported each time that it doubles. With a whole step of each segment unknown,
   * waste took all of a node's headroom, and writes were refused for good ({@code OverloadTest}).
   */
  private static boolean isNews(long hidden, long reported, long all) {
    long more = hidden - reported;
    return more > 0
        && (more * Waste.STEPS >= all || (more >= reported && hidden * Waste.TRACES >= all));
  }

  /**
   * Takes the shards that this node does not read to be as wasteful as those that it does. Where
   * copies are split no node reads a spanning segment whole, so its deleted rows went unreported,
   * and kept full nodes full for good ({@code DeadRowsTest}).
   */
  private static Waste inWhole(Piece piece, ShardSet held, Waste found) {
    Content content = piece.content();
    long shards = content.shards().size();
    int read = Math.max(1, piece.shards().intersection(held).size());
    return new Waste(
        piece.id(),
        (int) Math.min(content.rowCount(), found.hiddenRows() * shards / read),
        Math.min(content.lengthOf(content.rowCount()), found.hiddenBytes() * shards / read));
  }
}
