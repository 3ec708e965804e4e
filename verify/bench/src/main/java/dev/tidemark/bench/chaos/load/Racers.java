package dev.tidemark.bench.chaos.load;

import static java.util.concurrent.CompletableFuture.runAsync;

import dev.tidemark.bench.chaos.history.Ask;
import dev.tidemark.bench.chaos.history.Event.Written;
import dev.tidemark.bench.run.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends bursts of small batches to one collection, so that they race. */
final class Racers {
  private static final int RACERS = 8;

  /** Some writes go to the first rows, so that a burst often has two of one row. */
  private static final int CONTESTED_ROWS = 8;

  private static final int MAX_REST_MS = 3_000;

  private final Shelf shelf;
  private final SplittableRandom dice;
  private final List<Sender> senders;

  Racers(Front front, Shelf shelf, SplittableRandom dice, BooleanSupplier abandoned) {
    this.shelf = shelf;
    this.dice = dice;
    this.senders =
        IntStream.range(0, RACERS)
            .mapToObj(racer -> new Sender(front, shelf, racer, dice.split(), abandoned))
            .toList();
  }

  /**
   * Saves a batch of each racer at once. A key that is known already spoils the seal that it joins,
   * so only half the bursts send such keys on purpose.
   */
  void step(Reader reader) {
    boolean repeats = dice.nextBoolean();
    var burst = new ArrayList<Runnable>();
    for (Sender sender : senders) {
      List<Integer> rows =
          Stream.generate(this::drawRow).limit(dice.nextInt(1, 4)).distinct().toList();
      Written batch = sender.drawBatch(rows);
      SplittableRandom own = dice.split();
      burst.add(
          () -> {
            if (repeats) {
              sender.perhapsRepeat();
            }
            long change = sender.save(batch);
            if (change != 0 && own.nextInt(4) == 0) {
              reader.readBack(shelf, Ask.lookUp(rows), change, own);
            }
          });
      if (repeats && dice.nextInt(4) == 0) {
        burst.add(() -> sender.sendSpare(batch));
      }
    }
    burst.stream()
        .map(racer -> runAsync(racer, Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    Clock.sleep(Duration.ofMillis(dice.nextInt(MAX_REST_MS)));
  }

  private int drawRow() {
    int rows = shelf.rows.get();
    return dice.nextInt(dice.nextInt(4) == 0 ? Math.min(rows, CONTESTED_ROWS) : rows);
  }
}
