package dev.tidemark.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tidemark.api.DeleteRequest;
import dev.tidemark.api.Edit;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.Limits;
import dev.tidemark.api.Row;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.Wait;
import dev.tidemark.node.search.ClientSearch;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Lines;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Deletes by filter. It finds the matches among all rows that were saved before the call, and saves
 * one write that deletes each of them on the condition that it still matches. So a row that another
 * writer changes meanwhile is judged as the catalog orders the two.
 */
final class FilteredDeletes {
  /** Stands in when nothing matches, so that the call still has a change and a receipt. */
  private static final String ANY_ID = "-";

  private static final int WAIT_FOR_SAVED_MS = 30_000;

  /** How often a draft is asked whether it is blocked, while a search waits for it. */
  private static final long LOOK_MS = 500;

  private final HttpService service;

  /** The bytes of all the lines that are being put together or saved. */
  private final Semaphore room = new Semaphore(Limits.MAX_WRITE_BYTES);

  FilteredDeletes(HttpService service) {
    this.service = service;
  }

  CompletableFuture<Long> delete(Request request) {
    DeleteRequest delete = DeleteRequest.read(request.body());
    Arrival arrival = request.writeArrival();
    SourcePosition source = request.source();
    return CompletableFuture.supplyAsync(
        () -> {
          // A write that was hung up on could otherwise be saved after the search, and outlive
          // this.
          Failures.await(service.afterFences(request.collection()));
          var lines = new ByteArrayOutputStream();
          try {
            Call.Matched matched;
            try {
              matched = match(request.collection(), delete, lines);
            } catch (CompletionException | TidemarkException e) {
              var any = new Lines(lineFor(ANY_ID, delete), Json.write(delete), source);
              return refuse(request.collection(), any, arrival, Failures.refusal(e));
            }
            var write =
                new Lines(
                    lines.toByteArray(),
                    Json.write(delete),
                    source,
                    matched,
                    request.ageMicros(),
                    null);
            return service.write(request.collection(), write, arrival).join();
          } finally {
            room.release(lines.size());
          }
        },
        Thread::startVirtualThread);
  }

  /** As for any other call, a refusal stands only once it is fenced and no twin came before. */
  private long refuse(String collection, Lines any, Arrival arrival, TidemarkException refusal) {
    if (!refusal.code().judgesTheCall()) {
      throw refusal;
    }
    service.call(new Call.Fence(collection, List.of(arrival.key()))).join();
    try {
      return Failures.await(service.write(collection, any, arrival.asQuestion()));
    } catch (TidemarkException why) {
      throw why.code() == ErrorCode.STALE_TOKEN ? refusal : why;
    }
  }

  private static byte[] lineFor(String id, DeleteRequest delete) {
    return Row.deleteOf(id)
        .with(new Edit(false, List.of(), Edit.NO_REVISION, delete.filter()))
        .line();
  }

  /**
   * A draft that lacks memory cannot be searched, and this may be the write that makes it fit. It
   * is saved with its filter alone, and a worker finds the matches ({@code TightDraftTest}).
   */
  private Call.Matched match(String collection, DeleteRequest delete, ByteArrayOutputStream lines) {
    CollectionSpec spec = service.call(new Call.Describe(collection)).join().spec();
    delete.check(spec);
    CollectionStatus status = service.call(new Call.Status(collection)).join();
    Wait blocked = status.blocked();
    if (DraftName.isDraft(collection) && blocked != null && blocked.cause() == Wait.Cause.MEMORY) {
      add(lineFor(ANY_ID, delete), lines, 0);
      return Call.Matched.nowhere(status.id());
    }
    findLines(collection, status.saved(), delete, lines);
    return new Call.Matched(status.id(), status.saved(), spec.history());
  }

  private void findLines(
      String collection, long saved, DeleteRequest delete, ByteArrayOutputStream lines) {
    SearchRequest.Builder search =
        SearchRequest.builder()
            .filter(delete.filter())
            .select(List.of())
            .minChange(saved)
            .timeoutMs(WAIT_FOR_SAVED_MS);
    // Too many matches are refused by a count, before any node lists them.
    requireFew(pageOf(collection, search.limit(0).build(), saved).total());
    search.limit(Limits.MAX_HITS);
    SearchResponse page;
    do {
      page = pageOf(collection, search.build(), saved);
      requireFew(page.total());
      for (Hit hit : page.hits()) {
        add(lineFor(hit.id(), delete), lines, page.total());
      }
      search.cursor(page.cursor()).minVersion(page.version());
    } while (page.cursor() != null && page.hits().size() >= Limits.MAX_HITS);
    if (lines.size() == 0) {
      add(lineFor(ANY_ID, delete), lines, page.total());
    }
  }

  /**
   * A draft may never come to serve all that it has saved. The search would wait for that, and be
   * repeated, for ever ({@code RebuildTest}).
   */
  private SearchResponse pageOf(String collection, SearchRequest search, long saved) {
    var ended = new AtomicBoolean();
    CompletableFuture<byte[]> page =
        service.search(new ClientSearch(collection, search, 0, ended::get, search.limit() > 0));
    try {
      while (DraftName.isDraft(collection)
          && !page.thenApply(_ -> true).completeOnTimeout(false, LOOK_MS, MILLISECONDS).join()) {
        CollectionStatus status = service.call(new Call.Status(collection)).join();
        Wait blocked = status.blocked();
        if (blocked != null && blocked.permanent() && status.current().through() < saved) {
          throw new TidemarkException(
              ErrorCode.CONFLICT,
              "the draft is blocked, so delete by id, or make it again: " + blocked.message());
        }
      }
      return Json.readReply(page.join(), SearchResponse.class);
    } finally {
      ended.set(true);
    }
  }

  private void add(byte[] line, ByteArrayOutputStream lines, long matches) {
    if (lines.size() + line.length >= Limits.MAX_WRITE_BYTES) {
      throw tooMany(matches);
    }
    if (!room.tryAcquire(line.length + 1)) {
      throw new TidemarkException(ErrorCode.OVERLOADED, "other deletes by filter are under way");
    }
    lines.writeBytes(line);
    lines.write('\n');
  }

  private static void requireFew(long matches) {
    if (matches > Limits.MAX_BATCH_ROWS) {
      throw tooMany(matches);
    }
  }

  private static TidemarkException tooMany(long matches) {
    return new TidemarkException(
        ErrorCode.TOO_LARGE,
        ("%d rows match, and one change takes at most %d, or %d bytes of their ids with the filter"
                + " for each. Nothing was deleted: use a narrower or shorter filter")
            .formatted(matches, Limits.MAX_BATCH_ROWS, Limits.MAX_WRITE_BYTES));
  }
}
