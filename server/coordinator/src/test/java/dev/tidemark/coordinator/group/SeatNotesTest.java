package dev.tidemark.coordinator.group;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.cells.EvictionTest;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import dev.tidemark.store.Tenancy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeatNotesTest {
  private static final long GROUP = 7;
  private static final List<Member> FOUNDERS =
      Stream.of("c1=a:1", "c2=b:1", "c3=c:1").map(Member::parse).toList();
  private static final Member SECOND = FOUNDERS.getLast().replacedBy("d:1");
  private static final Member RIVAL = FOUNDERS.getLast().replacedBy("e:1");
  private static final Member THIRD = SECOND.replacedBy("f:1");

  private ObjectStore store;
  private boolean lists = true;
  private boolean full;
  private boolean blank;
  private Runnable beforeSeating = () -> {};

  @BeforeEach
  void markStore(@TempDir Path dir) throws IOException {
    store = ObjectStore.open(dir.toString());
    store.mark(new StoreId(GROUP, 1));
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void aGroupThatKnowsItsMembersListsOnlyOnce() {
    for (Member[] known : new Member[][] {{}, {SECOND}, {THIRD}}) {
      lists = true;
      consult(known);
      lists = false;
      assertThat(consult(known)).containsExactly(known);
    }
  }

  @Test
  void everyOlderRosterLearnsOfTheLastReplacement() {
    consult();
    consult(SECOND);
    consult(THIRD);

    for (int start = 0; start < 2; start++) {
      assertThat(consult()).contains(THIRD);
      assertThat(consult(SECOND)).contains(THIRD);
      assertThat(consult(RIVAL)).contains(THIRD);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesTheLoserOfTwoThatTookASeatAtOnce(boolean winnerListsFirst) {
    beforeSeating = () -> consult(winnerListsFirst ? SECOND : RIVAL);
    consult(winnerListsFirst ? RIVAL : SECOND);

    assertThat(consult(SECOND)).contains(RIVAL);
  }

  @Test
  void aReplacementThatAnEarlierReleaseRecordedIsFound() {
    exchange(GROUP, List.of("1 c3=d:1")).join();

    assertThat(consult()).containsExactly(SECOND);
    assertThat(consult()).containsExactly(SECOND);
  }

  @Test
  void aStoreThatFillsUpHoldsOnlyANewMember() {
    consult();
    full = true;
    assertThat(consult(SECOND)).containsExactly(SECOND);

    blank = true;
    assertThatThrownBy(() -> consult(SECOND)).hasMessageContaining("has not recorded");
  }

  @Test
  void notesInAPlaceWithoutTheMarkDoNotCount() throws IOException {
    consult();
    store.removeMark(new StoreId(GROUP, 1));

    assertThatThrownBy(this::consult).hasMessageContaining("has no mark");
  }

  private List<Member> consult(Member... replacements) {
    var notes = new SeatNotes(this::exchange, FOUNDERS, () -> blank);
    return EvictionTest.evictionOf(notes, () -> true, List.of())
        .consult(GROUP, List.of(replacements))
        .join();
  }

  private CompletableFuture<List<String>> exchange(long group, List<String> notes) {
    boolean adds = notes.contains(Tenancy.ADD_ONLY);
    assertThat(lists || adds || notes.contains(Tenancy.FIND_ONLY)).as("no listing").isTrue();
    if (adds) {
      Runnable meanwhile = beforeSeating;
      beforeSeating = () -> {};
      meanwhile.run();
    }
    try {
      return completedFuture(
          adds && full ? List.of(Tenancy.MARKED) : store.tenancy().exchangeNotes(group, notes));
    } catch (IOException e) {
      return failedFuture(e);
    }
  }
}
