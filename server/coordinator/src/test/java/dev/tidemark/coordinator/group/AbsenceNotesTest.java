package dev.tidemark.coordinator.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.cells.Eviction;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import dev.tidemark.wire.Reach;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a real store, behind the same witnesses as in a coordinator. */
class AbsenceNotesTest {
  private static final long GROUP = 7;
  private static final List<Member> MEMBERS =
      Stream.of("c1=a:1", "c2=b:1", "c3=c:1").map(Member::parse).toList();
  private static final Attendance AWAY = new Attendance(Set.of("c3"), Set.of(), Map.of());
  private static final Attendance TICKETED =
      new Attendance(Set.of("c3"), Set.of(), Map.of("c3", 5L));

  private ObjectStore store;
  private long nowMs;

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
  void onlyALongAbsenceGetsATicketWhichStandsOnlyOnceItIsCommitted() {
    AbsenceNotes leader = newProcess();
    assertThat(leader.review(AWAY, _ -> false)).isEmpty();
    nowMs += AbsenceNotes.RECORD_AFTER_MS;
    assertThat(leader.review(AWAY, _ -> true)).as("of one that is back").isEmpty();
    Map<String, Long> tickets = leader.review(AWAY, _ -> false);
    assertThat(tickets).containsOnlyKeys("c3");
    assertThat(excusedAfterARestart(tickets)).isEmpty();
  }

  @Test
  void aTicketIsDroppedOnlyOnceItNoLongerStands() {
    assertThat(newProcess().review(TICKETED, _ -> false)).isEqualTo(TICKETED.tickets());
    assertThat(excusedAfterARestart(TICKETED.tickets())).containsExactly("c3");

    AbsenceNotes nextLeader = newProcess();
    assertThat(nextLeader.review(TICKETED, _ -> true)).isEqualTo(TICKETED.tickets());
    assertThat(excusedAfterARestart(TICKETED.tickets())).isEmpty();
    assertThat(nextLeader.review(TICKETED, _ -> true)).isEmpty();
  }

  @Test
  void aForcedStartEndsOnlyTheTicketsThatItHasLost() {
    var _ = newProcess().review(TICKETED, _ -> false);
    for (Attendance left : List.of(TICKETED, AWAY)) {
      AbsenceNotes forced = newProcess();
      for (int round = 0; !forced.endLost(roundWith(left.tickets())); round++) {
        assertThat(round).isLessThan(2);
        nowMs += AbsenceNotes.ASK_AGAIN_MS;
      }
      assertThat(excusedAfterARestart(TICKETED.tickets())).isEqualTo(left.tickets().keySet());
    }
  }

  private Set<String> excusedAfterARestart(Map<String, Long> tickets) {
    AbsenceNotes restarted = newProcess();
    assertThat(restarted.excused(roundWith(tickets))).as("before it has asked").isEmpty();
    return restarted.excused(roundWith(tickets));
  }

  private static RollCall roundWith(Map<String, Long> tickets) {
    var status =
        new MemberStatus(
            MEMBERS.getFirst(),
            GROUP,
            1,
            new LogEnd(1, 1),
            RejoinGuard.Stage.HELD,
            false,
            false,
            false,
            Set.of(),
            Set.of(),
            0,
            MEMBERS,
            false,
            new Fitness(0, 0, Reach.Count.NONE),
            tickets);
    return new RollCall(List.of("c1", "c2", "c3"), Map.of("c1", status));
  }

  private AbsenceNotes newProcess() {
    var seats = new SeatNotes(this::exchange, MEMBERS, () -> false);
    var witness = new Eviction(seats, () -> true, () -> false);
    witness.consult(GROUP, MEMBERS).join();
    return new AbsenceNotes(witness, () -> GROUP, () -> nowMs);
  }

  private CompletableFuture<List<String>> exchange(long group, List<String> notes) {
    try {
      return CompletableFuture.completedFuture(store.tenancy().exchangeNotes(group, notes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
