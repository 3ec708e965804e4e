package dev.tidemark.bench.chaos.load;

import dev.tidemark.bench.chaos.history.Ask;
import dev.tidemark.bench.run.Clock;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Writes one share of a collection's rows, a batch at a time, each until it is acknowledged. */
final class Writer implements Producer {
  /** Writers of one collection. Row r belongs to writer {@code r % SHARES}. */
  static final int SHARES = 2;

  private final Shelf shelf;
  private final int share;
  private final RandomGenerator dice;
  private final Sender sender;

  Writer(Front front, Shelf shelf, int share, RandomGenerator dice, BooleanSupplier abandoned) {
    this.shelf = shelf;
    this.share = share;
    this.dice = dice;
    this.sender = new Sender(front, shelf, share, dice, abandoned);
  }

  /** Adds rows of any share. As many are left out as later batches will keep deleted. */
  @Override
  public void grow(int count) {
    int from = shelf.rows.getAndAdd(count);
    List<Integer> rows =
        IntStream.range(from, from + count).filter(_ -> !sender.drawDelete()).boxed().toList();
    sender.save(sender.batch(rows, List.of()));
  }

  /** Saves one batch and reads it back. Now and then it sends an earlier one again. */
  @Override
  public void step(Reader reader) {
    List<Integer> rows = drawRows();
    long change = sender.save(sender.drawBatch(rows));
    if (change != 0 && dice.nextBoolean()) {
      reader.readBack(shelf, Ask.lookUp(rows.subList(0, Math.min(5, rows.size()))), change, dice);
    }
    sender.perhapsRepeat();
    Clock.sleep(Duration.ofMillis(dice.nextInt(400)));
  }

  /** Saves one batch without the search that would wake the collection. */
  void saveUnread() {
    sender.save(sender.drawBatch(drawRows()));
    sender.perhapsRepeat();
  }

  private List<Integer> drawRows() {
    int kind = dice.nextInt(200);
    int size = kind < 170 ? dice.nextInt(1, 6) : kind < 199 ? 30 : 300;
    return dice.ints(size, 0, shelf.rows.get() / SHARES)
        .map(n -> n * SHARES + share)
        .distinct()
        .boxed()
        .toList();
  }
}
