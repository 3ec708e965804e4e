package dev.tidemark.bench.chaos.check;

import dev.tidemark.bench.chaos.history.Answer;
import dev.tidemark.bench.chaos.history.Ask;
import dev.tidemark.bench.chaos.history.Event;
import dev.tidemark.bench.chaos.history.Event.Caller;
import dev.tidemark.bench.chaos.history.Event.Calm;
import dev.tidemark.bench.chaos.history.Event.Created;
import dev.tidemark.bench.chaos.history.Event.Node;
import dev.tidemark.bench.chaos.history.Event.Nodes;
import dev.tidemark.bench.chaos.history.Event.Save;
import dev.tidemark.bench.chaos.history.Event.Search;
import dev.tidemark.bench.chaos.history.Event.Status;
import dev.tidemark.bench.chaos.history.Event.Written;
import dev.tidemark.bench.chaos.history.Exchange;
import dev.tidemark.bench.chaos.history.History;
import dev.tidemark.bench.chaos.history.Rows;
import dev.tidemark.wire.NodeEvent;
import dev.tidemark.wire.NodeEvent.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A short, faultless history, for tests to spoil. Times are in seconds.
 *
 * <p>Batch 1 puts rows 0 to 2 and is change 10, in version 5 as object a. Batch 2 rewrites row 1,
 * deletes row 2 and is change 20, in version 6 as object b. The faults are healed at 100.
 */
final class Story {
  static final String SHOP = "shop";
  static final Ask ALL = new Ask(null, 0, Rows.PRICES, List.of(), false, true, 10, null, 0);

  final List<Event> events = new ArrayList<>();
  final List<NodeEvent> log = new ArrayList<>();

  Story() {
    events.add(new Created(SHOP, 1));
    events.add(new Written(SHOP, 1, us(1), List.of(0, 1, 2), List.of()));
    events.add(new Save(SHOP, 1, false, ok(1), 10));
    events.add(status(4, 5, 10, Set.of("a")));
    search(5, first());
    events.add(new Written(SHOP, 2, us(10), List.of(1), List.of(2)));
    events.add(new Save(SHOP, 2, false, ok(10), 20));
    search(20, second());
    log(0, Kind.START, "");
    for (Kind kind : List.of(Kind.LOAD, Kind.LOADED, Kind.OPEN)) {
      log(2, kind, "a");
      log(11, kind, "b");
    }
    for (Kind kind : List.of(Kind.CLOSE, Kind.FREE, Kind.FREED)) {
      log(30, kind, "a");
    }
    events.add(new Calm(Set.of(SHOP), us(100), us(400)));
    settleAt(110);
  }

  /** Replaces all that was seen after healing. */
  void settleAt(long second) {
    events.removeIf(
        event ->
            event instanceof Nodes
                || (event instanceof Status status && status.exchange().sentUs() > us(100))
                || (event instanceof Search search && search.caller() == Caller.AUDIT));
    events.add(status(second, 6, 20, Set.of("b")));
    events.add(nodes(second, 40));
    events.add(new Search(SHOP, Caller.AUDIT, ALL, 0, 0, ok(second + 1), second()));
  }

  static Answer first() {
    return answer(5, 10, hit(0, 1), hit(1, 1), hit(2, 1));
  }

  static Answer second() {
    return answer(6, 20, hit(0, 1), hit(1, 2));
  }

  static Answer answer(long version, long through, Answer.Found... hits) {
    Map<String, Long> lots =
        Stream.of(hits)
            .collect(Collectors.groupingBy(hit -> Rows.lot(hit.batch()), Collectors.counting()));
    return new Answer(version, through, hits.length, List.of(hits), false, lots, null);
  }

  static Answer reading(Answer answer, String object, String analyzer, Integer... shards) {
    var read =
        new Answer.Reading(
            Stream.of(shards).map(shard -> List.of(shard, object.hashCode())).toList(),
            Map.of("n1", Set.of(object)),
            Set.of(analyzer));
    return new Answer(
        answer.version(),
        answer.through(),
        answer.total(),
        answer.hits(),
        false,
        answer.lots(),
        read);
  }

  static Answer.Found hit(int row, int batch) {
    return new Answer.Found(row, batch, 0, Rows.of(row, batch).checksum());
  }

  static Status status(long second, long version, long through, Set<String> objects) {
    return new Status(
        SHOP,
        ok(second),
        version,
        through,
        through,
        true,
        List.of(),
        Set.of("n1"),
        true,
        "standard",
        objects);
  }

  static Nodes nodes(long second, long residentBytes) {
    return new Nodes(ok(second), List.of(new Node("n1", true, 100, residentBytes, 0)));
  }

  void search(long second, Answer answer) {
    events.add(new Search(SHOP, Caller.PLAIN, ALL, 0, 0, ok(second), answer));
  }

  void refuse(long second, long minVersion, int status, boolean retryable, String code) {
    var exchange = new Exchange("n1", us(second), us(second + 1), status, retryable, code + ": no");
    events.add(new Search(SHOP, Caller.PLAIN, ALL, minVersion, 0, exchange, null));
  }

  void log(long second, Kind kind, String object) {
    log.add(new NodeEvent(second * 1_000, kind, "slice of " + object, List.of(object), 40));
    log.sort(Comparator.comparingLong(NodeEvent::timeMs));
  }

  static Exchange ok(long second) {
    return new Exchange("n1", us(second), us(second + 1), 200, false, null);
  }

  static long us(long seconds) {
    return seconds * 1_000_000;
  }

  /** Adds two batches that race after all else, and are saved as those changes. */
  void race(int row, long change, int otherRow, long otherChange) {
    events.add(new Written(SHOP, 3, us(500), List.of(row), List.of()));
    events.add(new Written(SHOP, 4, us(500), List.of(otherRow), List.of()));
    events.add(new Save(SHOP, 3, false, ok(500), change));
    events.add(new Save(SHOP, 4, false, ok(500), otherChange));
  }

  Verdict verdict() {
    return Judge.of(new History(events, Map.of("n1", log)), Duration.ZERO);
  }

  Set<Rule> broken() {
    return verdict().breaches().keySet();
  }
}
