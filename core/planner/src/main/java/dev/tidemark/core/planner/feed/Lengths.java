package dev.tidemark.core.planner.feed;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.model.Served;
import dev.tidemark.model.ShardSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Which length of one collection's tail is current. The log releases each entry and gives it a
 * version (see {@link Tail}), so this logs nothing. The only transitions are:
 *
 * <ul>
 *   <li>current to a longer length, once the log has committed its version and every shard has a
 *       ready copy that holds it;
 *   <li>current to the catalog's, when the planner starts, puts another base beneath it, or skips a
 *       sleeper's writes. No entry is then told of it until the copies have {@linkplain #isReached
 *       reached} it.
 * </ul>
 *
 * <p>See {@code verify/spec/position.pml}.
 */
public final class Lengths {
  /** An entry above current. */
  private static final class Write {
    final long change;
    final long savedAt;

    /** It is 0 until the log releases it. */
    long version;

    Write(long change, long savedAt) {
      this.change = change;
      this.savedAt = savedAt;
    }
  }

  private static final Comparator<Feed> FURTHEST_FIRST =
      Comparator.comparingLong(Feed::readable).reversed();

  final String name;
  final List<Feed> feeds = new ArrayList<>();
  private final Feeder feeder;

  /** Oldest first. */
  private final Deque<Write> waiting = new ArrayDeque<>(0);

  /** It may be ahead of the log. */
  private CollectionState state;

  /** No leader has offered a later version, so it is the {@linkplain Floors floor}. */
  private Served current;

  /** The entries of live nodes have been told of every version up to this one. */
  private long offered;

  private @Nullable Served lastOffer;
  private boolean reached;

  private long committedChange;
  private long committedVersion;
  private long promotedAt;
  private boolean counted;
  private boolean closed;

  Lengths(Feeder feeder, CollectionState state, long now) {
    this.feeder = feeder;
    this.state = state;
    name = state.spec().name();
    current = state.served();
    offered = isReached() ? current.version() : 0;
    committedChange = state.counters().change();
    committedVersion = state.counters().version();
    state.tail().unserved().forEach(entry -> waiting.add(new Write(entry.change(), now)));
  }

  /** Takes in the state with one more entry. */
  public void appended(CollectionState newer, long now) {
    waiting.add(new Write(newer.counters().change(), now));
    follow(newer);
  }

  /**
   * Takes in the state after any other record. One that changes the base or cuts the tail must have
   * come under a ceiling, if any entry {@linkplain #waiting waited}.
   *
   * @return when each waiting entry was saved whose place a seal or an edition has taken
   */
  public Map<Long, Long> changed(CollectionState newer) {
    Tail tail = newer.tail();
    if (newer.current().number() != current.base()
        || (tail.isCapped() && tail.length() > current.length())) {
      reached &= tail.length() == current.length();
      current = newer.served();
      waiting.removeIf(write -> write.change <= current.length());
      state = newer;
      offered = isReached() ? current.version() : offered; // Assignments bring a base.
    }
    if (tail.isCapped() && !state.tail().isCapped()) {
      waiting.forEach(write -> write.version = 0);
    }
    Map<Long, Long> replaced = forgetReplaced(tail);
    follow(newer);
    wake();
    return replaced;
  }

  private Map<Long, Long> forgetReplaced(Tail tail) {
    if (waiting.size() == tail.log().count() - tail.log().countThrough(current.length())) {
      return Map.of();
    }
    var replaced = new HashMap<Long, Long>();
    waiting.stream()
        .filter(write -> !tail.log().has(write.change))
        .forEach(write -> replaced.put(write.change, write.savedAt));
    waiting.removeIf(write -> replaced.containsKey(write.change));
    // The copies may have those entries, and must not once a length passes them.
    feeds.forEach(Feed::restart);
    return replaced;
  }

  /** The entries that a record releases have the last numbers, one each. */
  private void follow(CollectionState newer) {
    Tail tail = newer.tail();
    long released = state.tail().length();
    long version = tail.version();
    for (Iterator<Write> all = waiting.descendingIterator();
        tail.length() > released && all.hasNext(); ) {
      Write write = all.next();
      if (write.change <= released) {
        break;
      } else if (write.change <= tail.length()) {
        write.version = version--;
      }
    }
    state = newer;
    publishFloor();
  }

  private void publishFloor() {
    if (state.tail().length() > current.length()) {
      feeder.floors().set(name, current.version());
    } else {
      feeder.floors().leaveToCatalog(name);
    }
  }

  /** The log has committed the collection's numbers up to these. */
  public void committed(long change, long version) {
    committedChange = change;
    committedVersion = version;
    wake();
  }

  /** Whether it has an entry, and with that perhaps a version, that a failover could still lose. */
  public boolean hasUncommitted() {
    return state.tail().log().last() > committedChange;
  }

  /** Says whether the entries are to be told of current, which may be another now. */
  boolean promote(long now, LongConsumer waitedMs) {
    long held = waiting.isEmpty() && reached ? 0 : heldByEveryShard();
    reached |= held >= current.length();
    Write last = null;
    while (!waiting.isEmpty()
        && waiting.getFirst().change <= held
        && isCommitted(waiting.getFirst())) {
      last = waiting.removeFirst();
      waitedMs.accept(now - last.savedAt);
    }
    if (last != null) {
      long through = Math.max(current.through(), last.change);
      current = new Served(current.base(), last.version, through, last.change);
      promotedAt = now;
      publishFloor();
    }
    if (offered == current.version() || current.version() > committedVersion || !isReached()) {
      return false;
    }
    offered = current.version();
    lastOffer = current;
    return true;
  }

  /**
   * Brings an assignment that has waited for the log up to date. A length may have been offered
   * meanwhile, and its route would take the entry back to the one before until the next write.
   */
  public Assignment withLastOffer(Assignment made) {
    return lastOffer != null
            && lastOffer.base() == made.current().number()
            && (made.served() == null || made.served().version() <= lastOffer.version())
        ? made.at(lastOffer)
        : made;
  }

  private boolean isCommitted(Write write) {
    return write.version > 0 && write.version <= committedVersion;
  }

  /** A node's copy, or only its entry if it has none. */
  public Feed feedOn(String node) {
    var feed = new Feed(feeder, this, node);
    feeds.add(feed);
    return feed;
  }

  /** Starts or stops asking the copies for the rows of each length. */
  public void count(boolean wanted) {
    boolean begins = wanted && !counted;
    counted = wanted;
    if (begins) {
      feeds.forEach(Feed::askForCount);
    }
  }

  /** The collection has been dropped, or is dormant. */
  public void close() {
    closed = true;
    feeder.forget(this);
    feeder.floors().leaveToCatalog(name);
  }

  void wake() {
    if (!closed && !state.tail().isEmpty()) {
      feeder.wake(this);
    }
  }

  public String name() {
    return name;
  }

  /** What searches read, or will once it {@link #isReached}. */
  public Served current() {
    return current;
  }

  /** Whether every shard has had a ready copy of current's length, as far as this planner knows. */
  public boolean isReached() {
    return reached || current.length() <= flushed();
  }

  /** Whether the copies hold an entry that only its ceiling keeps from service. */
  public boolean awaitsLifting() {
    return state.tail().isCapped()
        && !waiting.isEmpty()
        && heldByEveryShard() >= waiting.getFirst().change;
  }

  /** How many entries are above current. */
  public int waiting() {
    return waiting.size();
  }

  /** How long the oldest of those has waited. */
  public long lagMs(long now) {
    return waiting.isEmpty() ? 0 : now - waiting.getFirst().savedAt;
  }

  public long promotedAt() {
    return promotedAt;
  }

  /** The length that the copies are to hold. */
  long next() {
    return state.tail().log().lastThrough(Math.min(committedChange, state.longestTail()));
  }

  long flushed() {
    return state.current().tail().flushed();
  }

  Tail tail() {
    return state.tail();
  }

  boolean isCounted() {
    return counted;
  }

  private long heldByEveryShard() {
    feeds.sort(FURTHEST_FIRST);
    ShardSet shards = ShardSet.EMPTY;
    for (Feed feed : feeds) {
      shards = shards.union(feed.ready());
      if (shards.size() == state.spec().shards()) {
        return feed.readable();
      }
    }
    return 0;
  }
}
