package dev.tidemark.node.search;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.core.entry.Answer;
import dev.tidemark.core.entry.Ask;
import dev.tidemark.core.entry.Caller;
import dev.tidemark.core.entry.Entry;
import dev.tidemark.core.entry.Part;
import dev.tidemark.core.entry.Read;
import dev.tidemark.core.keeper.Directory;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.Query;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.relay.Forwarder;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Wire;
import java.util.ArrayList;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers clients' searches: as the entry where this node is one, and otherwise by forwarding. */
public final class SearchService {
  private final ReplyMemory replies = new ReplyMemory();
  private final Wire wire;
  private final Entry entry;
  private final Directory directory;
  private final ShardServer shards;
  private final Forwarder forwarder;

  public SearchService(
      Wire wire, Entry entry, Directory directory, ShardServer shards, Forwarder forwarder) {
    this.wire = wire;
    this.entry = entry;
    this.directory = directory;
    this.shards = shards;
    this.forwarder = forwarder;
  }

  /** Answers a client. */
  public CompletableFuture<SearchResponse> search(String collection, SearchRequest request) {
    PinnedCursor pinned = PinnedCursor.parse(request.cursor());
    if (pinned != null && !pinned.node().equals(wire.id())) {
      return forwarder.toPin(pinned.node(), collection, request);
    }
    return new Admitted(collection, request, pinned, true).start();
  }

  /** Answers a search that another node forwarded. It is never forwarded again. */
  public CompletableFuture<SearchResponse> serve(Forwarder.Request forwarded) {
    SearchRequest request = forwarded.search();
    return new Admitted(
            forwarded.collection(), request, PinnedCursor.parse(request.cursor()), false)
        .start();
  }

  /** One search, as the entry's state machine drives it. */
  private final class Admitted implements Caller<Partial> {
    private final CompletableFuture<SearchResponse> result = new CompletableFuture<>();
    private final String collection;
    private final SearchRequest request;
    private final Read read;
    private final boolean mayForward;
    private final long deadlineNanos;
    private @Nullable Query query;

    Admitted(
        String collection, SearchRequest given, @Nullable PinnedCursor pinned, boolean mayForward) {
      this.collection = collection;
      this.mayForward = mayForward;
      this.deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(given.timeoutMs());
      if (pinned == null) {
        Long seen = given.minVersion() == 0 ? null : given.minVersion();
        request = given;
        read = new Read.Current(seen, given.minChange(), given.pin());
      } else {
        request = given.toBuilder().cursor(pinned.position()).build();
        read = new Read.NextPage(pinned.id(), pinned.version());
      }
    }

    CompletableFuture<SearchResponse> start() {
      entry.search(collection, read, request.timeoutMs(), this, wire.nowMs());
      return result;
    }

    @Override
    public ShardSet prepare(CollectionSpec spec) {
      query = Query.compile(spec, request);
      return query.shards();
    }

    @Override
    public void send(Ask<Partial> ask) {
      var _ =
          dispatch(ask, Objects.requireNonNull(query))
              .whenComplete(
                  (reply, failure) -> {
                    if (failure == null) {
                      received(ask, reply);
                    } else {
                      ask.failed(Failures.refusal(failure));
                    }
                  });
    }

    private void received(Ask<Partial> ask, ShardServer.Reply reply) {
      long bytes = 0;
      for (Part<Partial> part : reply.parts()) {
        bytes += part.found().heapBytes();
      }
      if (replies.hold(bytes, result)) {
        ask.answered(reply.parts(), reply.backlog());
      } else {
        ask.failed(
            new TidemarkException(
                ErrorCode.OVERLOADED, "too many large answers are under way on " + wire.id()));
      }
    }

    private CompletableFuture<ShardServer.Reply> dispatch(Ask<Partial> ask, Query compiled) {
      if (ask.node().equals(wire.id())) {
        return shards.serve(collection, ask.views(), _ -> compiled, deadlineNanos);
      }
      NodeInfo node = directory.node(ask.node());
      if (node == null) {
        return CompletableFuture.failedFuture(
            new TidemarkException(ErrorCode.UNAVAILABLE, "no address is known for " + ask.node()));
      }
      long leftMs = Math.max(1, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()));
      var message = new ShardServer.Request(collection, ask.views(), request, leftMs);
      return wire.call(node.address(), ShardServer.SEARCH, message, leftMs);
    }

    @Override
    public void answer(Answer<Partial> answer) {
      var partials = new ArrayList<Partial>(answer.parts().size());
      for (Part<Partial> part : answer.parts()) {
        partials.add(request.explain() ? part.found().servedBy(part.node()) : part.found());
      }
      SearchResponse page =
          Objects.requireNonNull(query).merge(answer.version(), answer.through(), partials);
      result.complete(answer.cursor() == 0 ? page : pinned(page, answer.cursor()));
    }

    private SearchResponse pinned(SearchResponse page, long cursor) {
      if (page.cursor() == null) {
        entry.finishCursor(cursor);
        return page;
      }
      return new SearchResponse(
          page.version(),
          page.through(),
          page.total(),
          page.hits(),
          page.facets(),
          new PinnedCursor(page.cursor(), wire.id(), cursor, page.version()).toString(),
          page.explain());
    }

    @Override
    public void refuse(TidemarkException why) {
      result.completeExceptionally(why);
    }

    @Override
    public void forward() {
      if (mayForward) {
        var _ =
            forwarder
                .toEntry(collection, request)
                .whenComplete(
                    (response, failure) -> {
                      if (failure == null) {
                        result.complete(response);
                      } else {
                        result.completeExceptionally(Failures.unwrap(failure));
                      }
                    });
      } else {
        refuse(
            new TidemarkException(
                ErrorCode.VIEW_NOT_HELD,
                "node " + wire.id() + " is not an entry of " + collection));
      }
    }
  }
}
