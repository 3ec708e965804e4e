package dev.tidemark.bench.chaos.load;

import dev.tidemark.api.Json;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.bench.chaos.history.Event;
import dev.tidemark.bench.chaos.history.Event.Written;
import dev.tidemark.bench.chaos.history.Recorder;
import dev.tidemark.bench.chaos.history.Rows;
import dev.tidemark.bench.run.Clock;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Writes one share of a collection's rows, a batch at a time, each until it is acknowledged. */
final class Writer {
  /** Writers of one collection. Row r belongs to writer {@code r % SHARES}. */
  static final int SHARES = 2;

  private static final Duration PATIENCE = Duration.ofSeconds(4);

  /** Half as long as a key is promised to last. */
  private static final long REPEAT_WITHIN_US = 300_000_000;

  private static final int REMEMBERED = 200;

  private final Front front;
  private final Shelf shelf;
  private final int share;
  private final RandomGenerator dice;
  private final BooleanSupplier abandoned;
  private final List<Written> saved = new ArrayList<>();

  Writer(Front front, Shelf shelf, int share, RandomGenerator dice, BooleanSupplier abandoned) {
    this.front = front;
    this.shelf = shelf;
    this.share = share;
    this.dice = dice;
    this.abandoned = abandoned;
  }

  /** Adds rows of any share. As many are left out as later batches will keep deleted. */
  void grow(int count) {
    int from = shelf.rows.getAndAdd(count);
    save(
        IntStream.range(from, from + count).filter(_ -> !drawDelete()).boxed().toList(), List.of());
  }

  /** Saves one batch and reads it back. Now and then it sends an earlier one again. */
  void step(Reader reader) {
    int kind = dice.nextInt(200);
    int size = kind < 170 ? dice.nextInt(1, 6) : kind < 199 ? 30 : 300;
    List<Integer> rows =
        dice.ints(size, 0, shelf.rows.get() / SHARES)
            .map(n -> n * SHARES + share)
            .distinct()
            .boxed()
            .toList();
    var puts = new ArrayList<Integer>();
    var deletes = new ArrayList<Integer>();
    rows.forEach(row -> (drawDelete() ? deletes : puts).add(row));
    long change = save(puts, deletes);
    if (change != 0 && dice.nextBoolean()) {
      reader.readBack(shelf, rows.subList(0, Math.min(5, rows.size())), change, dice);
    }
    if (!saved.isEmpty() && dice.nextInt(6) == 0) {
      Written earlier = saved.get(dice.nextInt(saved.size()));
      if (front.recorder().nowUs() - earlier.timeUs() < REPEAT_WITHIN_US) {
        send(earlier, dice.nextInt(4) == 0, PATIENCE);
      }
    }
    Clock.sleep(Duration.ofMillis(dice.nextInt(400)));
  }

  private boolean drawDelete() {
    return dice.nextInt(10) == 0;
  }

  private long save(List<Integer> puts, List<Integer> deletes) {
    Recorder recorder = front.recorder();
    Written batch =
        recorder.record(
            new Written(
                shelf.name, shelf.lastBatch.incrementAndGet(), recorder.nowUs(), puts, deletes));
    while (!abandoned.getAsBoolean()) {
      // Hanging up early loses acknowledgements, and leaves attempts to race each other.
      long change =
          send(
              batch,
              false,
              dice.nextInt(8) == 0 ? Duration.ofMillis(dice.nextInt(2, 30)) : PATIENCE);
      if (change != 0) {
        saved.add(batch);
        if (saved.size() > REMEMBERED) {
          saved.removeFirst();
        }
        return change;
      }
      Clock.sleep(Duration.ofMillis(dice.nextInt(500)));
    }
    return 0;
  }

  private long send(Written batch, boolean altered, Duration patience) {
    var lines = new ArrayList<Object>();
    batch.puts().forEach(row -> lines.add(Rows.of(row, batch.batch())));
    batch.deletes().forEach(row -> lines.add(Map.of("id", Rows.id(row), "_delete", true)));
    if (altered) {
      lines.add(Rows.of(share, batch.batch() + 1));
    }
    var body = new ByteArrayOutputStream();
    for (Object line : lines) {
      body.writeBytes(Json.write(line));
      body.write('\n');
    }
    Front.Reply reply =
        front.send(
            "POST",
            front.anyNode(),
            shelf.path() + "/rows",
            body.toByteArray(),
            patience,
            "Idempotency-Key",
            shelf.name + "-" + batch.batch());
    long change = reply.as(WriteResponse.class).map(WriteResponse::change).orElse(0L);
    front
        .recorder()
        .record(new Event.Save(shelf.name, batch.batch(), altered, reply.exchange(), change));
    return change;
  }
}
