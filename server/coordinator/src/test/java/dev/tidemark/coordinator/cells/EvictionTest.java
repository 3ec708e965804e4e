package dev.tidemark.coordinator.cells;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.Witness;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.LeaseNote;
import dev.tidemark.store.Tenancy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

public class EvictionTest {
  private static final CompletableFuture<List<String>> DOWN = failedFuture(new IOException());

  private static final CompletableFuture<Boolean> UNKNOWN_QUESTION =
      failedFuture(new TidemarkException(ErrorCode.METHOD_NOT_ALLOWED, "no such method"));

  private CompletableFuture<List<String>> notes = DOWN;

  /** Its lease has a clock that stands still, and so never ends. */
  public static Eviction evictionOf(
      Witness store, BooleanSupplier hasStore, List<LongSupplier> clocks) {
    var lease =
        new StoreLease(store, new LeaseNote("c1", LeaseNote.DEFAULT), List.of(() -> 0), () -> 0);
    return new Eviction(store, lease, hasStore, clocks);
  }

  @Test
  void aRunningClusterGoesOnWithoutItsStoreButNotOnceThatIsAnothers() {
    var eviction = evictionOf((_, _) -> notes, () -> true, List.of());
    notes = completedFuture(List.of(Tenancy.MARKED));
    eviction.tick(7, List.of(), 0);
    notes = DOWN;
    eviction.tick(7, List.of(), 5_000);
    assertThat(eviction.obstacle()).isEmpty();

    notes = completedFuture(List.of(Tenancy.EVICTED));
    eviction.tick(7, List.of(), 10_000);
    assertThat(eviction.obstacle()).isPresent();
    assertThat(eviction.exchange(7, List.of())).isCompletedExceptionally();
  }

  @Test
  void itListsTheNotesOnlyUntilItsMembersAreOnRecordAndThenRarely() {
    var sent = new ArrayList<List<String>>();
    var eviction =
        evictionOf(
            (_, added) -> {
              if (!added.contains(Tenancy.FIND_ONLY)) {
                sent.add(added);
              }
              return notes;
            },
            () -> true,
            List.of());
    List<Member> replaced = List.of(new Member("c1", "a:1", 1));
    List<String> record = List.of("1 c1=a:1");

    eviction.tick(7, List.of(), 0);
    notes = completedFuture(List.of(Tenancy.MARKED));
    eviction.tick(7, List.of(), 10_000);
    eviction.tick(7, List.of(), 20_000);
    eviction.tick(7, replaced, 30_000);
    eviction.tick(7, replaced, 40_000);
    eviction.tick(7, replaced, 400_000);
    notes = completedFuture(List.of(Tenancy.EVICTED));
    eviction.tick(7, replaced, 410_000);

    assertThat(sent).isEqualTo(List.of(List.of(), List.of(), record, record));
    assertThat(eviction.obstacle()).isPresent();
  }

  @Test
  void aBareMountPointDoesNotSayThatNoMemberWasReplacedUnlessThereIsNoStoreYet() {
    notes = completedFuture(List.of());
    assertThat(evictionOf((_, _) -> notes, () -> false, List.of()).exchange(7, List.of()))
        .isCompletedWithValue(List.of());
    assertThat(evictionOf((_, _) -> notes, () -> true, List.of()).exchange(7, List.of()))
        .isCompletedExceptionally();
  }

  @Test
  void oneThatHasSleptAnswersOnlyAfterALookThatBeganSince() {
    var clock = new AtomicLong();
    var eviction = evictionOf((_, _) -> notes, () -> true, List.of(clock::get));
    notes = new CompletableFuture<>();
    eviction.tick(7, List.of(), 0);
    clock.addAndGet(Eviction.SLEEP_MS);
    notes.complete(List.of(Tenancy.MARKED));
    assertThat(eviction.obstacle()).isPresent();

    eviction.tick(7, List.of(), 1);
    clock.addAndGet(Eviction.SLEEP_MS - 1);
    assertThat(eviction.obstacle()).isEmpty();
    clock.addAndGet(Eviction.SLEEP_MS);
    assertThat(eviction.obstacle()).isPresent();
  }

  @Test
  void oneThatIsUpgradedDuringAStoreOutageAnswersThoughTheOthersDoNotKnowTheQuestion() {
    var eviction = evictionOf((_, _) -> DOWN, () -> true, List.of());
    eviction.tick(7, List.of(), 0);
    eviction.askIfUnsure(() -> UNKNOWN_QUESTION);
    assertThat(eviction.obstacle()).as("an upgraded member's obstacle").isEmpty();
  }

  @Test
  void aSilentMemberVouchesForNobodyAndAnOldOneForNobodyWhoHasSlept() {
    var clock = new AtomicLong();
    var eviction = evictionOf((_, _) -> DOWN, () -> true, List.of(clock::get));
    eviction.askIfUnsure(() -> failedFuture(new TidemarkException(ErrorCode.UNAVAILABLE, "down")));
    assertThat(eviction.obstacle()).isPresent();

    clock.addAndGet(Eviction.SLEEP_MS);
    eviction.askIfUnsure(() -> UNKNOWN_QUESTION);
    assertThat(eviction.obstacle()).isPresent();
  }

  @Test
  void oneOnAnEmptyDirectoryIsNotSureBeforeItHasSeenTheMarkedStore() {
    var hasCaughtUp = new AtomicBoolean();
    var eviction = evictionOf((_, _) -> notes, hasCaughtUp::get, List.of());
    eviction.tick(7, List.of(), 0);
    notes = completedFuture(List.of()); // A bare mount point.
    eviction.tick(7, List.of(), 10_000);
    assertThat(eviction.isSure()).isFalse();

    hasCaughtUp.set(true);
    assertThat(eviction.obstacle()).isPresent();
    notes = completedFuture(List.of(Tenancy.MARKED));
    eviction.tick(7, List.of(), 10_001);
    assertThat(eviction.obstacle()).isEmpty();
  }

  @Test
  void aFounderIsSureUntilItSleeps() {
    var clock = new AtomicLong();
    var eviction = evictionOf((_, _) -> DOWN, () -> false, List.of(clock::get));
    eviction.founded();
    assertThat(eviction.isSure()).isTrue();

    clock.addAndGet(Eviction.SLEEP_MS);
    eviction.tick(7, List.of(), 0);
    eviction.founded();
    assertThat(eviction.isSure()).isFalse();
  }

  @Test
  void withoutTheStoreItTakesTheWordOfAMemberThatIsSure() {
    var eviction = evictionOf((_, _) -> DOWN, () -> true, List.of());
    eviction.tick(7, List.of(), 0);
    eviction.askIfUnsure(() -> completedFuture(false));
    assertThat(eviction.obstacle()).isPresent();

    eviction.askIfUnsure(() -> completedFuture(true));
    assertThat(eviction.obstacle()).isEmpty();
  }
}
