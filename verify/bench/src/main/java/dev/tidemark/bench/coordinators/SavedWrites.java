package dev.tidemark.bench.coordinators;

import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One collection's acknowledged writes, and what its copies have held of them. Thread-safe. */
final class SavedWrites {
  /** What a copy held at some moment, which must be every write of its shards up to the newest. */
  record Held(String node, ShardSet shards, ShardSum sum) {}

  private record Saved(long change, List<ShardLines> lines) {}

  private final String collection;
  private final int copies;
  private final List<Saved> saved = new ArrayList<>();
  private final List<Held> held = new ArrayList<>();

  /** By shard, the sum of all that are saved. */
  private final long[] checksums;

  SavedWrites(String collection, int shards, int copies) {
    this.collection = collection;
    this.copies = copies;
    this.checksums = new long[shards];
  }

  synchronized void acknowledged(long change, List<ShardLines> lines) {
    saved.add(new Saved(change, lines));
    add(checksums, change, lines);
  }

  /** Keeps it for {@link #faults}, since a copy may get a write before its writer hears of it. */
  synchronized void wasHeld(Held past) {
    held.add(past);
  }

  /** Whether these hold all the writes, and are enough copies of every shard. */
  synchronized boolean areAllIn(List<Held> present) {
    return present.stream().allMatch(each -> matches(each, checksums))
        && ShardSet.all(checksums.length).stream()
            .allMatch(shard -> holders(present, shard) >= copies);
  }

  private static long holders(List<Held> present, int shard) {
    return present.stream()
        .filter(each -> each.shards().contains(shard))
        .map(Held::node)
        .distinct()
        .count();
  }

  /** What was wrong at any time. To be asked once every write has been answered. */
  synchronized List<String> faults() {
    var faults = new ArrayList<String>();
    saved.sort(Comparator.comparingLong(Saved::change));
    held.sort(Comparator.comparingLong(each -> each.sum().newest()));
    for (int i = 1; i < saved.size(); i++) {
      if (saved.get(i).change() == saved.get(i - 1).change()) {
        faults.add("two writes of %s are change %d".formatted(collection, saved.get(i).change()));
      }
    }
    var soFar = new long[checksums.length];
    int next = 0;
    for (Held each : held) {
      for (; next < saved.size() && saved.get(next).change() <= each.sum().newest(); next++) {
        add(soFar, saved.get(next).change(), saved.get(next).lines());
      }
      if (!matches(each, soFar)) {
        faults.add(
            "%s did not hold each write of shards %s of %s once, through change %d"
                .formatted(each.node(), each.shards(), collection, each.sum().newest()));
      }
    }
    return faults;
  }

  private static void add(long[] byShard, long change, List<ShardLines> lines) {
    lines.forEach(each -> byShard[each.shard()] += ShardSum.of(change, each).checksum());
  }

  private static boolean matches(Held held, long[] byShard) {
    return held.sum().checksum() == held.shards().stream().mapToLong(each -> byShard[each]).sum();
  }
}
