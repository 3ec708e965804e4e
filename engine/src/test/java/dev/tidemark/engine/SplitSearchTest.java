package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A search that other threads help with. */
class SplitSearchTest extends ShelfTest {
  private static final SearchRequest OAK = SearchRequest.builder().query("oak").build();

  private final SplittableRandom random = new SplittableRandom(1);
  private ShopSamples samples;
  private Slice slice;

  @BeforeEach
  void sealManySegments() {
    samples = new ShopSamples(random, shelf.spec());
    for (int i = 0; i < 12; i++) {
      shelf.seal(samples.batch(40));
    }
    slice = shelf.slice();
  }

  @Test
  void theAnswerIsTheSameWhoeverTakesWhichSegments() {
    var helped = new AtomicInteger();
    IdleCores fickle =
        (most, job) -> {
          for (int i = 0; i < most; i++) {
            helped.incrementAndGet();
            job.run(Shelf::noDeadline, HeapAllowance.unlimited(), () -> random.nextInt(4) > 0);
          }
        };
    for (int i = 0; i < 100; i++) {
      SearchRequest request = samples.search().toBuilder().explain(true).build();
      assertThat(search(request, fickle)).isEqualTo(shelf.search(slice, request));
    }
    assertThat(helped).hasValueGreaterThan(100);
  }

  @Test
  void aHelpersFailureIsTheSearchs() {
    IdleCores cramped = (_, job) -> job.run(Shelf::noDeadline, new HeapAllowance(0), () -> true);
    assertThatThrownBy(() -> search(OAK, cramped)).isInstanceOf(HeapAllowance.Exceeded.class);
  }

  @Test
  void aSearchThatFailsStillWaitsForItsHelpers() {
    var left = new AtomicBoolean();
    IdleCores slow =
        (_, job) -> {
          var begun = new CompletableFuture<Void>();
          Thread.ofPlatform()
              .start(
                  () ->
                      job.run(
                          Shelf::noDeadline,
                          HeapAllowance.unlimited(),
                          () -> {
                            begun.complete(null);
                            LockSupport.parkNanos(100_000_000);
                            left.set(true);
                            return false;
                          }));
          begun.join();
          throw new IllegalStateException("failed");
        };
    assertThatThrownBy(() -> search(OAK, slow)).hasMessage("failed");
    assertThat(left).isTrue();
  }

  @Test
  void aHelperThatComesLateDoesNothing() {
    var late = new ArrayList<IdleCores.Job>();
    search(OAK, (_, job) -> late.add(job));
    var began = new AtomicBoolean();
    late.getFirst().run(Shelf::noDeadline, HeapAllowance.unlimited(), () -> began.getAndSet(true));
    assertThat(began).isFalse();
  }

  private SearchResponse search(SearchRequest request, IdleCores cores) {
    return Query.compile(shelf.spec(), request)
        .answer(1, 1, round -> List.of(slowly(round, cores)));
  }

  /** It seems heavy until it has asked for help. */
  private Partial slowly(Query query, IdleCores cores) {
    var asked = new AtomicBoolean();
    return slice.search(
        query,
        query.shards(),
        () -> {
          LockSupport.parkNanos(asked.get() ? 0 : 500_000);
          return Shelf.noDeadline();
        },
        HeapAllowance.unlimited(),
        (most, job) -> {
          asked.set(true);
          cores.lend(most, job);
        });
  }
}
