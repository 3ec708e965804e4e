package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Row;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row keeps its revision while it lives, and for at least a day after each delete. */
class LastRevisionTest extends EditingTest {
  private static final long DAY = 24 * 60;

  @Test
  void aRevisionOutlivesItsRowForADayAndThenGoes() throws IOException {
    deleteAndCompactIn(10);
    assertThat(shelf.pieces.getFirst().content().deleteCount()).isZero();

    inEpoch(10 + DAY);
    write("{'id':'a','_revision':16}");
    assertThat(all(shelf.slice())).isEmpty();
    compactAll();

    compactWithAWriteIn(11 + 2 * DAY);
    compactWithAWriteIn(12 + 4 * DAY);
    assertThat(shelf.pieces).singleElement().matches(piece -> piece.content().rowCount() == 1);
    write("{'id':'a','_revision':3}");
    assertThat(all(shelf.slice())).containsExactly("a {}", "b {}");
  }

  @Test
  void itStopsCountingAfterTwoDays() throws IOException {
    deleteAndCompactIn(10);
    compactWithAWriteIn(11 + 2 * DAY);
    write("{'id':'a','_revision':3}");
    assertThat(all(shelf.slice())).containsExactly("a {}", "b {}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRowThatIsWrittenAgainKeepsItsRevision(boolean compacted) throws IOException {
    deleteAndCompactIn(10);
    write("{'id':'a','rev':1}");
    if (compacted) {
      compactWithAWriteIn(10 + 3 * DAY);
      compactWithAWriteIn(10 + 6 * DAY);
    }
    inEpoch(10 + 9 * DAY);
    write("{'id':'a','_revision':5,'rev':2}");
    assertThat(all(shelf.slice())).contains("a {'rev':1}");
  }

  @Test
  void aRowThatInheritsAnExpiredRevisionKeepsEachOfItsPatches() throws IOException {
    deleteAndCompactIn(10);
    compactWithAWriteIn(11 + 2 * DAY);
    write("{'id':'a','rev':1}");
    write("{'id':'a','_patch':true,'rev':2}");
    Slice before = shelf.slice();
    write("{'id':'a','_patch':true,'rev':3,'_if':[{'field':'rev','eq':2}]}");
    assertThat(all(shelf.slice(ALL, before))).contains("a {'rev':3}");
  }

  @Test
  void anInheritedRevisionThatStoppedADeleteStaysOnceThatIsCompacted() throws IOException {
    deleteAndCompactIn(10);
    compactWithAWriteIn(11 + 2 * DAY);
    write("{'id':'a','rev':1}");
    List<Piece> earlier = List.copyOf(shelf.pieces);
    write("{'id':'a','_delete':true,'_revision':5}");
    shelf.compact(piece -> !earlier.contains(piece), ALL, true);

    inEpoch(10 + 9 * DAY);
    write("{'id':'a','_delete':true,'_revision':5}");
    assertThat(all(shelf.slice())).contains("a {'rev':1}");
  }

  @Test
  void eachDeleteStartsTheDayAgain() throws IOException {
    deleteAndCompactIn(10);
    inEpoch(DAY);
    write("{'id':'a'}", "{'id':'a','_delete':true}");
    inEpoch(2 * DAY);
    write("{'id':'a','_revision':5}");
    assertThat(all(shelf.slice())).isEmpty();
  }

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  /** What the manual allows one id to be. {@code deletedIn} counts only if it has no value. */
  private record Allowed(long value, long revision, long deletedIn) {
    static final long GONE = -1;

    List<Allowed> after(Row line, long epoch) {
      Allowed kept = apply(line, epoch);
      return value == GONE && epoch - deletedIn > DAY
          ? List.of(kept, new Allowed(GONE, -1, 0).apply(line, epoch))
          : List.of(kept);
    }

    private Allowed apply(Row line, long epoch) {
      long given = line.edit().revision();
      if ((given >= 0 && given <= revision) || (line.edit().patch() && value == GONE)) {
        return this;
      }
      long next = line.delete() ? GONE : (Long) line.values().get("rev");
      return new Allowed(next, Math.max(given, revision), epoch);
    }
  }

  /**
   * Over weeks, each answer is one that the manual allows after the earlier answers. No compaction
   * changes one, although two writes are served while it runs.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void revisionsExpireOnlyAsTheManualAllows(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    List<Allowed> allowed = List.of(new Allowed(Allowed.GONE, -1, 0));
    Slice slice = null;
    long epoch = 1;
    for (int step = 0; step < 60; step++) {
      epoch += random.nextLong(random.nextBoolean() ? DAY / 4 : 3 * DAY);
      inEpoch(epoch);
      write("{'id':'b','_delete':true,'_revision':" + epoch + "}");
      var meanwhile = new ArrayList<Segment>();
      for (int n = random.nextInt(5) - 2; n > 0; n--) {
        Row line = someLine(random, 10 * step + n);
        meanwhile.addAll(shelf.seal(List.of(line)));
        long now = epoch;
        allowed = allowed.stream().flatMap(it -> it.after(line, now).stream()).distinct().toList();
      }
      slice = shelf.slice(ALL, slice);
      List<String> answer = all(slice);
      long value = answer.isEmpty() ? -1 : Long.parseLong(answer.getFirst().replaceAll("\\D", ""));
      assertThat(allowed).as("step %d", step).anyMatch(it -> it.value == value);
      allowed = allowed.stream().filter(it -> it.value == value).toList();

      List<Piece> unseen = meanwhile.stream().map(Piece::whole).toList();
      shelf.pieces.removeAll(unseen);
      shelf.compact(_ -> random.nextInt(8) > 0, ALL, random.nextInt(8) > 0);
      shelf.pieces.addAll(unseen);
      shelf.pieces.sort(Comparator.comparingLong(Piece::id));
      assertThat(all(shelf.slice())).as("step %d, compacted", step).isEqualTo(answer);
    }
  }

  private Row someLine(SplittableRandom random, int value) {
    String kind =
        List.of(
                "'_delete':true",
                "'_delete':true",
                "'rev':" + value,
                "'_patch':true,'rev':" + value)
            .get(random.nextInt(4));
    String revision = random.nextBoolean() ? ",'_revision':" + random.nextInt(20) : "";
    return rows("{'id':'a'," + kind + revision + "}").getFirst();
  }

  private void deleteAndCompactIn(long epoch) throws IOException {
    inEpoch(epoch);
    write("{'id':'a','_revision':17}");
    write("{'id':'a','_delete':true}");
    compactAll();
  }

  private void compactWithAWriteIn(long epoch) throws IOException {
    inEpoch(epoch);
    write("{'id':'b','_revision':" + epoch + "}");
    compactAll();
  }
}
