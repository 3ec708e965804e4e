package dev.tidemark.bench.chaos.load;

import dev.tidemark.api.EngineAnswer;
import dev.tidemark.api.EngineQuery;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.ShardView;
import dev.tidemark.api.Sort;
import dev.tidemark.bench.chaos.history.Answer;
import dev.tidemark.bench.chaos.history.Answer.Found;
import dev.tidemark.bench.chaos.history.Ask;
import dev.tidemark.bench.chaos.history.Event;
import dev.tidemark.bench.chaos.history.Event.Caller;
import dev.tidemark.bench.chaos.history.Exchange;
import dev.tidemark.bench.chaos.history.Recorder;
import dev.tidemark.bench.chaos.history.Rows;
import dev.tidemark.bench.conformance.Samples;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.TidemarkException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Sends searches of every kind, and records them. */
final class Reader implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(7);
  private static final int AUDIT_PAGE = 1_000;

  private final Front front;
  private final Recorder recorder;
  private final TidemarkClient client;

  Reader(Front front) {
    this.front = front;
    this.recorder = front.recorder();
    this.client = TidemarkClient.builder(front.urls()).build();
  }

  /** One visitor's search, or run of pages. */
  void visit(Shelf shelf, RandomGenerator dice) {
    if (shelf.samples != null) {
      readBack(shelf, Ask.SUM, 0, dice);
      return;
    }
    // Few different questions, so that entries are often asked the same at one version.
    int low = dice.nextInt(2) * 400;
    int kind = dice.nextInt(100);
    Ask ask =
        kind < 35
            ? Ask.CENSUS
            : kind < 65
                ? Ask.text(dice.nextInt(3), low, low + 600)
                : kind < 80
                    ? Ask.lookUp(dice.ints(4, 0, shelf.rows.get()).distinct().boxed().toList())
                    : Ask.sorted(low, low + 100, 5);
    long minVersion = dice.nextBoolean() ? shelf.newestVersion.get() : 0;
    SearchRequest.Builder request = request(ask).minVersion(minVersion).explain(kind < 3);
    if (kind >= 94) {
      int stallMs = dice.nextInt(30) == 0 ? 4_000 : 150;
      page(shelf, Caller.PLAIN, ask, request.pin(kind >= 97), 4, Duration.ofMillis(stallMs));
    } else if (dice.nextInt(5) == 0) {
      throughClient(shelf, ask);
    } else {
      send(shelf, Caller.PLAIN, front.anyNode(), ask, request.build());
    }
  }

  void readBack(Shelf shelf, Ask ask, long change, RandomGenerator dice) {
    long minVersion = dice.nextBoolean() ? shelf.newestVersion.get() : 0;
    if (shelf.samples != null) {
      sum(shelf, shelf.samples, Caller.PLAIN, front.anyNode(), minVersion, change);
      return;
    }
    send(
        shelf,
        Caller.PLAIN,
        front.anyNode(),
        ask,
        request(ask).minChange(change).minVersion(minVersion).build());
  }

  /** Whether one search was answered. */
  boolean wake(Shelf shelf) {
    return send(shelf, Caller.PLAIN, front.anyNode(), Ask.CENSUS, request(Ask.CENSUS).build())
        .isPresent();
  }

  /** Asks every node for a count, and reads every row once. */
  void audit(Shelf shelf) {
    Samples samples = shelf.samples;
    if (samples != null) {
      front.urls().forEach(url -> sum(shelf, samples, Caller.AUDIT, url, 0, 0));
      return;
    }
    for (String url : front.urls()) {
      send(shelf, Caller.AUDIT, url, Ask.CENSUS, request(Ask.CENSUS).explain(true).build());
    }
    Ask all = Ask.sorted(0, Rows.PRICES, AUDIT_PAGE);
    page(shelf, Caller.AUDIT, all, request(all).pin(true), Integer.MAX_VALUE, Duration.ZERO);
  }

  private void page(
      Shelf shelf,
      Caller caller,
      Ask first,
      SearchRequest.Builder request,
      int pages,
      Duration pause) {
    Ask ask = first;
    for (int page = 0; page < pages; page++) {
      SearchRequest sent = request.build();
      SearchResponse response = send(shelf, caller, front.anyNode(), ask, sent).orElse(null);
      if (response == null || response.cursor() == null || response.hits().isEmpty()) {
        return;
      }
      long pinnedAt = !sent.pin() || page > 0 ? ask.pinnedAt() : response.version();
      ask = ask.nextPage(found(response.hits().getLast()), pinnedAt);
      request
          .cursor(response.cursor())
          .minVersion(sent.pin() || sent.minVersion() == 0 ? 0 : response.version());
      Clock.sleep(pause);
    }
  }

  private Optional<SearchResponse> send(
      Shelf shelf, Caller caller, String url, Ask ask, SearchRequest request) {
    Front.Reply reply =
        front.send("POST", url, shelf.path() + "/search", Json.write(request), PATIENCE);
    Optional<SearchResponse> response = reply.as(SearchResponse.class);
    response.ifPresent(it -> shelf.newestVersion.accumulateAndGet(it.version(), Math::max));
    recorder.record(
        new Event.Search(
            shelf.name,
            caller,
            ask,
            request.minVersion(),
            request.minChange(),
            reply.exchange(),
            response.map(Reader::answer).orElse(null)));
    return response;
  }

  private void sum(
      Shelf shelf, Samples samples, Caller caller, String url, long minVersion, long minChange) {
    var query =
        new EngineQuery(
            samples.kind.query(), minVersion, minChange, SearchRequest.DEFAULT_TIMEOUT_MS);
    Front.Reply reply =
        front.send("POST", url, shelf.path() + "/query", Json.write(query), PATIENCE);
    Optional<Answer> answer = reply.as(EngineAnswer.class).map(Reader::answer);
    answer.ifPresent(it -> shelf.newestVersion.accumulateAndGet(it.version(), Math::max));
    recorder.record(
        new Event.Search(
            shelf.name,
            caller,
            Ask.SUM,
            minVersion,
            minChange,
            reply.exchange(),
            answer.orElse(null)));
  }

  private static Answer answer(EngineAnswer answer) {
    long sum = answer.result() == null ? -1 : answer.result().tree().asLong(-1);
    return new Answer(answer.version(), answer.through(), sum, List.of(), false, Map.of(), null);
  }

  private void throughClient(Shelf shelf, Ask ask) {
    long seen = shelf.newestThroughClient.get();
    long sentUs = recorder.nowUs();
    Answer answer = null;
    Exchange exchange;
    try {
      answer = answer(client.search(shelf.name, request(ask).build()));
      exchange = new Exchange("the Java client", sentUs, recorder.nowUs(), 200, false, null);
      shelf.newestThroughClient.accumulateAndGet(answer.version(), Math::max);
    } catch (TidemarkException e) {
      exchange = Exchange.of(sentUs, recorder.nowUs(), e);
    }
    recorder.record(
        new Event.Search(shelf.name, Caller.JAVA_CLIENT, ask, seen, 0, exchange, answer));
  }

  private static SearchRequest.Builder request(Ask ask) {
    return SearchRequest.builder()
        .text(ask.word() == null ? null : "w" + ask.word())
        .filter(
            ask.maxPrice() == Rows.PRICES && ask.minPrice() == 0
                ? List.of()
                : List.of(Filter.between("price", ask.minPrice(), ask.maxPrice())))
        .ids(ask.rows().isEmpty() ? null : ask.rows().stream().map(Rows::id).toList())
        .sort(ask.byPrice() ? List.of(Sort.asc("price")) : List.of())
        .facets(ask.facets() ? List.of("lot") : List.of())
        .limit(ask.limit());
  }

  private static Answer answer(SearchResponse response) {
    var lots = new TreeMap<String, Long>();
    response
        .facets()
        .getOrDefault("lot", List.of())
        .forEach(lot -> lots.put(lot.value().toString(), lot.count()));
    return new Answer(
        response.version(),
        response.through(),
        response.total(),
        response.hits().stream().map(Reader::found).toList(),
        response.cursor() != null,
        lots,
        response.explain() == null ? null : reading(response.explain()));
  }

  private static Found found(Hit hit) {
    Rows.Stored row = hit.row().as(Rows.Stored.class);
    var whole =
        new Rows.Stored(hit.id(), row.title(), row.price(), row.lot(), row.batch(), row.pad());
    return new Found(Rows.number(hit.id()), (int) row.batch(), hit.score(), whole.checksum());
  }

  private static Answer.Reading reading(List<ShardView> shards) {
    var read = new Answer.Reading(new ArrayList<>(), new TreeMap<>(), new TreeSet<>());
    for (ShardView shard : shards) {
      var objects = new ArrayList<String>();
      for (ShardView.SegmentView segment : shard.segments()) {
        objects.add(segment.object());
        for (ShardView.IndexView index : segment.indexes()) {
          objects.add(index.object());
          read.analyzers().add(Watcher.analyzer(index.settings()));
        }
      }
      read.views().add(List.of(shard.shard(), objects.hashCode()));
      read.objects()
          .computeIfAbsent(String.valueOf(shard.node()), _ -> new TreeSet<>())
          .addAll(objects);
    }
    return read;
  }

  @Override
  public void close() {
    client.close();
  }
}
