package dev.tidemark.bench.prices;

import dev.tidemark.api.Headers;
import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.check.Auditor.Depth;
import dev.tidemark.bench.prices.NodePool.Peer;
import dev.tidemark.model.TidemarkException;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Times one saved write until every entry answers with it. Each entry is sent a look-up of one of
 * the write's rows with {@code min_change}, so freshness includes one search.
 *
 * <p>Every answer names the collection's entries anew. A new entry is then asked too. One that
 * fails is asked again, for as long as other nodes still name it.
 */
final class FreshnessProbe {
  /** A look-up gives up this soon, to notice that its entry has gone. */
  private static final Duration LIMIT = Duration.ofMillis(500);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(10);

  /** Told of each write that was served, on its lane's thread. */
  interface Listener {
    void served(String collection, long change, long due, long savedAt, String lastEntry);
  }

  private final Lane lane;
  private final ShopState shop;
  private final ShopSearch lookup;
  private final long change;
  private final long due;
  private final long savedAt = System.nanoTime();
  private final Runnable ended;
  private final List<String> answered = new ArrayList<>();
  private int underWay;
  private boolean anyFailed;

  FreshnessProbe(Lane lane, ShopState shop, int row, long change, long due, Runnable ended) {
    this.lane = lane;
    this.shop = shop;
    this.lookup = ShopSearch.lookup(List.of(row));
    this.change = change;
    this.due = due;
    this.ended = ended;
  }

  /** Asks those that have yet to answer, or ends if there is none. */
  void askEntries() {
    List<String> missing = shop.entries().stream().filter(url -> !answered.contains(url)).toList();
    if (missing.isEmpty()) {
      lane.meters.freshness().finished(shop.name(), WriteCall.KIND, due);
      lane.listener.served(shop.name(), change, due, savedAt, answered.getLast());
      ended.run();
    } else if (shop.history.lost.include(change)) {
      ended.run();
    } else if (lane.schedule.isGraceOver()) {
      lane.meters.freshness().neverFinished(shop.name(), WriteCall.KIND, due);
      ended.run();
    } else {
      var peers = new ArrayList<>(lane.pool.peers(missing));
      if (anyFailed) {
        peers.add(lane.nodes.get(ThreadLocalRandom.current().nextInt(lane.nodes.size())));
      }
      anyFailed = false;
      underWay = peers.size();
      peers.forEach(peer -> new Lookup(peer).start());
    }
  }

  private void lookupEnded() {
    if (--underWay > 0) {
      return;
    }
    if (!anyFailed || answered.containsAll(shop.entries())) {
      askEntries();
    } else {
      // A twentieth of the wait so far, so that probes don't feed an overload.
      long pause = RETRY_PAUSE.toNanos() + (System.nanoTime() - savedAt) / 20;
      Runnable again = lane.meters.tally().guarded(this::askEntries);
      var _ = lane.pool.loop.schedule(again, pause, TimeUnit.NANOSECONDS);
    }
  }

  /** One attempt, at one node. */
  private final class Lookup extends RetriedCall {
    private final Peer peer;
    private final AnswerJudge.Asked asked = shop.judge.ask(lookup, change);
    private boolean sent;

    Lookup(Peer peer) {
      super(lane.pool, lane.meters.tally(), "probe", LIMIT);
      this.peer = peer;
    }

    @Override
    List<List<Peer>> choices() {
      return List.of(List.of(peer));
    }

    @Override
    FullHttpRequest request() {
      sent = true;
      lane.meters.tally().count("probes");
      SearchRequest search = asked.request().timeoutMs((int) LIMIT.toMillis()).build();
      FullHttpRequest request = post(shop.searchPath, Json.write(search));
      request.headers().add(Headers.WANT_ENTRIES, "1");
      return request;
    }

    @Override
    boolean isOutOfTime() {
      return sent;
    }

    @Override
    void succeeded(byte[] body, HttpHeaders headers) {
      SearchResponse answer = Json.readReply(body, SearchResponse.class);
      shop.judge.answered(asked, answer, Depth.HITS, () -> {});
      shop.learnEntries(headers.get(Headers.ENTRIES));
      answered.add(peer.url);
      lookupEnded();
    }

    @Override
    void failed(TidemarkException failure) {
      shop.judge.unanswered(asked);
      anyFailed = true;
      lookupEnded();
    }
  }
}
