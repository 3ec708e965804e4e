package dev.tidemark.feeder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.feeder.SourceWriter.Ask;
import dev.tidemark.feeder.SourceWriter.Call;
import dev.tidemark.feeder.SourceWriter.Conflict;
import dev.tidemark.feeder.SourceWriter.Failed;
import dev.tidemark.feeder.SourceWriter.Found;
import dev.tidemark.feeder.SourceWriter.Outcome;
import dev.tidemark.feeder.SourceWriter.Rejected;
import dev.tidemark.feeder.SourceWriter.Saved;
import dev.tidemark.feeder.SourceWriter.Write;
import dev.tidemark.model.SourceHistory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CollectionFeedTest {
  private final Map<Partition, List<Chunk>> log = new HashMap<>();
  private final CollectionFeed feed = new CollectionFeed("shop", new Merge(this::readAgain));
  private final Partition first = partition(0);
  private final Partition second = partition(1);
  private final Map<String, Long> positions = new HashMap<>();
  private final List<Long> savedTimes = new ArrayList<>();
  private long windowBytes = Long.MAX_VALUE;
  private long history = 1;
  private Map<String, Long> furthest = Map.of();
  private long clock;
  private int writes;
  private int reads;

  @Test
  void aBacklogThatLacksRoomGoesInSmallerWrites() {
    for (int row = 0; row < 1000; row++) {
      arrive(first, "p" + row);
    }
    run(write -> write.entries().size() > 100 ? new Failed(write, "no room") : save(write));

    assertThat(savedTimes).isEqualTo(LongStream.range(0, 1000).boxed().toList());
  }

  @Test
  void rowsThatAreSpreadOverPartitionsStillGoInLargeWrites() {
    for (int row = 0; row < 500; row++) {
      arrive(first, "a" + row % 7);
      arrive(second, "b" + row % 7);
    }
    run(this::save);

    assertThat(savedTimes).hasSize(1000).doesNotHaveDuplicates();
    assertThat(writes).isEqualTo(2);
  }

  @Test
  void aRollbackThatOvertakesAWriteOfAnotherPartitionPutsNoOldRecordOverIt() {
    arrive(first, "a");
    run(this::save);
    arrive(second, "a");
    run(
        write -> {
          if (history > 1) {
            return save(write);
          }
          rollBack();
          var _ = save(write);
          return new Failed(write, "its answer was lost");
        });

    assertThat(savedTimes).containsExactly(0L, 1L);
  }

  @Test
  void belowTheLevelThatCanRefuseSuchAWriteASpreadKeyIsHeld() {
    history = 0;
    arrive(first, "a");
    run(this::save);
    arrive(second, "a");
    run(this::save);
    assertThat(savedTimes).containsExactly(0L);

    history = 1;
    run(this::save);
    assertThat(savedTimes).containsExactly(0L, 1L);
  }

  @Test
  void aFeederThatLagsHoldsARecordThatAnotherSavedBeforeARollback() {
    arrive(first, "a");
    run(this::save);
    arrive(first, "b");
    history++;
    furthest = Map.of(first.source, 2L);
    run(write -> new Rejected(write, "no such field"));
    run(this::save);

    assertThat(savedTimes).containsExactly(0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 500, Long.MAX_VALUE})
  void eachRowKeepsItsOrderWhateverTheClocksOfOtherRows(long room) {
    windowBytes = room;
    var random = new Random(room);
    for (int sent = 0; sent < 150; sent++) {
      int row = random.nextInt(6);
      clock = 1000L * row + sent;
      arrive(random.nextBoolean() ? first : second, "p" + row);
    }
    run(this::save);

    assertThat(savedTimes).hasSize(150);
    assertThat(savedTimes.stream().collect(Collectors.groupingBy(time -> time / 1000)))
        .allSatisfy((_, times) -> assertThat(times).isSorted());
  }

  @ParameterizedTest
  @CsvSource({"4, -1000", "75, -1000", "149, -1000", "4, 1000"})
  void oneRecordOutOfOrderDoesNotHaveTheBacklogReadForEachWrite(int odd, long by) {
    windowBytes = 1;
    for (int sent = 0; sent < 150; sent++) {
      clock = 1000 + sent + (sent == odd ? by : 0);
      arrive(sent % 2 == 0 ? first : second, sent == odd ? "odd" : "p" + sent % 5);
    }
    run(this::save);

    assertThat(savedTimes).hasSize(150);
    savedTimes.remove(Long.valueOf(1000 + odd + by));
    assertThat(savedTimes.stream().collect(Collectors.groupingBy(time -> time % 5)))
        .allSatisfy((_, times) -> assertThat(times).isSorted());
    assertThat(reads).isLessThanOrEqualTo(3 * writes);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 500, Long.MAX_VALUE})
  void aReplayKeepsTheOrderOfRecordsThatWereLateAndSaved(long room) {
    windowBytes = room;
    var random = new Random(room);
    for (int sent = 0; sent < 150; sent++) {
      int row = random.nextInt(6);
      clock = 1000L * row + sent;
      arrive(random.nextBoolean() ? first : second, "p" + row);
      run(this::save);
    }
    rollBack();
    feed.take(new Conflict("it has another history"));
    run(this::save);

    assertThat(savedTimes).hasSize(150);
    assertThat(savedTimes.stream().collect(Collectors.groupingBy(time -> time / 1000)))
        .allSatisfy((_, times) -> assertThat(times).isSorted());
  }

  @Test
  void recordsThatWaitForEachOtherAreHeldUntilOneIsSavedByHand() {
    clock = 10;
    arrive(first, "a");
    arrive(second, "b");
    clock = 1;
    arrive(first, "b");
    arrive(second, "a");
    run(this::save);
    assertThat(savedTimes).isEmpty();

    positions.put(first.source, 1L);
    run(this::save);
    assertThat(savedTimes).containsExactly(1L, 11L, 2L);
  }

  @Test
  void aWindowKeepsNoMoreThanItsShare() {
    windowBytes = 1;
    arrive(first, "a");

    assertThat(first.window.covers(0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterRollbackThatMovesOnlyOnePartitionIsReplayed(boolean goesOnInThatOne) {
    arrive(second, "a");
    arrive(first, "b");
    arrive(second, "c");
    run(this::save);
    assertThat(savedTimes).containsExactly(0L, 2L, 1L);

    // To a checkpoint of a time when the same records had come one by one.
    history++;
    positions.put(second.source, 1L);
    savedTimes.clear();
    arrive(goesOnInThatOne ? second : first, "c");
    run(write -> followsOn(write) ? save(write) : new Conflict("it is elsewhere"));

    assertThat(savedTimes).containsExactly(2L, 3L);
  }

  @Test
  void noRecordIsWrittenBeforeTheOtherPartitionsAreScannedAsFar() {
    arrive(first, "a");
    run(this::save);
    arrive(first, "a");
    first.ordered = 1;
    run(this::save);

    assertThat(savedTimes).containsExactly(0L);
  }

  private boolean followsOn(Write write) {
    return write.after() == positions.getOrDefault(write.track().partition.source, 0L);
  }

  private void rollBack() {
    history++;
    positions.clear();
    savedTimes.clear();
  }

  private void run(Function<Write, Outcome> collection) {
    for (int round = 0; round < 200; round++) {
      feed.retry();
      for (Track track : feed.needed()) {
        if (track.isBehind() && !track.partition.window.covers(track.next())) {
          track.partition.window.replaceBy(
              logOf(track.partition).get((int) track.next()), windowBytes);
        }
      }
      Call call = feed.nextCall().orElse(null);
      switch (call) {
        case null -> {}
        case Ask _ ->
            feed.take(
                new Found(
                    Map.copyOf(positions),
                    new SourceHistory(history, Map.of(), furthest),
                    1,
                    writes,
                    false));
        case Write write -> feed.take(collection.apply(write));
      }
    }
  }

  private Chunk readAgain(Partition partition, long offset) {
    reads++;
    return logOf(partition).get((int) offset);
  }

  private List<Chunk> logOf(Partition partition) {
    return log.computeIfAbsent(partition, _ -> new ArrayList<>());
  }

  private Outcome save(Write write) {
    if (write.history() != history) {
      return new Conflict("it has another history");
    }
    String source = write.track().partition.source;
    assertThat(write.after()).isEqualTo(positions.getOrDefault(source, 0L));
    positions.put(source, write.entries().getLast().offset() + 1);
    write.entries().forEach(entry -> savedTimes.add(entry.timestamp()));
    writes++;
    return new Saved(write, writes);
  }

  private void arrive(Partition partition, String id) {
    byte[] line = ("{\"id\": \"" + id + "\"}\n").repeat(2).getBytes(UTF_8);
    long offset = partition.scanned();
    var record =
        new ConsumerRecord<>(
            "topic",
            partition.id.partition(),
            offset,
            clock++,
            TimestampType.CREATE_TIME,
            4,
            line.length,
            "shop",
            line,
            new RecordHeaders(),
            Optional.empty());
    var chunk = new Chunk(offset, offset + 1, List.of(record));
    partition.scan(chunk, feed::follow);
    partition.window.offer(chunk, windowBytes);
    logOf(partition).add(chunk);
    partition.ordered = partition.scanned();
  }

  private static Partition partition(int number) {
    return new Partition(
        new TopicPartition("topic", number), "source-" + number, Path.of("unused"), Bookmark.at(0));
  }
}
