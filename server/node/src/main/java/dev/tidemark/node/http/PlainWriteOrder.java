package dev.tidemark.node.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tidemark.api.LineIds;
import dev.tidemark.engine.RowTable;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes on writes without a token in the order in which they came, if they share a row. Their
 * caller may have given the earlier one up unseen, since a proxy keeps its connection open or its
 * hang-up is late. If that one were overtaken, it would undo the newer ({@code
 * PlainWriteOrderTest}). A caller with tokens fences what it gives up, and so need not wait.
 */
final class PlainWriteOrder {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  /** These may undo any row, so they wait for all earlier writes. */
  private static final Set<String> OF_ANY_ROW =
      Set.of("delete_rows", "draft_delete_rows", "rollback");

  private record Place(String collection, long number) {}

  private final NavigableMap<Place, Write> unanswered =
      new ConcurrentSkipListMap<>(
          Comparator.comparing(Place::collection).thenComparingLong(Place::number));
  private final AtomicLong arrivals = new AtomicLong();

  Endpoint applyTo(Endpoint call) {
    return call.takesRows() || OF_ANY_ROW.contains(call.name())
        ? new Endpoint(
            call.name(),
            call.method(),
            call.path(),
            call.access(),
            request -> handle(call, request))
        : call;
  }

  private CompletableFuture<Reply> handle(Endpoint call, Request request) {
    if (request.writeToken() != null) {
      return call.handler().apply(request);
    }
    var place = new Place(request.collection(), arrivals.incrementAndGet());
    if (!call.takesRows()) {
      return turn(place, null, request).thenCompose(call.handler());
    }
    var write = new Write(request);
    unanswered.put(place, write);
    return turn(place, write, request)
        .thenCompose(call.handler())
        .whenComplete(
            (_, _) -> {
              unanswered.remove(place);
              write.answered.complete(true);
            });
  }

  /** Completes on the request's own event loop. */
  private CompletableFuture<Request> turn(Place place, @Nullable Write own, Request request) {
    List<Collection<Write>> earlier = before(place);
    return earlier.stream().allMatch(Collection::isEmpty)
        ? CompletableFuture.completedFuture(request)
        : CompletableFuture.runAsync(() -> await(earlier, own), Thread::startVirtualThread)
            .thenApplyAsync(_ -> request, request.origin().caller().channel().eventLoop());
  }

  /**
   * A collection's write reaches its drafts, so their writes wait for it. A draft's write changes
   * no other rows than its own, and a rebuild would hold up the live feed if that waited for it.
   */
  private List<Collection<Write>> before(Place place) {
    return Stream.of(place.collection(), DraftName.owner(place.collection()))
        .distinct()
        .map(
            name ->
                unanswered
                    .subMap(new Place(name, 0), true, new Place(name, place.number()), false)
                    .descendingMap()
                    .values())
        .toList();
  }

  private void await(List<Collection<Write>> earlier, @Nullable Write own) {
    long deadline = System.nanoTime() + LONGEST_WAIT.toNanos();
    if (earlier.stream()
        .flatMap(Collection::stream)
        .anyMatch(other -> other.holdsUp(own) && !other.isAnsweredBy(deadline))) {
      throw new TidemarkException(
          ErrorCode.OVERLOADED, "earlier writes of these rows are still under way on this node");
    }
  }

  private static final class Write {
    final CompletableFuture<Boolean> answered = new CompletableFuture<>();
    private final @Nullable String key;
    private final byte[] body;

    /**
     * Sorted, and read only once another call overlaps this. With 32 bits, any two large batches
     * would seem to share a row.
     */
    private long @Nullable [] idHashes;

    Write(Request request) {
      key = request.idempotencyKey();
      body = request.body();
    }

    /** Null stands for a call about any row. A repeat of this very write may overtake it. */
    boolean holdsUp(@Nullable Write later) {
      if (later == null) {
        return idHashes().length > 0;
      }
      return (key == null || !key.equals(later.key)) && intersect(idHashes(), later.idHashes());
    }

    boolean isAnsweredBy(long deadline) {
      return answered
          .copy()
          .completeOnTimeout(false, deadline - System.nanoTime(), NANOSECONDS)
          .join();
    }

    private synchronized long[] idHashes() {
      if (idHashes == null) {
        LongStream.Builder hashes = LongStream.builder();
        var _ =
            LineIds.read(
                body, id -> hashes.add(RowTable.hashOf(id.getBytes(StandardCharsets.UTF_8))));
        idHashes = hashes.build().sorted().toArray();
      }
      return idHashes;
    }

    private static boolean intersect(long[] some, long[] others) {
      return some.length > others.length
          ? intersect(others, some)
          : Arrays.stream(some).anyMatch(hash -> Arrays.binarySearch(others, hash) >= 0);
    }
  }
}
