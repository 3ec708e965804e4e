package dev.tidemark.node.search;

import dev.tidemark.api.Checks;
import dev.tidemark.api.EngineQuery;
import dev.tidemark.api.SearchCall;
import dev.tidemark.core.entry.Part;
import dev.tidemark.core.keeper.HeatMeter;
import dev.tidemark.core.keeper.SliceAt;
import dev.tidemark.core.keeper.UsageMeter;
import dev.tidemark.core.keeper.ViewKeeper;
import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.engine.Loosening;
import dev.tidemark.engine.search.Queries;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.load.Engines;
import dev.tidemark.node.load.ParkedSlices;
import dev.tidemark.node.load.View;
import dev.tidemark.wire.Codec;
import dev.tidemark.wire.Method;
import dev.tidemark.wire.Outcomes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Searches the views that an entry names, exactly those, under a reference to each one's slice. */
public final class ShardServer implements Turns.Cores {
  /**
   * All that one search wants of this node. Its cursor, if any, is the engine's own.
   *
   * @param length of the tail on top of the views
   * @param round how far each search has loosened. Release 0.6.0 sends nothing for the first.
   * @param listsIds see {@link ClientSearch#listsIds}
   */
  public record Request(
      String collection,
      List<SliceId> views,
      long length,
      Lease.@Nullable Id lease,
      SearchCall search,
      List<Loosening> round,
      long timeoutMs,
      boolean listsIds) {}

  /** One part for each of the views, and how many searches wait here. */
  public record Reply(List<Part<ShardResult>> parts, int backlog) {}

  public static final Method<Request, Reply> SEARCH =
      new Method<>(40, Codec.of(Request.class), PackedReply.CODEC);

  public static final Method<Lease, Boolean> LEASE = Method.of(46, Lease.class, Boolean.class);

  /**
   * A search that has come to this node.
   *
   * @param forPeer whether what is found goes to another node
   */
  record Ask(
      String node,
      String collection,
      long length,
      Function<CollectionSpec, EngineSearch> compile,
      boolean forPeer,
      long deadlineNanos,
      BooleanSupplier unwanted) {
    void requireWanted() {
      if (System.nanoTime() - deadlineNanos >= 0 || unwanted.getAsBoolean()) {
        throw new TidemarkException(ErrorCode.TIMEOUT, "the search waited too long on " + node);
      }
    }
  }

  /**
   * How long a follower that is still opening holds a search, before the entry asks another copy.
   */
  private static final long HOLD_MS = 10;

  private final String self;
  private final ParkedSlices parked;
  private final ViewKeeper<View> keeper;
  private final Engines engines;
  private final EngineMerges merges;
  private final SearchThreads threads;

  public ShardServer(
      String self,
      ViewKeeper<View> keeper,
      Engines engines,
      EngineMerges merges,
      ParkedSlices parked,
      SearchThreads threads) {
    this.parked = parked;
    this.self = self;
    this.keeper = keeper;
    this.engines = engines;
    this.merges = merges;
    this.threads = threads;
  }

  @Override
  public boolean haveRoomFor(String collection) {
    return threads.hasRoomFor(collection);
  }

  @Override
  public long arrived(String collection) {
    HeatMeter.Demand demand = keeper.demandOf(collection);
    if (demand == null) {
      return 0;
    }
    demand.arrived();
    return demand.usualMicros();
  }

  @Override
  public void started(String collection, long waitedMs) {
    HeatMeter.Demand demand = keeper.demandOf(collection);
    if (demand != null) {
      demand.started(waitedMs);
    }
  }

  /**
   * Checks a call against its collection, and gives it to that collection's engine.
   *
   * @param level the feature level whose rules it starts by. Only its entry's counts, since nodes
   *     learn of a level at different moments.
   */
  EngineSearch compile(
      CollectionSpec spec, SearchCall call, List<Loosening> round, boolean listsIds, int level) {
    if (spec.opaque() != (call instanceof EngineQuery)) {
      throw Checks.bad(
          spec.opaque()
              ? "%s is served by the engine %s, which takes POST .../query"
                  .formatted(spec.name(), spec.engine())
              : spec.name() + " has the built-in engine, which takes POST .../search");
    }
    if (call instanceof EngineQuery opaque) {
      return new ProcessSearch(engines.beside(spec), merges, spec, opaque.query());
    }
    Queries queries = Queries.compile(spec, call).inRound(round);
    if (round.isEmpty() && level < FeatureLevels.THIRD) {
      queries = queries.ofFeatureLevel2();
    }
    return new BuiltInSearch(call, listsIds ? queries.listingIds() : queries, threads);
  }

  UsageMeter usage() {
    return keeper.usage();
  }

  /** Takes an entry's lease. Any command that follows the reply finds it in force. */
  public CompletableFuture<Boolean> take(Lease lease) {
    keeper.post(() -> keeper.lease(lease));
    return CompletableFuture.completedFuture(true);
  }

  /** Serves another node. */
  CompletableFuture<Reply> serve(Request request, long leftMs) {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(leftMs);
    return serve(
        new Ask(
            self,
            request.collection(),
            request.length(),
            spec ->
                compile(
                    spec,
                    request.search(),
                    request.round(),
                    request.listsIds(),
                    FeatureLevels.SECOND),
            true,
            deadlineNanos,
            () -> false),
        request.views(),
        request.lease());
  }

  /** With a lease, a view that is no longer open is read from the disk. */
  CompletableFuture<Reply> serve(Ask ask, List<SliceId> views, Lease.@Nullable Id lease) {
    CompletableFuture<List<Part<ShardResult>>> parts;
    if (lease == null || views.size() == 1) {
      parts = search(ask, views, lease);
    } else {
      List<CompletableFuture<List<Part<ShardResult>>>> each =
          views.stream().map(one -> search(ask, List.of(one), lease)).toList();
      parts =
          CompletableFuture.allOf(each.toArray(CompletableFuture[]::new))
              .thenApply(_ -> each.stream().map(one -> one.join().getFirst()).toList());
    }
    return parts.thenApply(found -> new Reply(found, threads.backlog(ask.collection())));
  }

  private CompletableFuture<List<Part<ShardResult>>> search(
      Ask ask, List<SliceId> views, Lease.@Nullable Id lease) {
    List<SliceAt<View>> slices;
    try {
      slices = keeper.acquire(ask.collection(), views, ask.length(), lease);
    } catch (TidemarkException notHeld) {
      return lease == null
          ? searchOnceOpen(ask, views, notHeld)
          : Outcomes.orElse(
              searchParked(ask, views.getFirst(), lease).thenApply(List::of),
              ErrorCode.VIEW_NOT_HELD,
              () -> searchOnceOpen(ask, views, notHeld));
    }
    return searchHeld(ask, views, slices);
  }

  /**
   * A route names a follower ahead of its report, so it may be a moment short of ready, or of the
   * length.
   */
  private CompletableFuture<List<Part<ShardResult>>> searchOnceOpen(
      Ask ask, List<SliceId> views, TidemarkException notHeld) {
    var opened = new CompletableFuture<Boolean>();

    if (!keeper.awaitOpen(ask.collection(), views, ask.length(), () -> opened.complete(true))) {

      return CompletableFuture.failedFuture(notHeld);
    }
    if (!keeper.holds(ask.collection(), views, ask.length())) {
      CompletableFuture.delayedExecutor(HOLD_MS, TimeUnit.MILLISECONDS)
          .execute(
              () -> {
                if (!keeper.holds(ask.collection(), views, ask.length())) {
                  opened.complete(false);
                }
              });
    }
    return opened
        .thenApply(_ -> keeper.acquire(ask.collection(), views, ask.length()))
        .thenComposeAsync(slices -> searchHeld(ask, views, slices))
        .copy();
  }

  private CompletableFuture<List<Part<ShardResult>>> searchHeld(
      Ask ask, List<SliceId> views, List<SliceAt<View>> slices) {
    // An Error must fail the future like anything else, or the search is never answered and its
    // slices are never freed (FailedSearchTest).
    return CompletableFuture.completedFuture(slices.getFirst().slice().spec())
        .thenCompose(
            spec -> ask.compile().apply(spec).search(new EngineSearch.Work(ask, slices, views)))
        .whenComplete((_, _) -> slices.forEach(each -> each.slice().release()));
  }

  private CompletableFuture<Part<ShardResult>> searchParked(
      Ask ask, SliceId views, Lease.Id lease) {
    var page = new ParkedPage(ask, views.shards(), parked, threads);
    long leftMs = TimeUnit.NANOSECONDS.toMillis(ask.deadlineNanos() - System.nanoTime());
    keeper.post(() -> keeper.readParked(lease, views, leftMs, page));
    return page.result;
  }
}
