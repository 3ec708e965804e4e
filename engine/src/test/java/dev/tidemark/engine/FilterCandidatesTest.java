package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Edit;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Row;
import dev.tidemark.model.Piece;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A delete by filter runs again on a draft at the cost of its matches, and misses none. */
class FilterCandidatesTest extends ChangesSinceForkTest {
  private long rowsRead;

  static IntStream seeds() {
    return IntStream.range(0, 30);
  }

  @Test
  void aReplayReadsOnlyTheRowsThatMayPass() throws IOException {
    beginDraft(false);
    writeToDraft(lines(5_000, "'rev':1,'_revision':7"));
    writeToDraft(
        "{'id':'passes','rev':2}",
        "{'id':'1','_patch':true,'rev':3}",
        "{'id':'2','_patch':true,'rev':4}");
    deleteWhere("rev", 2, "-");
    deleteWhere("rev", 3, "-");

    List<BuiltSegment> built = replayedBy(watched(true));

    assertThat(shelf.upload(built)).singleElement().matches(it -> it.deleteCount() == 2);
    assertThat(rowsRead).isLessThan(100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itGivesWhatATestOfEveryRowGives(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    var samples = new Samples(random, shelf.spec(), 300);
    shelf.seal(samples.batch(100));
    beginDraft(random.nextBoolean());
    for (int step = 0; step < 6; step++) {
      switch (random.nextInt(4)) {
        case 0 -> sealInDraft(samples.edits(60));
        case 1 -> sealInDraft(samples.columnPatches(60, true));
        default -> sealInDraft(samples.batch(150));
      }
      if (random.nextInt(4) == 0) {
        compactDraft();
      }
    }
    for (int deletes = random.nextInt(1, 4); deletes > 0; ) {
      List<Filter> filter = samples.browse().filter();
      if (!filter.isEmpty()) {
        Row line = Row.deleteOf("-").with(new Edit(false, List.of(), Edit.NO_REVISION, filter));
        sinceFork.add(Piece.whole(shelf.seal(List.of(line)).getFirst()));
        filters.add(sinceFork.getLast().segment().change());
        deletes--;
      }
    }

    assertThat(SegmentFile.of("f", replayedBy(watched(true))).bytes())
        .isEqualTo(SegmentFile.of("f", replayedBy(watched(false))).bytes());
  }

  /** An engine that counts the rows whose values are read, and may be unable to rule any out. */
  private Engine watched(boolean rulesOut) {
    return proxy(
        Engine.class,
        (_, method, arguments) -> {
          Object result = method.invoke(shelf.engine, arguments);
          return result instanceof RowTable table ? watched(table, rulesOut) : result;
        });
  }

  private RowTable watched(RowTable table, boolean rulesOut) {
    return proxy(
        RowTable.class,
        (self, method, arguments) -> {
          rowsRead += method.getName().equals("fields") ? 1 : 0;
          return method.getName().equals("mayPass") && !rulesOut
              ? InvocationHandler.invokeDefault(self, method, arguments)
              : method.invoke(table, arguments);
        });
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
