package dev.tidemark.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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
      assertThat(entries.chargeThrough(through))
          .isEqualTo(entries.read(0, through).stream().mapToLong(TailEntry::charge).sum());
    }
  }

  private static TailEntry drawn(long change, Random random) {
    var lines = new ArrayList<ShardLines>();
    for (int shard = random.nextInt(3); shard < 3; shard++) {
      var bytes = new byte[1 + random.nextInt(random.nextInt(50) == 0 ? 50_000 : 900)];
      random.nextBytes(bytes);
      int rows = 1 + random.nextInt(300);
      int edits = random.nextInt(40) == 0 ? rows : 0;
      lines.add(
          new ShardLines(
              shard,
              bytes,
              rows,
              random.nextInt(rows),
              edits,
              edits / 2,
              random.nextLong(1L << 40),
              random.nextBoolean()));
    }
    return new TailEntry(change, random.nextLong(), random.nextLong(), random.nextInt(99), lines);
  }

  /** A record's equality leaves out most of what its lines have. */
  private static List<List<?>> fieldsOf(List<TailEntry> entries) {
    return entries.stream()
        .flatMap(
            entry ->
                entry.lines().stream()
                    .<List<?>>map(
                        it ->
                            List.of(
                                entry,
                                it.rows(),
                                it.deletes(),
                                it.edits(),
                                it.patches(),
                                it.charge(),
                                it.unlimitedRows())))
        .toList();
  }

  private record Both(WriteLog log, List<TailEntry> list) {
    Both keeping(WriteLog other, long after, long through) {
      return new Both(
          other,
          list.stream().filter(it -> it.change() > after && it.change() <= through).toList());
    }
  }

  @Test
  void anyLogThatIsMadeFromAnyOtherAnswersAsAListDoes() {
    var random = new Random(65);
    var all = new ArrayList<>(List.of(new Both(WriteLog.empty(), List.of())));
    for (int step = 0; step < 400; step++) {
      Both from = all.get(Math.max(0, all.size() - 1 - random.nextInt(3)));
      WriteLog log = from.log();
      long change = random.nextLong(Math.max(0, log.first() - 1), log.last() + 2);
      Both next =
          switch (random.nextInt(8)) {
            case 0 -> from.keeping(log.trim(change), change, Long.MAX_VALUE);
            case 1 -> from.keeping(log.freeze(change), 0, change);
            default -> grown(from, random);
          };
      all.add(next);
      check(next, random);
      check(all.get(random.nextInt(all.size())), random);
    }
  }

  private static Both grown(Both from, Random random) {
    WriteLog log = from.log();
    var list = new ArrayList<>(from.list());
    for (int left = 1 + random.nextInt(60); left > 0; left--) {
      list.add(drawn(log.last() + 1 + random.nextInt(3), random));
      log = log.append(list.getLast());
    }
    assertThat(log.continues(from.log())).isEqualTo(!from.list().isEmpty());
    assertThat(log.trim(log.first()).continues(from.log())).isFalse();
    return new Both(log, list);
  }

  private static void check(Both both, Random random) {
    WriteLog log = both.log();
    List<TailEntry> list = both.list();
    assertThat(fieldsOf(log.readAll())).isEqualTo(fieldsOf(list));
    assertThat(log.first()).isEqualTo(list.isEmpty() ? 0 : list.getFirst().change());
    assertThat(log.rows()).isEqualTo(list.stream().mapToLong(TailEntry::rows).sum());
    assertThat(log.heapBytes()).isEqualTo(list.stream().mapToLong(TailEntry::heapBytes).sum());
    assertThat(log.hasEdits()).isEqualTo(list.stream().anyMatch(TailEntry::hasEdits));
    for (int ask = 0; ask < 5; ask++) {
      long after = random.nextLong(Math.max(0, log.first() - 2), log.last() + 2);
      long through = random.nextLong(after, log.last() + 3);
      List<TailEntry> front = both.keeping(log, 0, through).list();
      List<TailEntry> range = both.keeping(log, after, through).list();
      assertThat(log.countThrough(through)).isEqualTo(front.size());
      assertThat(log.lastThrough(through))
          .isEqualTo(front.isEmpty() ? 0 : front.getLast().change());
      assertThat(log.chargeThrough(through) - log.chargeThrough(after))
          .isEqualTo(range.stream().mapToLong(TailEntry::charge).sum());
      WriteLog copy = WriteLog.empty();
      for (WriteLog.Slice slice : log.readBytes(after, through)) {
        copy = copy.appendBytes(slice.bytes());
        assertThat(copy.last()).isEqualTo(slice.last());
      }
      assertThat(fieldsOf(copy.readAll())).isEqualTo(fieldsOf(range));
    }
  }

  @SuppressWarnings("ByteBufferBackingArray")
  private static Set<byte[]> arraysOf(WriteLog... logs) {
    Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
    for (WriteLog log : logs) {
      log.readBytes(0, Long.MAX_VALUE).forEach(slice -> arrays.add(slice.bytes().array()));
    }
    return arrays;
  }

  @Test
  void twoLogsThatTakeTheSameWritesShareTheirPages() {
    var random = new Random(1);
    List<TailEntry> all = LongStream.range(1, 500).mapToObj(it -> drawn(it, random)).toList();
    WriteLog planned = WriteLog.of(all).trim(7);
    WriteLog committed = WriteLog.of(all).trim(7);

    assertThat(arraysOf(planned, committed)).hasSameSizeAs(arraysOf(planned));
  }

  @Test
  void aLogHoldsLittleMoreThanItIsCharged() {
    var random = new Random(2);
    WriteLog log = WriteLog.empty();
    for (long change = 1; change < 3_000; change++) {
      log = log.append(drawn(change, random));
      log = random.nextInt(200) == 0 ? log.trim(change - 1) : log;
      assertThat(arraysOf(log).stream().mapToLong(array -> array.length).sum())
          .isLessThan(log.heapBytes() * 4 / 3);
    }
  }

  @Test
  void aLongLineCountsOnlyUntilItIsTrimmed() {
    var longLine = List.of(new ShardLines(0, new byte[5_000], 1, 0, 0, 0));
    WriteLog log = WriteLog.of(List.of(new TailEntry(1, 0, 0, 0, longLine)));
    log = log.appendAll(everyThird(2_000));

    assertThat(log.bytesOfLongest(2)).isEqualTo(10_000);
    assertThat(log.trim(1).bytesOfLongest(2)).isBetween(20L, 40L);
  }

  @Test
  void anotherThreadReadsWhatItWasGivenWhileTheLogGrows() {
    var latest = new AtomicReference<>(WriteLog.empty().append(entry(1)));
    var reader =
        CompletableFuture.runAsync(
            () -> {
              for (WriteLog seen = latest.get(); !seen.isEmpty(); seen = latest.get()) {
                for (TailEntry read : seen.readAfter(seen.last() - 20)) {
                  assertThat(read).isEqualTo(entry(read.change()));
                }
              }
            });
    for (long change = 2; change < 100_000; change++) {
      WriteLog longer = latest.get().append(entry(change));
      latest.set(change % 1_000 == 0 ? longer.trim(change - 1) : longer);
    }
    latest.set(WriteLog.empty());
    reader.join();
  }

  @Test
  void aCutGivesItsEntriesBack() {
    List<TailEntry> all = everyThird(5);
    assertThat(TailCut.entries(ByteBuffer.wrap(TailCut.of(1, 2, all).content().rows().logged())))
        .usingRecursiveComparison()
        .isEqualTo(all);
  }
}
