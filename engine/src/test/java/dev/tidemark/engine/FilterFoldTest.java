package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidemark.model.Piece;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Deletes by filter mean the same once the changes since a fork are folded, and take no more room.
 */
class FilterFoldTest extends ChangesSinceForkTest {
  static IntStream seeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void foldedChangesHaveTheOutcomesThatTheyHadInTheCollection(int seed) throws IOException {
    write(lines(12, "'rev':0"));
    beginDraft(true);
    writeAndFold(new SplittableRandom(seed), true);
    carry();
    assertThat(inDraft()).isEqualTo(all(shelf.slice()));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itIsReplayedOnOtherRowsAsIfItWereNotFolded(int seed) throws IOException {
    assertThat(replayed(seed, true)).isEqualTo(new FilterFoldTest().on(this).replayed(seed, false));
  }

  @Test
  void aLongFilterIsNotCopiedForEachRow() throws IOException {
    write(lines(300, "'rev':0"));
    beginDraft(false);
    String[] ids = IntStream.range(0, 300).mapToObj(String::valueOf).toArray(String[]::new);
    for (int n = 0; n < 3; n++) {
      deleteWhere("brand", "'" + "x".repeat(4_000) + n + "'", ids);
    }
    long before = lengthOf(sinceFork);
    foldSinceFork();
    assertThat(lengthOf(sinceFork)).isLessThan(2 * before);
  }

  /** Bytes allocated stand for the work, since they do not depend on the machine. */
  @Test
  void aReplayDoesNotGoThroughAListForEachRow() throws IOException {
    beginDraft(false);
    writeToDraft(lines(5_000, "'rev':1"));
    writeToDraft("{'id':'listed','rev':500}");
    String list = IntStream.range(2, 1_000).boxed().toList().toString();
    deleteWhere("{'field':'rev','in':" + list + "}", List.of("-"));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    replay();
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(60 << 20);
    assertThat(draft.getLast().content().deleteCount()).isEqualTo(1);
  }

  private FilterFoldTest on(FilterFoldTest other) {
    shelf = other.shelf;
    shelf.pieces.clear();
    return this;
  }

  /** The draft's rows, once stale writes have shown which revisions it has. */
  private List<String> replayed(int seed, boolean folds) throws IOException {
    write(lines(12, "'rev':0"));
    beginDraft(false);
    writeToDraft(lines(16, "'rev':1"));
    writeAndFold(new SplittableRandom(seed), folds);
    replay();
    writeToDraft(lines(16, "'_revision':10,'_if':[{'field':'rev','eq':3}]"));
    writeToDraft(lines(6, "'_revision':10"));
    return inDraft();
  }

  /** A delete's search is often out of date, so that some of its lines are ignored. */
  private void writeAndFold(SplittableRandom random, boolean folds) throws IOException {
    for (int step = 0; step < 30; step++) {
      int value = random.nextInt(6);
      if (random.nextInt(3) == 0) {
        deleteWhere(
            "rev",
            value,
            random.ints(5, 0, 12).distinct().mapToObj(String::valueOf).toArray(String[]::new));
      } else {
        String kind = List.of("", ",'_patch':true", ",'_revision':" + step).get(random.nextInt(3));
        follow("{'id':'" + random.nextInt(12) + "','rev':" + value + kind + "}");
      }
      if (random.nextInt(8) == 0 && folds) {
        foldSinceFork();
      }
    }
  }

  private static long lengthOf(List<Piece> pieces) {
    return pieces.stream().mapToLong(piece -> piece.content().rows().length()).sum();
  }
}
