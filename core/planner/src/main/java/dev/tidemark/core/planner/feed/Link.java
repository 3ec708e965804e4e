package dev.tidemark.core.planner.feed;

import dev.tidemark.core.protocol.TailNews;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One session with a node: the feeds that have begun in it, and its next frame. */
final class Link {
  private static final long BYTES_PER_FRAME = 2 << 20;

  /** By collection. */
  final Map<String, Feed> feeds = new HashMap<>();

  private final Runnable hasFrame;
  private final List<TailNews> frame = new ArrayList<>();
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

  boolean isFull() {
    return bytes >= BYTES_PER_FRAME;
  }

  void withdraw(String collection) {
    frame.removeIf(news -> news.collection().equals(collection));
  }

  List<TailNews> takeFrame() {
    List<TailNews> all = List.copyOf(frame);
    frame.clear();
    bytes = 0;
    return all;
  }
}
