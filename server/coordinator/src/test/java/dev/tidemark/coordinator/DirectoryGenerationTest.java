package dev.tidemark.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.fail;

import dev.tidemark.coordinator.disk.GenerationFile;
import dev.tidemark.coordinator.group.Witness;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import dev.tidemark.store.Tenancy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryGenerationTest {
  private static final long GROUP = 7;

  private final List<String> evidence = new ArrayList<>();
  private ObjectStore store;
  private boolean full;
  private boolean down;
  private boolean lists = true;
  private long position;
  private long nowMs;

  @TempDir Path dir;

  @BeforeEach
  void markStore() throws IOException {
    store = ObjectStore.open(Files.createDirectory(dir.resolve("store")).toString());
    store.mark(new StoreId(GROUP, 1));
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void aCopyFromBeforeTheLastStartIsRefusedHoweverOftenItIsTried() throws IOException {
    start("own");
    copy();
    start("own");

    for (int i = 0; i < 3; i++) {
      assertThat(starts("copy")).isFalse();
    }
    assertThat(evidence).hasSize(3);
    assertThat(starts("own")).isTrue();
  }

  @Test
  void soIsOneFromBeforeTheLastChangeAndOneWithNoSoundGeneration() throws IOException {
    DirectoryGeneration generation = start("own");
    copy();
    change(generation);
    Files.writeString(dir.resolve("damaged"), "garbage");

    assertThat(List.of(starts("copy"), starts("missing"), starts("damaged"))).containsOnly(false);
  }

  @Test
  void theStoreKeepsOnlyTheLastCountsNotesAndAnIdleCatalogAddsNone() throws IOException {
    DirectoryGeneration generation = start("own");
    change(generation);
    change(generation);
    change(generation);
    change(generation);
    generation.tick(GROUP, nowMs + DirectoryGeneration.PERIOD_MS);

    assertThat(notes()).containsExactly("tally-0", "tally-4", "tally-5", Tenancy.MARKED);
    assertThat(generation.exchange(GROUP, List.of())).isCompletedWithValue(List.of(Tenancy.MARKED));
  }

  @Test
  void aFullStoreKeepsNoCoordinatorFromStartingAndHearsOfItsChangesLater() throws IOException {
    full = true;
    DirectoryGeneration generation = start("own");
    copy();
    change(generation);

    full = false;
    generation.tick(GROUP, nowMs += DirectoryGeneration.PERIOD_MS);
    generation.tick(GROUP, nowMs += DirectoryGeneration.PERIOD_MS);
    assertThat(starts("copy")).isFalse();
  }

  @Test
  void aStoreThatDeletesNothingIsGivenOnlySoManyNotes() throws IOException {
    var kept = new LinkedHashSet<>(List.of(Tenancy.MARKED));
    Witness hoarder =
        (_, notes) -> {
          if (notes.contains(Tenancy.FIND_ONLY)) {
            return completedFuture(List.of(Tenancy.MARKED));
          }
          kept.addAll(notes);
          kept.remove(Tenancy.ADD_ONLY);
          return completedFuture(List.copyOf(kept));
        };
    LongStream.rangeClosed(0, DirectoryGeneration.MAX_NOTES)
        .mapToObj(Tenancy::generationNote)
        .forEach(kept::add);
    new GenerationFile(dir.resolve("own")).write(DirectoryGeneration.MAX_NOTES);
    DirectoryGeneration generation = open("own", hoarder);
    assertThat(generation.exchange(GROUP, List.of())).isCompleted();
    change(generation);
    change(generation);

    assertThat(kept).last().isEqualTo(Tenancy.generationNote(DirectoryGeneration.MAX_NOTES + 1));
    assertThat(generation.witnessed()).isZero();
  }

  @Test
  void aPlaceWithoutTheMarkIsGivenNoNote() throws IOException {
    DirectoryGeneration generation = start("own");
    store.removeMark(new StoreId(GROUP, 1));
    change(generation);

    assertThat(notes()).containsExactly("tally-0", "tally-1");
  }

  @Test
  void onlyTheFirstStartNeedsAListingAndEachHasRaisedTheGenerationByItsEnd() throws IOException {
    start("own");
    copy();
    lists = false;
    start("own");

    assertThat(starts("copy")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_020, 1_800_000_000_000L})
  void everyLowerCountIsRefusedWithoutAListingThoughOldNotesComeLate(long first)
      throws IOException {
    new GenerationFile(dir.resolve("own")).write(first);
    DirectoryGeneration generation = start("own");
    for (long count = first + 1; count < first + 10; count++, change(generation)) {
      for (long old = first; old < count; old++) {
        exchange(GROUP, GenerationLadder.notes(old)).join();
        new GenerationFile(dir.resolve("copy")).write(old);
        lists = false;
        assertThat(starts("copy")).as("%d below %d", old, count).isFalse();
        lists = true;
      }
    }
    lists = false;
    assertThat(starts("missing")).isFalse();
    start("own");
  }

  @Test
  void theOneNoteOfAnEarlierReleaseIsFoundToo() throws IOException {
    exchange(GROUP, List.of("tally-13")).join();
    new GenerationFile(dir.resolve("copy")).write(9);
    new GenerationFile(dir.resolve("own")).write(13);

    assertThat(starts("copy")).isFalse();
    start("own");
    lists = false;
    assertThat(starts("copy")).isFalse();
  }

  @Test
  void aPositionIsWitnessedOnlyOnceNoEarlierCopyCanStart() throws IOException {
    DirectoryGeneration generation = start("own");
    down = true;
    change(generation);
    copy();
    change(generation);
    CompletableFuture<String> reply = generation.onceWitnessed("unused files");
    assertThat(generation.witnessed()).isZero();

    down = false;
    lists = false;
    generation.tick(GROUP, nowMs += DirectoryGeneration.PERIOD_MS);
    assertThat(generation.witnessed()).isEqualTo(1);
    assertThat(reply).isNotDone();

    generation.tick(GROUP, nowMs += DirectoryGeneration.PERIOD_MS);
    assertThat(reply).isCompleted();
    assertThat(starts("copy")).isFalse();
  }

  @Test
  void aFullStoreHoldsDeletesBackOnlyUntilItHasRoomForANote() throws IOException {
    DirectoryGeneration generation = start("own");
    full = true;
    change(generation);
    change(generation);
    assertThat(generation.witnessed()).isZero();

    full = false;
    generation.tick(GROUP, nowMs += DirectoryGeneration.PERIOD_MS);
    generation.tick(GROUP, nowMs += DirectoryGeneration.PERIOD_MS);
    assertThat(generation.witnessed()).isEqualTo(position);
  }

  @Test
  void aCopyIsRefusedOnceAFullStoreMayHaveDeletedItsFiles() throws IOException {
    DirectoryGeneration generation = start("own");
    full = true;
    copy();
    change(generation);

    assertThat(generation.witnessed() == position && starts("copy"))
        .as("a copy whose files may be deleted starts")
        .isFalse();
  }

  private void change(DirectoryGeneration generation) {
    position++;
    nowMs += DirectoryGeneration.PERIOD_MS;
    generation.tick(GROUP, nowMs);
  }

  private void copy() throws IOException {
    Files.copy(dir.resolve("own"), dir.resolve("copy"));
  }

  private DirectoryGeneration start(String file) throws IOException {
    DirectoryGeneration generation = open(file, this::exchange);
    assertThat(generation.exchange(GROUP, List.of())).isCompleted();
    return generation;
  }

  private boolean starts(String file) throws IOException {
    return !open(file, this::exchange).exchange(GROUP, List.of()).isCompletedExceptionally();
  }

  private DirectoryGeneration open(String file, Witness notes) throws IOException {
    return new DirectoryGeneration(
        new GenerationFile(dir.resolve(file)),
        notes,
        () -> CompletableFuture.completedFuture(false),
        () -> position,
        Runnable::run,
        evidence::add,
        e -> fail(e));
  }

  private List<String> notes() {
    return exchange(GROUP, List.of()).join();
  }

  private CompletableFuture<List<String>> exchange(long group, List<String> notes) {
    try {
      if (down) {
        throw new IOException("the store is down");
      } else if (full && notes.contains(Tenancy.ADD_ONLY)) {
        return completedFuture(List.of(Tenancy.MARKED));
      } else if (!lists
          && !notes.contains(Tenancy.ADD_ONLY)
          && !notes.contains(Tenancy.FIND_ONLY)) {
        return new CompletableFuture<>();
      }
      return completedFuture(store.tenancy().exchangeNotes(group, notes));
    } catch (IOException e) {
      return failedFuture(e);
    }
  }
}
