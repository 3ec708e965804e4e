package dev.tidemark.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.fail;

import dev.tidemark.coordinator.disk.TallyFile;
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

class TallyTest {
  private static final long GROUP = 7;

  private final List<String> evidence = new ArrayList<>();
  private ObjectStore store;
  private boolean full;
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
  void soIsOneFromBeforeTheLastChangeAndOneWithNoSoundTally() throws IOException {
    Tally tally = start("own");
    copy();
    change(tally);
    Files.writeString(dir.resolve("damaged"), "garbage");

    assertThat(List.of(starts("copy"), starts("missing"), starts("damaged"))).containsOnly(false);
  }

  @Test
  void theStoreKeepsOneNoteAndAnIdleCatalogAddsNone() throws IOException {
    Tally tally = start("own");
    change(tally);
    change(tally);
    tally.tick(GROUP, nowMs + Tally.PERIOD_MS);

    assertThat(notes()).containsExactly(Tenancy.tallyNote(3), Tenancy.MARKED);
    assertThat(tally.exchange(GROUP, List.of())).isCompletedWithValue(List.of(Tenancy.MARKED));
  }

  @Test
  void aFullStoreKeepsNoCoordinatorFromStartingAndHearsOfItsChangesLater() throws IOException {
    full = true;
    Tally tally = start("own");
    copy();
    change(tally);

    full = false;
    tally.tick(GROUP, nowMs += Tally.PERIOD_MS);
    tally.tick(GROUP, nowMs += Tally.PERIOD_MS);
    assertThat(starts("copy")).isFalse();
  }

  @Test
  void aStoreThatDeletesNothingIsGivenOnlySoManyNotes() throws IOException {
    var kept = new LinkedHashSet<>(List.of(Tenancy.MARKED));
    Witness hoarder =
        (_, notes) -> {
          kept.addAll(notes);
          kept.remove(Tenancy.ADD_ONLY);
          return completedFuture(List.copyOf(kept));
        };
    LongStream.range(1, Tally.MAX_NOTES).mapToObj(Tenancy::tallyNote).forEach(kept::add);
    new TallyFile(dir.resolve("own")).write(Tally.MAX_NOTES);
    Tally tally = open("own", hoarder);
    assertThat(tally.exchange(GROUP, List.of())).isCompleted();
    change(tally);
    change(tally);

    assertThat(kept).hasSize(Tally.MAX_NOTES + 1);
  }

  @Test
  void aPlaceWithoutTheMarkIsGivenNoNote() throws IOException {
    Tally tally = start("own");
    store.removeMark(new StoreId(GROUP, 1));
    change(tally);

    assertThat(notes()).containsExactly(Tenancy.tallyNote(1));
  }

  @Test
  void aStartWaitsForOneListingAndHasRaisedTheTallyByThen() throws IOException {
    var asked = new ArrayList<List<String>>();
    Witness watched =
        (group, notes) -> {
          asked.add(notes);
          return exchange(group, notes);
        };

    assertThat(open("own", watched).exchange(GROUP, List.of())).isCompleted();
    assertThat(asked).filteredOn(notes -> !notes.contains(Tenancy.ADD_ONLY)).hasSize(1);
    assertThat(notes()).containsExactly(Tenancy.tallyNote(1), Tenancy.MARKED);
  }

  private void change(Tally tally) {
    position++;
    nowMs += Tally.PERIOD_MS;
    tally.tick(GROUP, nowMs);
  }

  private void copy() throws IOException {
    Files.copy(dir.resolve("own"), dir.resolve("copy"));
  }

  private Tally start(String file) throws IOException {
    Tally tally = open(file, this::exchange);
    assertThat(tally.exchange(GROUP, List.of())).isCompleted();
    return tally;
  }

  private boolean starts(String file) throws IOException {
    return !open(file, this::exchange).exchange(GROUP, List.of()).isCompletedExceptionally();
  }

  private Tally open(String file, Witness notes) throws IOException {
    return new Tally(
        new TallyFile(dir.resolve(file)),
        notes,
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
      if (full && !notes.isEmpty()) {
        throw new IOException("no space left");
      }
      return completedFuture(store.tenancy().exchangeNotes(group, notes));
    } catch (IOException e) {
      return failedFuture(e);
    }
  }
}
