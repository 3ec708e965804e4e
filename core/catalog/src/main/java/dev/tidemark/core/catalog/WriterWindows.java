package dev.tidemark.core.catalog;

import dev.tidemark.model.NumberedKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the receipts of {@link NumberedKey numbered writes} out of the {@link ReceiptTable}. Each
 * waits in its writer's <i>window</i> until a later write says that its call has ended. It is then
 * dropped, and the writer's <i>floor</i> rises above its number.
 *
 * <p>For as long as any receipt is kept, a saved write either has its receipt, here or in the
 * table, or is below its writer's floor. So an attempt that was held up is answered or refused, and
 * never saved again. After that its token has expired.
 *
 * <p>At the end of each epoch, and when there are too many, windows move to the table, where a
 * floor is one more receipt. A floor stands for at least one that was dropped, so however briefly
 * writers live, they never cost more than a receipt for each write.
 */
public final class WriterWindows {
  /** Several times the writes that a busy cell has under way, and quick to move all at once. */
  static final int MAX_RECEIPTS = 1 << 14;

  /** A window as an immutable value, with the number of each of its receipts. */
  public record Image(String writer, long floor, List<Long> numbers, List<Receipt> receipts) {}

  private record Place(long number, long key) {}

  private static final Comparator<Place> IN_ORDER =
      Comparator.comparingLong(Place::number).thenComparingLong(Place::key);

  private static final class Window {
    /** Never empty, between calls. */
    final NavigableSet<Place> places = new TreeSet<>(IN_ORDER);

    /** 0 until this window has dropped a receipt. The table may have an earlier window's. */
    long floor;
  }

  private final ReceiptTable table;

  /** Oldest first. */
  private final SequencedMap<String, Window> windows = new LinkedHashMap<>();

  private final Map<Long, Receipt> byKey = new HashMap<>();

  WriterWindows(ReceiptTable table, List<Image> image) {
    this.table = table;
    for (Image each : image) {
      Window window = windowOf(each.writer());
      window.floor = each.floor();
      for (int index = 0; index < each.numbers().size(); index++) {
        add(window, each.numbers().get(index), each.receipts().get(index));
      }
    }
  }

  List<Image> image() {
    return windows.entrySet().stream().map(it -> image(it.getKey(), it.getValue())).toList();
  }

  private Image image(String writer, Window window) {
    return new Image(
        writer,
        window.floor,
        window.places.stream().map(Place::number).toList(),
        window.places.stream().map(it -> Objects.requireNonNull(byKey.get(it.key()))).toList());
  }

  @Nullable Receipt find(long key) {
    return byKey.get(key);
  }

  /** The writer's calls with lower numbers have ended, and may have lost their receipts. */
  long floorOf(String writer) {
    Window window = windows.get(writer);
    if (window != null && window.floor > 0) {
      return window.floor;
    }
    Receipt moved = table.find(floorKey(writer));
    return moved == null ? 0 : moved.change();
  }

  void put(NumberedKey write, Receipt receipt) {
    Window window = windowOf(write.writer());
    add(window, write.number(), receipt);
    while (window.places.getFirst().number() < write.firstOpen()) {
      byKey.remove(window.places.removeFirst().key());
      window.floor = Math.max(floorOf(write.writer()), write.firstOpen());
    }
    if (byKey.size() > MAX_RECEIPTS) {
      moveOldest();
    }
  }

  void moveAll() {
    while (!windows.isEmpty()) {
      moveOldest();
    }
  }

  int size() {
    return byKey.size();
  }

  private void moveOldest() {
    Map.Entry<String, Window> oldest = windows.firstEntry();
    Window window = oldest.getValue();
    table.put(Objects.requireNonNull(byKey.remove(window.places.removeFirst().key())));
    if (window.places.isEmpty()) {
      windows.remove(oldest.getKey());
      if (window.floor > 0) {
        table.put(new Receipt(floorKey(oldest.getKey()), 0, window.floor));
      }
    }
  }

  private Window windowOf(String writer) {
    return windows.computeIfAbsent(writer, _ -> new Window());
  }

  private void add(Window window, long number, Receipt receipt) {
    window.places.add(new Place(number, receipt.key()));
    byKey.put(receipt.key(), receipt);
  }

  static long floorKey(String writer) {
    return Receipts.key(0, "floor " + writer);
  }
}
