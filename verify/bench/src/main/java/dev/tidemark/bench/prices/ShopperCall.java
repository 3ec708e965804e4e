package dev.tidemark.bench.prices;

import dev.tidemark.api.Headers;
import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.check.Auditor.Depth;
import dev.tidemark.bench.prices.NodePool.Peer;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.model.TidemarkException;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One of the workload's searches. It names no change, so nothing tells the cluster to hurry for it.
 * Its <i>staleness</i> is how long the first write that its answer lacks had been due when the
 * search was sent.
 */
final class ShopperCall extends RetriedCall {
  private static final Duration PATIENCE = Duration.ofMillis(75);
  private static final Duration LIMIT = Duration.ofMillis(SearchRequest.DEFAULT_TIMEOUT_MS);

  private final Lane lane;
  private final ShopState shop;
  private final String kind;
  private final AnswerJudge.Asked asked;
  private final Depth depth;
  private final boolean versioned;
  private final long due;
  private final long sentAt = System.nanoTime();
  private final Runnable ended;

  ShopperCall(
      Lane lane,
      ShopState shop,
      Workload.Searches settings,
      RandomGenerator random,
      long due,
      Runnable ended) {
    super(lane.pool, lane.meters.tally(), "search", PATIENCE);
    ShopSearch search = ShopSearch.draw(shop.dataset, random);
    this.lane = lane;
    this.shop = shop;
    this.kind = search.kind();
    this.asked = shop.judge.ask(search, 0);
    this.depth = random.nextDouble() < settings.scannedShare() ? Depth.SCAN : Depth.HITS;
    this.versioned = random.nextDouble() >= settings.unversionedShare();
    this.due = due;
    this.ended = ended;
  }

  @Override
  List<List<Peer>> choices() {
    return List.of(lane.pool.peers(shop.entries()), lane.nodes);
  }

  @Override
  FullHttpRequest request() {
    SearchRequest.Builder search = versioned ? asked.request() : asked.request().minVersion(0);
    FullHttpRequest request = post(shop.searchPath, Json.write(search.build()));
    if (shop.takeTurnToAskForEntries()) {
      request.headers().add(Headers.WANT_ENTRIES, "1");
    }
    return request;
  }

  @Override
  boolean isOutOfTime() {
    return Clock.isPast(due + LIMIT.toNanos());
  }

  @Override
  void succeeded(byte[] body, HttpHeaders headers) {
    lane.meters.searches().finished(shop.name(), kind, due);
    ended.run();
    shop.learnEntries(headers.get(Headers.ENTRIES));
    SearchResponse answer = Json.readReply(body, SearchResponse.class);
    long through = answer.through();
    shop.judge.answered(asked, answer, depth, () -> timeStaleness(through));
  }

  @Override
  void failed(TidemarkException failure) {
    lane.meters.searches().neverFinished(shop.name(), kind, due);
    ended.run();
    lane.meters.tally().failed("search", failure);
    shop.judge.unanswered(asked);
  }

  private void timeStaleness(long through) {
    long firstLacking = shop.history.firstDueAfter(through).orElse(sentAt);
    lane.meters.staleness().took(shop.name(), "search", due, sentAt - firstLacking);
  }
}
