package dev.tidemark.core.planner.feed;

import dev.tidemark.core.protocol.TailNews;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One session with a node: the feeds that have begun in it, its next frame, and the earlier ones
 * that it has yet to report.
 */
final class Link {
  private static final long BYTES_PER_FRAME = 2 << 20;

  private record Step(Feed feed, long id, long through) {}

  private record Frame(long position, List<Step> steps) {}

  /** By collection. */
  final Map<String, Feed> feeds = new HashMap<>();

  private final Runnable hasFrame;
  private final List<TailNews> frame = new ArrayList<>();
  private final Deque<Frame> unreported = new ArrayDeque<>();
  private List<Step> steps = new ArrayList<>();
  private long bytes;

  Link(Runnable hasFrame) {
    this.hasFrame = hasFrame;
  }

  void tell(TailNews news, long lineBytes) {
    if (frame.isEmpty()) {
      hasFrame.run();
    }
    frame.add(news);
    bytes += lineBytes;
  }

  /** The next frame takes a feed so far. */
  void expect(Feed feed, long id, long through) {
    steps.add(new Step(feed, id, through));
  }

  void reported(long position) {
    while (!unreported.isEmpty() && unreported.getFirst().position() <= position) {
      for (Step step : unreported.removeFirst().steps()) {
        step.feed().passed(step.id(), step.through());
      }
    }
  }

  boolean isFull() {
    return bytes >= BYTES_PER_FRAME;
  }

  void withdraw(String collection) {
    frame.removeIf(news -> news.collection().equals(collection));
    steps.removeIf(step -> step.feed().equals(feeds.get(collection)));
  }

  List<TailNews> takeFrame(long position) {
    if (!steps.isEmpty()) {
      unreported.add(new Frame(position, steps));
      steps = new ArrayList<>();
    }
    List<TailNews> all = List.copyOf(frame);
    frame.clear();
    bytes = 0;
    return all;
  }
}
