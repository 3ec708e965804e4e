package dev.tidemark.coordinator.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AbsenceNotesTest {
  private static final Attendance AWAY = new Attendance(Set.of("c3"), Set.of(), Map.of());

  private final List<String> stored = new ArrayList<>();
  private long nowMs;
  private final AbsenceNotes notes = new AbsenceNotes(this::exchange, () -> 1, () -> nowMs);

  @Test
  void onlyALongAbsenceIsRecordedAndOnlyOnceItsTicketIsCommitted() {
    assertThat(notes.review(AWAY, _ -> false)).isEmpty();
    nowMs += AbsenceNotes.RECORD_AFTER_MS;
    assertThat(notes.review(AWAY, _ -> true)).as("of one that is back").isEmpty();
    Map<String, Long> tickets = notes.review(AWAY, _ -> false);
    assertThat(tickets).containsOnlyKeys("c3");
    assertThat(stored).isEmpty();

    var ticketed = new Attendance(AWAY.absent(), Set.of(), tickets);
    assertThat(notes.review(ticketed, _ -> false)).isEqualTo(tickets);
    nowMs += AbsenceNotes.ASK_AGAIN_MS;
    assertThat(notes.review(ticketed, _ -> true)).isEqualTo(tickets);
    assertThat(stored).containsExactly("absent-" + tickets.get("c3"), "back-" + tickets.get("c3"));
    assertThat(notes.review(ticketed, _ -> true)).isEmpty();
  }

  private CompletableFuture<List<String>> exchange(long unusedGroup, List<String> more) {
    stored.addAll(more);
    return CompletableFuture.completedFuture(List.copyOf(stored));
  }
}
