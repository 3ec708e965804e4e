package dev.tidemark.bench.typing;

import dev.tidemark.bench.typing.Shop.Item;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Changes the shop, and records which change did what. One thread may {@link #write} while another
 * lets it {@link #grow}. The record is read once both have ended.
 */
final class ShopWriter {
  static final int BATCH_ROWS = 20_000;

  private final Shop shop;
  private final Target target;
  private final int loaded;

  /** What each change made of a row that has been written since the load. */
  private final Map<Integer, NavigableMap<Long, Optional<Item>>> written = new HashMap<>();

  /** The change that added each batch of later rows, by its number. */
  private final Map<Integer, Long> added = new ConcurrentHashMap<>();

  private int rows;

  ShopWriter(Shop shop, Target target, int loaded) {
    this.shop = shop;
    this.target = target;
    this.loaded = loaded;
    rows = loaded;
  }

  /** Saves one to five lines: 80% patches of price or stock, 15% whole rows and 5% deletes. */
  void write(RandomGenerator dice) {
    var lines = new HashMap<Integer, String>();
    var outcomes = new HashMap<Integer, Optional<Item>>();
    for (int row : dice.ints(dice.nextInt(1, 6), 0, loaded).toArray()) {
      Optional<Item> old = at(Long.MAX_VALUE, row, shop.item(row));
      Item other = shop.item(dice.nextLong());
      int share = dice.nextInt(100);
      if (share < 40) {
        lines.put(row, edit(row, "\"_patch\":true,\"price\":" + other.price()));
        outcomes.put(row, old.map(it -> it.with(other.price(), it.stock())));
      } else if (share < 80) {
        lines.put(row, edit(row, "\"_patch\":true,\"stock\":" + other.stock()));
        outcomes.put(row, old.map(it -> it.with(it.price(), other.stock())));
      } else {
        lines.put(row, share < 95 ? shop.line(row, other) : delete(row));
        outcomes.put(row, share < 95 ? Optional.of(other) : Optional.empty());
      }
    }
    long change =
        target.save(
            lines.keySet().stream().mapToInt(row -> row), row -> lines.getOrDefault(row, ""));
    outcomes.forEach(
        (row, item) -> written.computeIfAbsent(row, _ -> new TreeMap<>()).put(change, item));
  }

  /** Adds a tenth more rows, as fast as one writer can. */
  void grow() {
    for (int end = loaded + loaded / 10; rows < end; ) {
      int to = Math.min(end, rows + BATCH_ROWS);
      added.put(added.size(), target.save(IntStream.range(rows, to), this::asLoaded));
      rows = to;
    }
  }

  /** Undoes every change, so that another run can start from the same rows. */
  void restore() {
    Stream.concat(written.keySet().stream(), IntStream.range(loaded, rows).boxed())
        .gather(Gatherers.windowFixed(BATCH_ROWS))
        .forEach(
            batch ->
                target.save(
                    batch.stream().mapToInt(row -> row),
                    row -> row < loaded ? asLoaded(row) : delete(row)));
  }

  String asLoaded(int row) {
    return shop.line(row, shop.item(row));
  }

  /** One more than the highest row there has been. */
  int rows() {
    return rows;
  }

  boolean isAsLoaded(int row) {
    return row < loaded && !written.containsKey(row);
  }

  /** A row as of a change, given what it {@code first} was. */
  Optional<Item> at(long through, int row, Item first) {
    if (row >= loaded) {
      long change = added.getOrDefault((row - loaded) / BATCH_ROWS, Long.MAX_VALUE);
      return change <= through ? Optional.of(first) : Optional.empty();
    }
    return Optional.ofNullable(written.get(row))
        .map(changes -> changes.floorEntry(through))
        .map(Map.Entry::getValue)
        .orElse(Optional.of(first));
  }

  private static String delete(int row) {
    return edit(row, "\"_delete\":true");
  }

  private static String edit(int row, String keys) {
    return "{\"id\":\"" + Shop.id(row) + "\"," + keys + "}\n";
  }
}
