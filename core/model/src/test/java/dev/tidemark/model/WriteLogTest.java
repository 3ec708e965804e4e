package dev.tidemark.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteLogTest {
  private static TailEntry entry(long change) {
    byte[] line = ("{\"id\": \"" + change + "\"}\n").getBytes(StandardCharsets.UTF_8);
    return new TailEntry(
        change,
        1,
        2,
        3,
        List.of(
            new ShardLines(0, line, 1, 0, 0, 0),
            new ShardLines(1 + (int) (change % 3), line, 4, 3, 2, 1)));
  }

  private static List<TailEntry> everyThird(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(at -> entry(3L * at)).toList();
  }

  @Test
  void twoListsThatGrowFromOneDoNotSeeEachOther() {
    WriteLog shared = WriteLog.of(everyThird(3));
    WriteLog first = shared.append(entry(10));
    WriteLog second = shared.append(entry(11));

    assertThat(shared.readAll()).extracting(TailEntry::change).containsExactly(3L, 6L, 9L);
    assertThat(first.readAll()).extracting(TailEntry::change).containsExactly(3L, 6L, 9L, 10L);
    assertThat(second.readAll()).extracting(TailEntry::change).containsExactly(3L, 6L, 9L, 11L);
    assertThatIllegalArgumentException().isThrownBy(() -> first.append(entry(10)));
  }

  @Test
  void everyRangeHasWhatAFilterFinds() {
    List<TailEntry> all = everyThird(20);
    WriteLog entries = WriteLog.of(all);
    for (int pair = 0; pair < 64 * 64; pair++) {
      long after = pair / 64;
      long through = pair % 64;
      assertThat(entries.read(after, through))
          .isEqualTo(
              all.stream().filter(it -> it.change() > after && it.change() <= through).toList());
      assertThat(entries.trim(after).freeze(through).readAll())
          .isEqualTo(entries.read(after, through));
      assertThat(entries.totalsBetween(after, through).charge())
          .isEqualTo(entries.read(after, through).stream().mapToLong(TailEntry::charge).sum());
    }
  }

  @Test
  void aCutGivesItsEntriesBack() {
    List<TailEntry> all = everyThird(5);
    assertThat(TailCut.entries(ByteBuffer.wrap(TailCut.of(1, 2, all).content().rows().logged())))
        .usingRecursiveComparison()
        .isEqualTo(all);
  }
}
