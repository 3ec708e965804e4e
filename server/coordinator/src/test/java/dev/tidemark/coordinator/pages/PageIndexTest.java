package dev.tidemark.coordinator.pages;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.WriteLog;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one snapshot after another writes and keeps. */
class PageIndexTest {
  private static final int MIB = 1 << 20;

  private final Map<String, WriteLog> logs = new TreeMap<>();
  private final Map<String, byte[]> files = new HashMap<>();
  private Random random = new Random(65);
  private PageIndex index = PageIndex.EMPTY;
  private int named;
  private long written;

  private final PageFolder folder =
      new PageFolder() {
        @Override
        public PageFile put(byte[] bytes) {
          files.put("file" + ++named, bytes);
          written += bytes.length;
          return PageFile.of("file" + named, bytes);
        }

        @Override
        public boolean holds(PageFile file, boolean thorough) {
          byte[] bytes = files.get(file.name());
          return bytes != null && (!thorough || file.matches(bytes));
        }
      };

  private WriteLog log(String key) {
    return logs.getOrDefault(key, WriteLog.empty());
  }

  private void append(String key, int count, int lineBytes) {
    for (int at = 0; at < count; at++) {
      var line = new byte[lineBytes];
      random.nextBytes(line);
      var lines = List.of(new ShardLines(0, line, 1, 0, 0, 0));
      logs.put(key, log(key).append(new TailEntry(log(key).last() + 1, 0, 0, 0, lines)));
    }
  }

  /** Returns how much it wrote. The files that it does not name go. */
  private long snapshot() throws IOException {
    written = 0;
    logs.values().removeIf(WriteLog::isEmpty);
    index = Format.decode(Format.encode(index.update(logs, folder, false)), PageIndex.class);
    files.keySet().retainAll(index.files().stream().map(PageFile::name).toList());
    return written;
  }

  private void assertReadsBack() throws IOException {
    Map<String, WriteLog> read = index.read(file -> Objects.requireNonNull(files.get(file.name())));
    assertThat(read.equals(logs)).as("it reads back the logs").isTrue();
  }

  private long usedBytes() {
    return logs.values().stream()
        .flatMap(log -> log.readBytes(0, Long.MAX_VALUE).stream())
        .mapToLong(slice -> slice.bytes().remaining())
        .sum();
  }

  @Test
  void aSnapshotWritesOnlyWhatIsNew() throws IOException {
    for (int round = 0; round < 5; round++) {
      long before = usedBytes();
      for (int key = 0; key < 20; key++) {
        append("log" + key, 300, 1_000);
      }
      assertThat(snapshot()).isEqualTo(usedBytes() - before);
    }
    assertThat(snapshot()).isZero();
    assertReadsBack();
  }

  @Test
  void aMemberBuildsOnAnothersFilesThoughItsPagesEndElsewhere() throws IOException {
    append("log", 4_000, 1_000);
    logs.put("log", log("log").trim(7));
    snapshot();
    logs.put("log", WriteLog.empty().appendAll(log("log").readAll()));

    assertThat(snapshot()).isZero();
  }

  @Test
  void logsThatKeepOneOldLinePinNoFiles() throws IOException {
    for (int round = 0; round < 40; round++) {
      append("idle" + round, 1, 100);
      append("busy", 1_000, 1_000);
      logs.put("busy", log("busy").trim(log("busy").last() - 2_500));
      snapshot();
      assertThat(index.bytes()).isLessThanOrEqualTo(2 * usedBytes());
      assertThat(index.files()).hasSizeLessThan(5);
    }
    assertReadsBack();
  }

  @Test
  void aHundredThousandTricklesKeepTheIndexSmall() throws IOException {
    for (int round = 0; round < 4; round++) {
      for (int key = 0; key < 100_000; key++) {
        append("log" + key, 1, 20);
      }
      snapshot();
    }
    assertThat(index.logs().values().stream().mapToInt(List::size).sum()).isEqualTo(100_000);
    assertThat(index.bytes()).isEqualTo(usedBytes());

    append("log7", 1, 20);
    assertThat(snapshot()).isLessThan(MIB);
    assertReadsBack();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void eachSnapshotReadsBackWhateverHasBecomeOfTheLogsAndTheFiles(int seed) throws IOException {
    random = new Random(seed);
    for (int round = 0; round < 30; round++) {
      for (int step = random.nextInt(12); step > 0; step--) {
        String key = "log" + random.nextInt(6);
        long change = random.nextLong(log(key).first(), log(key).last() + 1);
        switch (random.nextInt(12)) {
          case 0, 1 -> logs.put(key, log(key).trim(change));
          case 2 -> logs.remove(key);
          case 3 -> { // Another history has other lines of the same length under the same numbers.
            int lost = log(key).readAfter(change).size();
            logs.put(key, log(key).freeze(change));
            append(key, lost, 500);
          }
          case 4 -> append(key, 1, random.nextInt(100_000));
          default -> append(key, random.nextInt(random.nextBoolean() ? 3 : 2_000), 500);
        }
      }
      if (!files.isEmpty() && random.nextInt(4) == 0) {
        String harmed = index.files().get(random.nextInt(files.size())).name();
        files.computeIfPresent(
            harmed, (_, bytes) -> random.nextBoolean() ? null : new byte[bytes.length]);
      }
      snapshot();
      assertReadsBack();
      assertThat(index.bytes()).isLessThanOrEqualTo(2 * usedBytes() + files.size());
    }
  }
}
