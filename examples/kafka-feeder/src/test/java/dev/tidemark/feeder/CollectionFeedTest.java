package dev.tidemark.feeder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.feeder.SourceWriter.Ask;
import dev.tidemark.feeder.SourceWriter.Call;
import dev.tidemark.feeder.SourceWriter.Conflict;
import dev.tidemark.feeder.SourceWriter.Failed;
import dev.tidemark.feeder.SourceWriter.Found;
import dev.tidemark.feeder.SourceWriter.Outcome;
import dev.tidemark.feeder.SourceWriter.Saved;
import dev.tidemark.feeder.SourceWriter.Write;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CollectionFeedTest {
  private final CollectionFeed feed = new CollectionFeed("shop");
  private final Partition first = partition(0);
  private final Partition second = partition(1);
  private final Map<String, Long> positions = new HashMap<>();
  private final List<Long> savedTimes = new ArrayList<>();
  private long clock;
  private int writes;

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
          rollBack();
          return save(write);
        });
    assertThat(savedTimes).containsExactly(1L);
    assertThat(feed.isIdle()).isFalse();

    rollBack();
    run(this::save);
    assertThat(savedTimes).containsExactly(0L, 1L);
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
    positions.clear();
    savedTimes.clear();
  }

  private void run(Function<Write, Outcome> collection) {
    for (int round = 0; round < 200; round++) {
      feed.retry();
      Call call = feed.nextCall().orElse(null);
      switch (call) {
        case null -> {}
        case Ask _ -> feed.take(new Found(Map.copyOf(positions), 1, writes, false));
        case Write write -> feed.take(collection.apply(write));
      }
    }
  }

  private Outcome save(Write write) {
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
    partition.window.offer(chunk, Long.MAX_VALUE);
    partition.ordered = partition.scanned();
  }

  private static Partition partition(int number) {
    return new Partition(
        new TopicPartition("topic", number), "source-" + number, Path.of("unused"), Bookmark.at(0));
  }
}
