package dev.tidemark.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tidemark.coordinator.disk.TallyFile;
import dev.tidemark.coordinator.group.Witness;
import dev.tidemark.store.Tenancy;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Lets the store show that a lone coordinator has started on an older copy of its directory. Such a
 * copy is sound in itself, and would give out numbers again ({@code OldCopyTest}).
 *
 * <p>The coordinator counts, first in its directory and then in its notes in the store: once at
 * each start, before it answers anything, and again whenever its catalog has changed. So a
 * directory whose count is below the store's is not the one that it last ran on.
 *
 * <p>No change waits for a note. Small writes need no store, and a coordinator that waited for a
 * full one could never be told to drop a collection.
 */
final class Tally implements Witness {
  /** The least time between two notes, each of which costs a few calls to the store. */
  static final long PERIOD_MS = 1_000;

  /** A store that deletes nothing would otherwise come to have more than a start can read. */
  static final int MAX_NOTES = 500;

  private final TallyFile file;
  private final Witness store;
  private final LongSupplier position;
  private final Executor thread;
  private final Consumer<String> old;
  private final Consumer<IOException> failed;

  // Confined to the thread.
  private long count;
  private long countedPosition = -1;
  private boolean compared;
  private CompletableFuture<?> noting = completedFuture(null);
  private long dueMs = Long.MIN_VALUE;

  /** Whether the last note is to be sent again, since the store has yet to take it or tidy up. */
  private boolean repeats;

  /**
   * Has yet to compare.
   *
   * @param position of the committed catalog
   * @param old is told what shows the directory to be an old copy
   * @param failed is told if the directory cannot be written
   */
  Tally(
      TallyFile file,
      Witness store,
      LongSupplier position,
      Executor thread,
      Consumer<String> old,
      Consumer<IOException> failed)
      throws IOException {
    this.file = file;
    this.store = store;
    this.position = position;
    this.thread = thread;
    this.old = old;
    this.failed = failed;
    count = file.read();
  }

  /** The group's other notes. It fails on an old copy, which thus never starts. */
  @Override
  public CompletableFuture<List<String>> exchange(long group, List<String> notes) {
    return store
        .exchange(group, notes)
        .thenComposeAsync(
            all -> {
              compare(all);
              if (compared || !all.contains(Tenancy.MARKED)) {
                return completedFuture(all);
              }
              noteAfter(group, all);
              compared = true;
              return noting.thenApply(_ -> all);
            },
            thread)
        .thenApply(Tenancy::withoutTallies);
  }

  /** For the thread. */
  void tick(long group, long nowMs) {
    boolean hasNews = repeats || position.getAsLong() != countedPosition;
    if (compared && hasNews && noting.isDone() && nowMs >= dueMs) {
      dueMs = nowMs + PERIOD_MS;
      follow(store.exchange(group, List.of(nextNote())));
    }
  }

  private void compare(List<String> notes) {
    long noted = Tenancy.tally(notes);
    if (noted > count) {
      String evidence =
          "the store has this coordinator's tally at %d, and %s is at %d"
              .formatted(noted, file.path(), count);
      old.accept(evidence);
      throw new IllegalStateException(evidence);
    }
  }

  /** The start waits for this note, so it goes by the listing that it has just been given. */
  private void noteAfter(long group, List<String> listed) {
    follow(
        store
            .exchange(group, List.of(nextNote(), Tenancy.ADD_ONLY))
            .thenApply(
                added -> Stream.concat(listed.stream(), added.stream()).distinct().toList()));
  }

  /** A count that ran on through an outage of the store would hide what another copy does next. */
  private String nextNote() {
    if (!repeats) {
      countedPosition = position.getAsLong();
      try {
        file.write(count + 1);
      } catch (IOException e) {
        failed.accept(new IOException("could not write " + file.path() + ": " + e.getMessage(), e));
        throw new CompletionException(e);
      }
      count++;
      repeats = true;
    }
    return Tenancy.tallyNote(count);
  }

  private void follow(CompletableFuture<List<String>> exchange) {
    noting =
        exchange
            .thenAcceptAsync(
                all -> {
                  compare(all);
                  repeats = Tenancy.tally(all) < count || all.size() > MAX_NOTES;
                },
                thread)
            .exceptionally(_ -> null);
  }
}
