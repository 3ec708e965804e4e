package dev.tidemark.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tidemark.coordinator.disk.GenerationFile;
import dev.tidemark.coordinator.group.Witness;
import dev.tidemark.store.Tenancy;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Lets the store show that a lone coordinator has started on an older copy of its directory. Such a
 * copy is sound in itself, and would give out numbers again ({@code OldCopyTest}).
 *
 * <p>The coordinator counts, first in its directory and then in its notes in the store: once at
 * each start, before it answers anything, and again whenever its catalog has changed. So a
 * directory whose count is below the store's is not the one that it last ran on.
 *
 * <p>No change waits for a note. Small writes need no store, and a coordinator that waited for a
 * full one could never be told to drop a collection. A copy from after the last note thus starts,
 * and needs the files and the stamp that its catalog names. So deletes do wait: see {@link
 * #witnessed}.
 */
final class DirectoryGeneration implements Witness {
  /** The least time between two notes, each of which costs a few calls to the store. */
  static final long PERIOD_MS = 1_000;

  /** A store that deletes nothing would otherwise come to have more than a start can read. */
  static final int MAX_NOTES = 500;

  private final GenerationFile file;
  private final Witness store;
  private final Supplier<CompletableFuture<Boolean>> archiveShowsLoss;
  private final LongSupplier position;
  private final Executor thread;
  private final Consumer<String> old;
  private final Consumer<IOException> failed;

  private record Waiter(long position, CompletableFuture<Boolean> done) {}

  private volatile long witnessed;

  // Confined to the thread.
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long count;
  private long countedPosition = -1;
  private boolean compared;
  private CompletableFuture<?> noting = completedFuture(null);
  private CompletableFuture<?> tidying = completedFuture(null);
  private long dueMs = Long.MIN_VALUE;

  /** The notes of the last count that the store has taken from this process. */
  private List<String> taken = List.of();

  /** Whether the store has yet to take the present count. */
  private boolean repeats;

  /** Whether the store had over {@link #MAX_NOTES} when it was last listed. */
  private boolean crowded;

  /**
   * Has yet to compare.
   *
   * @param position of the committed catalog
   * @param old is told what shows the directory to be an old copy
   * @param failed is told if the directory cannot be written
   */
  DirectoryGeneration(
      GenerationFile file,
      Witness store,
      Supplier<CompletableFuture<Boolean>> archiveShowsLoss,
      LongSupplier position,
      Executor thread,
      Consumer<String> old,
      Consumer<IOException> failed)
      throws IOException {
    this.file = file;
    this.store = store;
    this.archiveShowsLoss = archiveShowsLoss;
    this.position = position;
    this.thread = thread;
    this.old = old;
    this.failed = failed;
    count = file.read();
  }

  /** The group's other notes. It fails on an old copy, which thus never starts. */
  @Override
  public CompletableFuture<List<String>> exchange(long group, List<String> notes) {
    if (notes.contains(Tenancy.IS_EVICTED)) {
      return store.exchange(group, notes);
    }
    return CompletableFuture.supplyAsync(() -> GenerationLadder.above(count), thread)
        .thenCompose(above -> find(group, above, notes))
        .thenComposeAsync(this::compareBoth, thread)
        .thenComposeAsync(
            all -> {
              if (compared || !all.contains(Tenancy.MARKED)) {
                return completedFuture(all);
              }
              note(group);
              compared = true;
              return noting.thenApply(_ -> all);
            },
            thread)
        .thenApply(Tenancy::withoutGenerations);
  }

  /**
   * The archive and the notes are written apart, so it may show a copy that they miss. It is asked
   * before the first note, by which a copy could make the right directory look old.
   */
  private CompletableFuture<List<String>> compareBoth(List<String> notes) {
    compare(notes);
    if (compared || !notes.contains(Tenancy.MARKED)) {
      return completedFuture(notes);
    }
    return archiveShowsLoss
        .get()
        .thenApply(
            lost -> {
              if (lost) {
                throw refusal("the archive has changes that it lacks");
              }
              return notes;
            });
  }

  private IllegalStateException refusal(String evidence) {
    old.accept(evidence);
    return new IllegalStateException(evidence);
  }

  private CompletableFuture<List<String>> find(long group, List<String> above, List<String> notes) {
    return store
        .exchange(
            group, Tenancy.with(Tenancy.FIND_ONLY, Tenancy.with(GenerationLadder.COMPLETE, above)))
        .thenCompose(
            found ->
                notes.isEmpty()
                        && found.containsAll(List.of(GenerationLadder.COMPLETE, Tenancy.MARKED))
                    ? completedFuture(found)
                    : store.exchange(group, notes));
  }

  /**
   * The position of the catalog before which no copy can start, so that what only those name may be
   * deleted. A full store gets the room for a note from the archive, once a drop is waiting.
   */
  long witnessed() {
    return witnessed;
  }

  /** Gives {@code reply} once the present position is {@link #witnessed}. */
  <R> CompletableFuture<R> onceWitnessed(R reply) {
    var done = new CompletableFuture<Boolean>();
    thread.execute(
        () -> {
          waiters.add(new Waiter(position.getAsLong(), done));
          witness(witnessed);
        });
    return done.thenApply(_ -> reply);
  }

  private void witness(long reached) {
    long highest = Math.max(witnessed, reached);
    witnessed = highest;
    while (!waiters.isEmpty() && waiters.element().position() <= highest) {
      waiters.remove().done().complete(true);
    }
  }

  /** For the thread. */
  void tick(long group, long nowMs) {
    boolean hasNews = repeats || position.getAsLong() != countedPosition;
    if (compared && hasNews && noting.isDone() && nowMs >= dueMs) {
      dueMs = nowMs + PERIOD_MS;
      if (crowded) {
        tidy(group);
      } else {
        note(group);
      }
    }
  }

  private void compare(List<String> notes) {
    long noted = Tenancy.generation(notes);
    if (noted > count) {
      String evidence =
          "the store has this coordinator's directory at generation %d, and %s is at %d"
              .formatted(noted, file.path(), count);
      throw refusal(evidence);
    }
  }

  private void note(long group) {
    raiseCount();
    List<String> notes = GenerationLadder.notes(count);
    List<String> added = notes.stream().filter(note -> !taken.contains(note)).toList();
    noting =
        store
            .exchange(group, Tenancy.with(Tenancy.ADD_ONLY, added))
            .thenAcceptAsync(
                reply -> {
                  if (reply.containsAll(Tenancy.with(Tenancy.MARKED, added))) {
                    taken = notes;
                    repeats = false;
                    witness(countedPosition);
                    tidy(group);
                  }
                },
                thread)
            .exceptionally(_ -> null);
  }

  /** A count that ran on through an outage of the store would hide what another copy does next. */
  private void raiseCount() {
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
  }

  /** Has the store delete outdated rungs, and put back lost ones. Nothing waits for its listing. */
  private void tidy(long group) {
    if (!tidying.isDone()) {
      return;
    }
    tidying =
        store
            .exchange(group, taken)
            .thenAcceptAsync(
                all -> {
                  compare(all);
                  crowded = all.size() > MAX_NOTES;
                },
                thread)
            .exceptionally(_ -> null);
  }
}
