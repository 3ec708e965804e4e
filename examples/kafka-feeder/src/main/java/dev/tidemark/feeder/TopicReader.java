package dev.tidemark.feeder;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * <i>Scans</i> every partition once, ahead of the writes, to learn where each collection has
 * records. Those that were not kept in memory are read again when their turn comes. All that it
 * reads passes the {@link LogCheck}. After a {@link RetriableException}, any call can be repeated.
 */
final class TopicReader {
  private static final Logger LOG = LoggerFactory.getLogger(TopicReader.class);
  private static final long WINDOW_BYTES = Runtime.getRuntime().maxMemory() / 8;
  private static final long SCAN_BYTES = WINDOW_BYTES / 4;

  /**
   * Once the scan has reached {@code ends}, it has seen all that came before {@code scanned}.
   *
   * @param number rises in the order in which Kafka is asked
   */
  private record Cut(long number, List<Long> scanned, Future<Map<TopicPartition, Long>> ends) {}

  private final Properties kafka;
  private final Topic topic;
  private final BookmarkFolder bookmarks;
  private final PollLimit scanLimit = new PollLimit();
  private Consumer<String, byte[]> scanner;
  private final Cursor again;
  private final LogCheck check;
  private final List<Partition> partitions = new ArrayList<>();
  private final List<Partition> former;
  private final List<Track> grown = new ArrayList<>();
  private long cuts;
  private @Nullable Cut cut;
  private @Nullable Cut lastLook;
  private @Nullable Future<Map<TopicPartition, Long>> starts;

  TopicReader(Properties kafka, Topic topic, Path folder) {
    this.kafka = kafka;
    this.topic = topic;
    bookmarks = new BookmarkFolder(folder, topic);
    former = bookmarks.formerPartitions();
    if (!former.isEmpty()) {
      LOG.warn("{} was made again. Any unsaved records of the old topic are lost", topic.name);
    }
    scanner = Cursor.consumer(kafka, Map.of(), scanLimit);
    again = Cursor.ofChunks(kafka);
    check = new LogCheck(kafka, topic);
  }

  List<Partition> partitions() {
    return partitions;
  }

  /** To be called first, and then now and again. */
  void lookAtTopic() {
    topic.requireNoCompaction();
    confirmTopic();
    if (starts != null && starts.state() == Future.State.SUCCESS) {
      starts
          .resultNow()
          .forEach((id, start) -> of(id).tracks.values().forEach(it -> it.forgetBelow(start)));
    }
    starts = topic.starts(ids());
    replaceStalledScanner();
    lastLook = cutNow();
  }

  private void replaceStalledScanner() {
    Cut before = lastLook;
    if (before == null || before.ends().state() != Future.State.SUCCESS) {
      return;
    }
    Map<TopicPartition, Long> ends = before.ends().resultNow();
    for (Partition partition : partitions.subList(0, before.scanned().size())) {
      long at = partition.scanned();
      if (at == before.scanned().get(partition.id.partition())
          && at != ends.getOrDefault(partition.id, at)) {
        LOG.warn(
            "Nothing comes from offset {} of {}, as behind an open transaction or while replicas are missing",
            at,
            partition.id);
        replaceScanner();
        return;
      }
    }
  }

  private void replaceScanner() {
    scanner = Cursor.replace(scanner, () -> Cursor.consumer(kafka, Map.of(), scanLimit));
    scanner.assign(ids());
    partitions.forEach(each -> scanner.seek(each.id, each.scanned()));
  }

  private void confirmTopic() {
    int count = topic.confirmWithAll();
    if (count > partitions.size()) {
      List<Partition> added = bookmarks.open(partitions.size(), count);
      partitions.addAll(added);
      scanner.assign(ids());
      for (Partition partition : added) {
        LOG.info("Reading {} from offset {}", partition.id, partition.scanned());
        scanner.seek(partition.id, partition.scanned());
        grown.addAll(partition.tracks.values());
      }
      // Any key may have moved.
      partitions.forEach(partition -> partition.ordered = 0);
      cut = null;
    }
  }

  /** Gives the tracks that are new, or have new records. */
  List<Track> scan(Duration wait) {
    Map<Partition, Chunk> chunks = poll(wait);
    try {
      chunks.forEach(check::verify);
      if (!chunks.isEmpty()) {
        confirmTopic();
      }
    } catch (RetriableException e) {
      chunks.forEach((partition, chunk) -> scanner.seek(partition.id, chunk.from()));
      throw e;
    }
    chunks.forEach(this::accept);
    advanceCut();
    List<Track> tracks = List.copyOf(grown);
    grown.clear();
    return tracks;
  }

  private Map<Partition, Chunk> poll(Duration wait) {
    ConsumerRecords<String, byte[]> polled;
    try {
      polled = scanLimit.poll(scanner, wait, SCAN_BYTES);
    } catch (OffsetOutOfRangeException e) {
      Partition partition = of(e.partitions().iterator().next());
      replaceScanner();
      throw check.outOfRange(partition, partition.scanned());
    }
    var chunks = new LinkedHashMap<Partition, Chunk>();
    polled
        .nextOffsets()
        .forEach(
            (id, next) -> {
              if (next.offset() > of(id).scanned()) {
                chunks.put(of(id), new Chunk(of(id).scanned(), next.offset(), polled.records(id)));
              }
            });
    return chunks;
  }

  private void accept(Partition partition, Chunk chunk) {
    for (var record : chunk.records()) {
      if (!Chunk.isUsable(record)) {
        LOG.warn(
            "Skipped offset {} of {}: it needs a value, and a key that names a collection and no draft",
            record.offset(),
            partition.id);
      }
    }
    partition.scan(chunk, grown::add);
    partition.window.offer(chunk, windowBytes());
  }

  private long windowBytes() {
    return WINDOW_BYTES / partitions.size();
  }

  /** Whether it has scanned records that are not yet {@linkplain Partition#ordered ordered}. */
  boolean isOrdering() {
    return partitions.stream().anyMatch(it -> it.ordered < it.scanned());
  }

  private void advanceCut() {
    Cut open = cut;
    if (open != null && open.ends().isDone()) {
      cut = null;
      Map<TopicPartition, Long> ends = endsOf(open);
      List<Partition> behind =
          partitions.stream().filter(it -> it.scanned() < ends.getOrDefault(it.id, 0L)).toList();
      for (Partition partition : partitions) {
        // Within a partition the offsets give the order, so it waits only for the others.
        if (behind.stream().allMatch(partition::equals)) {
          partition.ordered = open.scanned().get(partition.id.partition());
        } else {
          cut = open;
        }
      }
    }
    if (cut == null && isOrdering()) {
      cut = cutNow();
    }
  }

  /** A new leader drops records that no replica had, and the scan would wait for them for ever. */
  private Map<TopicPartition, Long> endsOf(Cut open) {
    var ends = new HashMap<>(Topic.await(open.ends()));
    Cut look = lastLook;
    if (look != null
        && look.number() > open.number()
        && look.ends().state() == Future.State.SUCCESS) {
      look.ends().resultNow().forEach((id, end) -> ends.merge(id, end, Math::min));
    }
    return ends;
  }

  private Cut cutNow() {
    List<Long> scanned = partitions.stream().map(Partition::scanned).toList();
    return new Cut(cuts++, scanned, topic.ends(ids()));
  }

  /** Brings records that were scanned into the partition's window. */
  void readAgain(Partition partition, long from) {
    partition.window.replaceBy(read(partition, from), windowBytes());
  }

  /** Gives some records that were scanned. */
  Chunk read(Partition partition, long from) {
    Chunk chunk;
    try {
      chunk = again.read(partition.id, from, windowBytes()).below(partition.scanned());
    } catch (OffsetOutOfRangeException _) {
      throw check.outOfRange(partition, from);
    }
    check.verify(partition, chunk);
    var _ = topic.confirm();
    return chunk;
  }

  /** Throws if a collection's saved positions do not suit what Kafka has. */
  void verifyPositions(CollectionFeed feed, Map<String, Long> positions, Map<String, Long> marks) {
    for (Track track : feed.tracks()) {
      long saved = positions.getOrDefault(track.partition.source, 0L);
      Long mark = marks.get(track.partition.source);
      if (track.hasNeverReached(saved) || (mark != null && saved != track.position())) {
        check.verifyPosition(track, saved, mark);
      }
    }
    for (Partition gone : former) {
      Track track = gone.tracks.get(feed.name);
      long saved = positions.getOrDefault(gone.source, 0L);
      if (track != null && saved < track.position()) {
        throw CannotGoOnException.expired(gone, saved);
      }
    }
  }

  /**
   * While the feeder was away, records may have been saved and then rolled back with their field.
   * Skipping them as bad would lose them for good ({@code KafkaFaultsTest}).
   */
  void doubtBacklog(CollectionFeed feed) {
    feed.tracks().forEach(track -> track.doubtBelow(topic.endOf(track.partition.id)));
  }

  private Partition of(TopicPartition id) {
    return partitions.get(id.partition());
  }

  private List<TopicPartition> ids() {
    return partitions.stream().map(partition -> partition.id).toList();
  }
}
