package dev.tidemark.coordinator.archive;

import dev.tidemark.model.FileName;
import dev.tidemark.store.ArchiveStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides which states the archive keeps, which of the store's files those need, and what of the
 * archive itself can go. Kept are:
 *
 * <ul>
 *   <li>the latest state, and with {@code --history} every state of that long;
 *   <li>all that an earlier history had, for a day after the next began, or for {@code --history}
 *       if that is longer.
 * </ul>
 *
 * <p>The archive of another cluster that still has its mark in the store is left alone, as the
 * sweep leaves its files.
 */
final class Retention {
  static final long EARLIER_HISTORY_MS = Duration.ofDays(1).toMillis();

  /**
   * A snapshot has its older page files from the last but one. So the first two that are kept name
   * all that any does from before them, unless deposed leaders' snapshots came between.
   */
  private static final int SNAPSHOTS_WITH_OLD_PAGES = 8;

  /**
   * The files of a run of states: those of the snapshot that it begins with, and all that can have
   * entered the catalog after that.
   */
  record Needs(long position, FileSet first, long oldestUpload, long newestUpload) {
    boolean includes(String file) {
      return first.mayContain(file)
          || FileName.parse(file)
              .filter(
                  name -> name.uploadEpoch() >= oldestUpload && name.uploadEpoch() <= newestUpload)
              .isPresent();
    }
  }

  /** What the kept states need, of the present history and of earlier ones. */
  record Kept(Optional<Needs> present, List<Needs> earlier) {
    /** {@code archived} is how far the present history goes. */
    boolean needs(String file, long archived) {
      return earlier.stream().anyMatch(each -> each.includes(file))
          || present
              .filter(
                  it -> archived > it.position() ? it.includes(file) : it.first().mayContain(file))
              .isPresent();
    }

    boolean expires() {
      return present.isPresent() || !earlier.isEmpty();
    }
  }

  /** The files of a generation whose names sort before {@code name}. */
  record Cut(Generation generation, String name, boolean whole) {
    static Cut all(Generation generation) {
      return new Cut(generation, generation.name() + "." + Generation.END, true);
    }
  }

  /** No cut takes any of {@code pages}, which are the page files that kept snapshots name. */
  record Plan(Kept kept, List<Cut> cuts, Set<String> pages, ArchiveIndex index) {}

  private final ArchiveStore store;
  private final long historyMs;

  /** What was read for the last plan, by the snapshot that it begins with. */
  private final Map<ArchivedSnapshot, Needs> known = new HashMap<>();

  Retention(ArchiveStore store, long historyMs) {
    this.store = store;
    this.historyMs = historyMs;
  }

  /** It changes nothing. A plan that has grown old only keeps too much. */
  Plan plan(ArchiveProgress progress, long nowMs) throws IOException {
    Generation own = progress.generation();
    ArchiveIndex index = ArchiveIndex.read(store).only(each -> each.compareTo(own) <= 0);
    // A listing without this generation would release all that the history needs (ArchiveTest).
    if (!index.endsWith(own)) {
      throw new DamagedArchiveException(own.claimKey() + ".*.snapshot-* is missing");
    }
    var cuts = new ArrayList<Cut>();
    var earlier = new ArrayList<Needs>();
    for (ArchiveIndex history : earlierHistories(index, own)) {
      if (nowMs - endedAtMs(history, index, own) > Math.max(EARLIER_HISTORY_MS, historyMs)) {
        history.generations().forEach(generation -> cuts.add(Cut.all(generation)));
      } else {
        needsOf(history, 0, true).ifPresent(earlier::add);
      }
    }

    ArchiveIndex present = index.only(own::sharesHistoryWith);
    int base = baseOf(present.snapshots(), nowMs);
    // One snapshot more is kept, from which the log leads past a damaged one.
    if (base > 0) {
      ArchivedSnapshot spare = present.snapshots().get(base - 1);
      present.generations().stream()
          .filter(each -> each.compareTo(spare.generation()) < 0)
          .map(Cut::all)
          .forEach(cuts::add);
      cuts.add(
          new Cut(
              spare.generation(),
              spare.generation().at(Math.min(spare.position(), progress.position())),
              false));
    }
    var kept = new Kept(historyMs > 0 ? needsOf(present, base, false) : Optional.empty(), earlier);
    known.values().retainAll(Stream.concat(kept.present().stream(), earlier.stream()).toList());
    Set<String> pages = base > 0 ? pagesOf(present.snapshots().stream().skip(base - 1L)) : Set.of();
    return new Plan(kept, cuts, pages, index);
  }

  private Set<String> pagesOf(Stream<ArchivedSnapshot> kept) throws IOException {
    var pages = new HashSet<String>();
    for (ArchivedSnapshot snapshot : kept.limit(SNAPSHOTS_WITH_OLD_PAGES).toList()) {
      try {
        pages.addAll(snapshot.head(store).pages());
      } catch (DamagedArchiveException _) {
        // No state can be restored from it.
      }
    }
    return pages;
  }

  /** Which of the snapshots leads to the oldest state that is kept. */
  private int baseOf(List<ArchivedSnapshot> snapshots, long nowMs) {
    long old =
        snapshots.stream()
            .takeWhile(each -> historyMs == 0 || each.timeMs() <= nowMs - historyMs)
            .count();
    return (int) Math.max(0, old - 1);
  }

  private List<ArchiveIndex> earlierHistories(ArchiveIndex index, Generation own)
      throws IOException {
    boolean isShared =
        index.generations().stream().anyMatch(each -> each.cluster() != own.cluster());
    List<Long> marked = isShared ? store.marked() : List.of();
    return index.generations().stream()
        .filter(
            each ->
                each.cluster() == own.cluster()
                    ? !each.sharesHistoryWith(own)
                    : !marked.contains(each.cluster()))
        .map(each -> index.only(each::sharesHistoryWith))
        .distinct()
        .toList();
  }

  /** When this cluster began the history that came next. */
  private static long endedAtMs(ArchiveIndex history, ArchiveIndex index, Generation own) {
    Generation last = history.generations().getLast();
    return index.snapshots().stream()
        .map(ArchivedSnapshot::generation)
        .filter(each -> each.cluster() == own.cluster() && each.compareTo(last) > 0)
        .findFirst()
        .orElse(own)
        .historyMs();
  }

  /** What a history needs, from the first snapshot from {@code base} on that can be read. */
  private Optional<Needs> needsOf(ArchiveIndex history, int base, boolean hasEnded)
      throws IOException {
    for (ArchivedSnapshot first : history.snapshots().subList(base, history.snapshots().size())) {
      try {
        Needs needs = known.get(first);
        if (needs == null) {
          needs =
              new Needs(
                  first.position(),
                  first.files(store),
                  first.head(store).oldestUpload(),
                  hasEnded ? lastEpochOf(history) : Long.MAX_VALUE);
          known.put(first, needs);
        }
        return Optional.of(needs);
      } catch (DamagedArchiveException _) {
        // No state can be restored from it.
      }
    }
    return Optional.empty();
  }

  private long lastEpochOf(ArchiveIndex history) throws IOException {
    try {
      return history.end(store).uploadEpoch() + 1; // A part may still be on its way to the store.
    } catch (DamagedArchiveException _) {
      return Long.MAX_VALUE;
    }
  }

  /** Heads go first, so that no listed snapshot lacks a part. The claim goes last, to finish by. */
  void carryOut(Plan plan) throws IOException {
    for (Cut cut : plan.cuts()) {
      store.delete(
          plan.index().only(cut.generation()::equals).snapshots().stream()
              .map(ArchivedSnapshot::key)
              .filter(key -> key.compareTo(ArchiveStore.INDEX + cut.name()) < 0)
              .toList());
      var data =
          new ArrayList<>(store.list(ArchiveStore.DATA, cut.generation().name() + ".", cut.name()));
      boolean keepsPages = data.removeIf(plan.pages()::contains);
      store.delete(data);
      if (cut.whole() && !keepsPages) {
        store.delete(List.of(cut.generation().claimKey()));
      }
    }
  }
}
