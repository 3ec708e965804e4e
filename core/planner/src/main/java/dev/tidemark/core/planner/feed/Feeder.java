package dev.tidemark.core.planner.feed;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.TailProgress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Feeds every tail to its copies. It takes the {@link Lengths} that the log has committed and what
 * the nodes report, and gives each node one <em>frame</em> at a time, of lines and offers.
 *
 * <p>It works in rounds. While few collections are written to, a round follows each event at once.
 * Under load they are kept apart, so that collections share frames and reports, and a busy
 * collection's writes share an offer. One thread at a time may use it and what it makes.
 */
public final class Feeder {
  /** What a round has done. It may not call back into the feeder. */
  public interface Listener {
    /** An entry has been put in service after so long. */
    void served(long waitedMs);

    /** A collection has had its turn, in which its entries may have been {@code offered} more. */
    void stepped(Lengths collection, boolean offered);
  }

  /** Rounds are a millisecond further apart for each so many offers a second. */
  private static final long OFFERS_PER_MS_OF_GAP = 2_000;

  private static final long MAX_GAP_MS = 8;
  private static final long PERIOD_MS = 200;

  private final Floors floors = new Floors();
  private final Map<String, Link> links = new HashMap<>();

  /** The collections that may be able to take a step. */
  private final Set<Lengths> due = new LinkedHashSet<>();

  private long lastFeed;
  private long periodBegan;
  private long offersInPeriod;
  private long gapMs;
  private long roundAt;

  /** Begins to follow a collection, from the longest length that any leader may have offered. */
  public Lengths follow(CollectionState state, long now) {
    return new Lengths(this, state, now);
  }

  /** A node's session has begun. {@code hasFrame} is run whenever it has a frame to be taken. */
  public void connect(String node, Runnable hasFrame) {
    links.put(node, new Link(hasFrame));
  }

  public void disconnect(String node) {
    Link link = links.remove(node);
    if (link != null) {
      link.feeds.values().forEach(Feed::restart);
    }
  }

  /**
   * Takes in a node's report: it can read all that it was sent up to a position, but for the copies
   * that it has listed as lagging.
   *
   * @param taken is shown each listed copy that is not out of date
   */
  public void report(
      String node, long position, List<TailProgress> listed, Consumer<TailProgress> taken) {
    Link link = links.get(node);
    if (link == null) {
      return;
    }
    for (TailProgress progress : listed) {
      Feed feed = link.feeds.get(progress.collection());
      if (feed != null && feed.reported(progress)) {
        taken.accept(progress);
      }
    }
    link.reported(position);
  }

  /** Has a round, if one is due. */
  public void advance(long now, Listener listener) {
    if (now - periodBegan >= PERIOD_MS) {
      long perSecond = offersInPeriod * 1_000 / (now - periodBegan);
      gapMs = Math.min(MAX_GAP_MS, perSecond / OFFERS_PER_MS_OF_GAP);
      periodBegan = now;
      offersInPeriod = 0;
    }
    if (due.isEmpty() || now < roundAt + gapMs) {
      return;
    }
    roundAt = now;
    List<Lengths> round = List.copyOf(due);
    due.clear();
    for (Lengths collection : round) {
      boolean offers = collection.promote(now, listener::served);
      TailNews.Promoted offer =
          offers ? new TailNews.Promoted(collection.name, collection.current()) : null;
      offersInPeriod += offers ? 1 : 0;
      for (Feed feed : collection.feeds) {
        if (feed.advance(offer)) {
          due.add(collection);
        }
      }
      listener.stepped(collection, offers);
    }
  }

  /** How soon it needs to {@link #advance} even if no event comes. */
  public long dueInMs(long now) {
    return due.isEmpty() ? Long.MAX_VALUE : Math.max(1, roundAt + gapMs - now);
  }

  /**
   * All that a node is to be told. It must go out no later than any assignment that is made after
   * it, which could name a length beyond entries that it has the node discard.
   *
   * @param position by which the node will report it. It rises from frame to frame.
   */
  public List<TailNews> takeFrame(String node, long position) {
    Link link = links.get(node);
    return link == null ? List.of() : link.takeFrame(position);
  }

  /** Takes a collection that a node is to let go of out of its frame. */
  public void withdraw(String node, String collection) {
    Link link = links.get(node);
    if (link != null) {
      link.withdraw(collection);
    }
  }

  public Floors floors() {
    return floors;
  }

  void wake(Lengths collection) {
    due.add(collection);
  }

  void forget(Lengths collection) {
    due.remove(collection);
  }

  long nextFeed() {
    return ++lastFeed;
  }

  @Nullable Link linkTo(String node) {
    return links.get(node);
  }
}
