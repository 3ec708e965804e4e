package dev.tidemark.coordinator.archive;

import dev.tidemark.store.ArchiveStore;
import java.io.IOException;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * One listing of what the archive has.
 *
 * @param generations all that have any file, oldest first
 * @param snapshots oldest first
 */
record ArchiveIndex(List<Generation> generations, List<ArchivedSnapshot> snapshots) {
  /** Where a generation's last snapshot and the log after it end. */
  record End(long position, long uploadEpoch) {}

  static ArchiveIndex read(ArchiveStore store) throws IOException {
    List<String> keys = store.list(ArchiveStore.INDEX, "", Generation.END);
    var generations = new TreeSet<Generation>();
    keys.forEach(key -> Generation.of(key).ifPresent(generations::add));
    // The newest may have lost its files in the index, and an older one must not pass for it.
    String known = generations.isEmpty() ? "" : generations.last().name() + "." + Generation.END;
    store
        .list(ArchiveStore.DATA, known, Generation.END)
        .forEach(key -> Generation.of(key).ifPresent(generations::add));
    return new ArchiveIndex(
        List.copyOf(generations),
        keys.stream().flatMap(key -> ArchivedSnapshot.of(key).stream()).toList());
  }

  long highestNumber() {
    return generations.isEmpty() ? 0 : generations.getLast().number();
  }

  /** Whether the generation has a snapshot, and no later one has been claimed. */
  boolean endsWith(Generation generation) {
    return !snapshots.isEmpty()
        && snapshots.getLast().generation().equals(generation)
        && generations.getLast().equals(generation);
  }

  ArchiveIndex only(Predicate<Generation> wanted) {
    return new ArchiveIndex(
        generations.stream().filter(wanted).toList(),
        snapshots.stream().filter(each -> wanted.test(each.generation())).toList());
  }

  /** Where the log of its only generation can go on. That may be before its last snapshot. */
  ArchiveProgress endOfLog(ArchiveStore store) throws IOException {
    ArchivedSnapshot first = snapshots.getFirst();
    var unknown = new ArchiveProgress.LastSnapshot(0, 0, 0);
    var start =
        new ArchiveProgress(first.generation(), first.position(), 0, first.key(), 0, unknown);
    for (ArchivedSnapshot snapshot : snapshots.reversed()) {
      List<LogPart> log = LogPart.beyond(store, snapshot.generation(), snapshot.position());
      if (!log.isEmpty()) {
        return start.with(log.getLast(), 0);
      }
    }
    return start;
  }

  /** The end of the newest generation that has a snapshot. There must be one. */
  End end(ArchiveStore store) throws IOException {
    ArchivedSnapshot last = snapshots.getLast();
    List<LogPart> log = LogPart.beyond(store, last.generation(), last.position());
    return log.isEmpty()
        ? new End(last.position(), last.head(store).uploadEpoch())
        : new End(log.getLast().to(), log.getLast().uploadEpoch());
  }
}
