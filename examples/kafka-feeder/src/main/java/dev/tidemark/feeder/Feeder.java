package dev.tidemark.feeder;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.feeder.SourceWriter.Call;
import dev.tidemark.feeder.SourceWriter.Failed;
import dev.tidemark.feeder.SourceWriter.Found;
import dev.tidemark.feeder.SourceWriter.Outcome;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds collections from a Kafka topic. A record's key names its collection, and its value is one
 * or more lines of a write. It is safe to kill at any moment, and that is how it is stopped.
 *
 * <p>One thread owns all state. In each round it scans new records, takes the outcomes of calls,
 * writes the bookmarks, brings the records that are due into memory, and starts the next calls.
 */
public final class Feeder {
  private static final Logger LOG = LoggerFactory.getLogger(Feeder.class);
  private static final int CALLS_AT_ONCE = 256;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(10);
  private static final Duration RETRY_EVERY = Duration.ofSeconds(2);
  private static final Duration BUSY_WAIT = Duration.ofMillis(5);
  private static final Duration KAFKA_BACKOFF = Duration.ofMillis(250);
  private static final Duration IDLE_WAIT = Duration.ofSeconds(1);

  private final TopicReader reader;
  private final SourceWriter writer;
  private final Map<String, CollectionFeed> feeds = new HashMap<>();

  /** Those that are not idle, with the one that has waited longest for a call first. */
  private final SequencedSet<CollectionFeed> active = new LinkedHashSet<>();

  private final Map<CollectionFeed, CompletableFuture<Outcome>> calls = new HashMap<>();
  private long looked = System.nanoTime();
  private long retried = System.nanoTime();

  private Feeder(TopicReader reader, SourceWriter writer) {
    this.reader = reader;
    this.writer = writer;
  }

  public static void main(String[] args) throws IOException {
    if (args.length < 4) {
      System.err.println("Arguments: TOPIC KAFKA_PROPERTIES BOOKMARK_FOLDER URL...");
      System.exit(2);
    }
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          LOG.error("The feeder has stopped", failure);
          System.exit(1);
        });
    var kafka = new Properties();
    try (Reader file = Files.newBufferedReader(Path.of(args[1]))) {
      kafka.load(file);
    }
    List<String> urls = List.of(args).subList(3, args.length);
    var tidemark =
        TidemarkClient.builder(urls).token(System.getenv("TIDEMARK_TOKEN")).timeout(CALL_TIMEOUT);
    String authority = System.getenv().getOrDefault("TIDEMARK_CA", "");
    if (!authority.isEmpty()) {
      tidemark.trust(Path.of(authority));
    }
    Path bookmarks = Files.createDirectories(Path.of(args[2]));
    var reader = new TopicReader(kafka, awaitKafka(Topic.named(args[0], kafka)), bookmarks);
    new Feeder(reader, new SourceWriter(tidemark.build())).run();
  }

  private void run() {
    while (reader.partitions().isEmpty()) {
      askKafka(reader::lookAtTopic);
    }
    while (true) {
      askKafka(this::scan);
      takeOutcomes();
      // The mark of a record is on disk before the record is saved. Otherwise, a crash could hide
      // that Kafka has lost a saved record and given its offset to another.
      reader.partitions().parallelStream()
          .filter(Partition::hasChanged)
          .forEach(Partition::writeBookmark);
      moveWindows();
      startCalls();
    }
  }

  private void scan() {
    if (System.nanoTime() - looked >= LOOK_EVERY.toNanos()) {
      looked = System.nanoTime();
      reader.lookAtTopic();
    }
    for (Track track :
        reader.scan(active.isEmpty() && !reader.isOrdering() ? IDLE_WAIT : BUSY_WAIT)) {
      CollectionFeed feed =
          feeds.computeIfAbsent(
              track.collection, name -> new CollectionFeed(name, new Merge(reader::read)));
      feed.follow(track);
      active.add(feed);
    }
  }

  private void takeOutcomes() {
    Map.copyOf(calls)
        .forEach(
            (feed, call) -> {
              if (call.isDone()) {
                calls.remove(feed, call);
                feed.take(verified(feed, call.join()));
              }
            });
    active.removeIf(CollectionFeed::isIdle);
    if (System.nanoTime() - retried >= RETRY_EVERY.toNanos()) {
      retried = System.nanoTime();
      active.forEach(CollectionFeed::retry);
    }
  }

  private Outcome verified(CollectionFeed feed, Outcome outcome) {
    try {
      if (outcome instanceof Found found) {
        reader.verifyPositions(feed, found.positions(), found.history().marks());
        if (found.wasReplaced()) {
          reader.doubtBacklog(feed);
        }
      }
      return outcome;
    } catch (RetriableException e) {
      return new Failed(feed.ask(), "Kafka cannot confirm its position: " + e.getMessage());
    }
  }

  /** Each window goes to the lowest offset that is needed, so that one read serves all. */
  private void moveWindows() {
    Map<Partition, Long> needed = lowest(CollectionFeed::needed);
    Map<Partition, Long> pending = lowest(CollectionFeed::pending);
    for (Partition partition : reader.partitions()) {
      partition.window.dropBelow(pending.getOrDefault(partition, Long.MAX_VALUE));
      long offset = needed.getOrDefault(partition, Long.MAX_VALUE);
      if (offset < partition.scanned() && !partition.window.covers(offset)) {
        askKafka(() -> reader.readAgain(partition, offset));
      }
    }
  }

  private Map<Partition, Long> lowest(Function<CollectionFeed, List<Track>> tracks) {
    return active.stream()
        .flatMap(feed -> tracks.apply(feed).stream())
        .collect(Collectors.toMap(track -> track.partition, Track::next, Math::min));
  }

  private void startCalls() {
    for (CollectionFeed feed : List.copyOf(active)) {
      if (calls.size() == CALLS_AT_ONCE) {
        return;
      }
      askKafka(() -> feed.nextCall().ifPresent(call -> start(feed, call)));
    }
  }

  private void start(CollectionFeed feed, Call call) {
    calls.put(
        feed, CompletableFuture.supplyAsync(() -> writer.make(call), Thread::startVirtualThread));
    active.addLast(feed);
  }

  private static void askKafka(Runnable step) {
    try {
      step.run();
    } catch (RetriableException e) {
      backOff(e);
    }
  }

  private static <T> T awaitKafka(Supplier<T> question) {
    while (true) {
      try {
        return question.get();
      } catch (RetriableException e) {
        backOff(e);
      }
    }
  }

  private static void backOff(RetriableException cause) {
    LOG.warn("Will ask Kafka again: {}", cause.toString());
    LockSupport.parkNanos(KAFKA_BACKOFF.toNanos());
  }
}
