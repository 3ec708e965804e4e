package dev.tidemark.cli.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Edit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BatchesTest {
  private static final RowParser PARSER =
      new RowParser(CreateRequest.of(1, 1, List.of(Field.of("line", FieldType.LONG))).toSpec("c"));

  @Test
  void theLastLineWinsInWhateverOrderBatchesLand() {
    var random = new SplittableRandom(1);
    var saved = new ConcurrentHashMap<String, Row>();
    var changes = new AtomicLong();
    Batches.Sink sink =
        body ->
            CompletableFuture.supplyAsync(
                () -> {
                  PARSER.parseLines(body).forEach(row -> saved.put(row.id(), row));
                  return changes.incrementAndGet();
                },
                CompletableFuture.delayedExecutor(random.nextInt(4), TimeUnit.MILLISECONDS));
    var batches = new Batches(sink, 3, 8);
    var expected = new HashMap<String, Row>();
    for (long line = 1; line <= 600; line++) {
      String id = "\"" + random.nextInt(150);
      Row row = line % 7 == 0 ? Row.deleteOf(id) : PARSER.row(id, Map.of("line", line));
      expected.put(id, row);
      batches.add(Line.of(line, row, Set.of()));
    }
    batches.flush();

    assertThat(saved).isEqualTo(expected);
    assertThat(batches.halt().describe())
        .isEqualTo("Saved 600 rows (lines 1 to 600), up to change 200.");
  }

  @Test
  void upsertsGoInSmallerBatchesUnlessOneCanHoldThemAll() {
    assertThat(kilobytesOfBatches(5_120, false)).containsExactly(4_096, 1_024);
    assertThat(kilobytesOfBatches(5_120, true)).hasSize(10).containsOnly(512);
    assertThat(kilobytesOfBatches(4_000, true)).containsExactly(4_000);
  }

  private static List<Integer> kilobytesOfBatches(int rows, boolean upserts) {
    var lengths = new ArrayList<Integer>();
    Batches.Sink sink =
        body -> {
          lengths.add(body.length >> 10);
          return CompletableFuture.completedFuture(1L);
        };
    var batches = new Batches(sink, 10_000, 4);
    var json = new byte[1_023];
    batches.expect(rows, (long) rows * json.length);
    for (int row = 0; row < rows; row++) {
      batches.add(
          new Line(row, "p" + row, upserts, upserts, false, Edit.NO_REVISION, Set.of(), json));
    }
    batches.flush();
    return lengths;
  }

  @Test
  void oneRowIsSingular() {
    assertThat(new Saved(1, 7, List.of(new Saved.Lines(2, 2)), List.of()).describe())
        .isEqualTo("Saved 1 row (line 2), as change 7.");
  }

  @Test
  void saysWhichLinesAreSavedAfterAFailure() {
    Iterator<CompletableFuture<Long>> outcomes =
        List.of(
                CompletableFuture.completedFuture(1L),
                failure(ErrorCode.TIMEOUT),
                CompletableFuture.completedFuture(3L),
                failure(ErrorCode.TOO_LARGE))
            .iterator();
    var batches = new Batches(_ -> outcomes.next(), 2, 4);
    for (int line = 1; line <= 8; line++) {
      batches.add(Line.of(line, PARSER.row("r" + line, Map.of()), Set.of()));
    }

    assertThatThrownBy(batches::flush).hasMessage("a batch failed: TIMEOUT");
    assertThat(batches.halt().describe())
        .isEqualTo(
            "Saved 4 rows (lines 1 to 2, 5 to 6), up to change 3."
                + " Lines 3 to 4 were sent, and may or may not be saved.");
  }

  private static CompletableFuture<Long> failure(ErrorCode code) {
    return CompletableFuture.failedFuture(new TidemarkException(code, code.name()));
  }
}
