package dev.tidemark.bench.chaos.load;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.bench.chaos.history.Event;
import dev.tidemark.bench.chaos.history.Exchange;
import dev.tidemark.bench.chaos.history.Turn;
import dev.tidemark.bench.run.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The only writer of one small collection, which it patches, publishes with other shards, and rolls
 * back. Each call is sent until it is acknowledged, and a write races each publish and rollback.
 */
final class Publisher {
  private static final Duration PATIENCE = Duration.ofSeconds(4);
  private static final int ROWS = 30;

  private final Front front;
  private final String name;
  private final String path;
  private final SplittableRandom dice;
  private final BooleanSupplier abandoned;
  private final List<String> checkpoints = new ArrayList<>();
  private int turns;
  private volatile boolean created;

  Publisher(Front front, String name, SplittableRandom dice, BooleanSupplier abandoned) {
    this.front = front;
    this.name = name;
    this.path = "/v1/collections/" + name;
    this.dice = dice;
    this.abandoned = abandoned;
  }

  void step() {
    if (!created) {
      created =
          insist(dice, "PUT", path, Map.of("shards", 2, "fields", Map.of("a", "long", "b", "long")))
              .isPresent();
      return;
    }
    record(write().get());
    switch (dice.nextInt(4)) {
      case 0 -> checkpoint("c" + dice.nextInt(3));
      case 1 -> {
        if (!checkpoints.isEmpty()) {
          String checkpoint = checkpoints.get(dice.nextInt(checkpoints.size()));
          raceWithAWrite(
              () ->
                  saved(
                      new Turn.Rollback(checkpoint),
                      insist(
                          dice,
                          "POST",
                          path + "/rollback",
                          Map.of("checkpoint", checkpoint),
                          key())));
        }
      }
      default -> publish(path + "/drafts/d" + dice.nextInt(2));
    }
    Clock.sleep(Duration.ofMillis(dice.nextInt(500)));
  }

  private void checkpoint(String checkpoint) {
    if (insist(dice, "PUT", path + "/checkpoints/" + checkpoint, Map.of()).isPresent()) {
      checkpoints.add(checkpoint);
      note(new Turn.Checkpoint(checkpoint));
    }
  }

  private void publish(String draft) {
    var made = new Turn.Draft(dice.nextInt(5) > 0, dice.nextInt(4) > 0, dice.nextInt(1, 6));
    insist(
        dice,
        "PUT",
        draft,
        Map.of(
            "from",
            made.fromCurrent() ? "current" : "empty",
            "follow",
            made.follow(),
            "shards",
            made.shards()));
    note(made);
    record(write().get());
    var put = new Turn.Put(dice.nextInt(ROWS), ++turns, true);
    if (insist(dice, "POST", draft + "/rows", line(put), key()).isEmpty()) {
      insist(dice, "DELETE", draft, Map.of());
      return;
    }
    note(put);
    String[] key = key();
    Supplier<Optional<Front.Reply>> publish =
        () -> insist(dice, "POST", draft + "/publish", Map.of("min_rows_share", 0), key);
    // An earlier attempt may have gone through. Once the draft is gone, its key tells.
    raceWithAWrite(
        () ->
            saved(
                new Turn.Publish(),
                publish
                    .get()
                    .or(
                        () -> {
                          insist(dice, "DELETE", draft, Map.of());
                          return publish.get();
                        })));
  }

  private void raceWithAWrite(Supplier<Optional<Event.Turned>> call) {
    var write = CompletableFuture.supplyAsync(write(), Thread::startVirtualThread);
    Stream.concat(call.get().stream(), write.join().stream())
        .sorted(Comparator.comparingLong(Event.Turned::change))
        .forEach(front.recorder()::record);
  }

  /** Draws a write, which any thread may then send. */
  private Supplier<Optional<Event.Turned>> write() {
    int row = dice.nextInt(ROWS);
    Turn turn =
        dice.nextBoolean() ? new Turn.Put(row, ++turns, false) : new Turn.Patch(row, ++turns);
    String[] key = key();
    SplittableRandom own = dice.split();
    return () -> saved(turn, insist(own, "POST", path + "/rows", line(turn), key));
  }

  private static Map<String, Object> line(Turn turn) {
    return switch (turn) {
      case Turn.Put put -> Map.of("id", "" + put.row(), "a", put.value(), "b", put.value());
      case Turn.Patch patch -> Map.of("id", "" + patch.row(), "_patch", true, "b", patch.value());
      default -> throw new IllegalArgumentException(turn + " is no write");
    };
  }

  private String[] key() {
    return new String[] {"Idempotency-Key", name + "-" + ++turns};
  }

  private Optional<Event.Turned> saved(Turn turn, Optional<Front.Reply> reply) {
    return reply
        .flatMap(it -> it.as(WriteResponse.class))
        .map(it -> new Event.Turned(name, turn, it.change()));
  }

  private void record(Optional<Event.Turned> turned) {
    turned.ifPresent(front.recorder()::record);
  }

  private void note(Turn turn) {
    front.recorder().record(new Event.Turned(name, turn, 0));
  }

  /**
   * Gives up only if the run ends, or on a draft that is gone, has no room or met a forced start.
   */
  private Optional<Front.Reply> insist(
      RandomGenerator random, String method, String what, Object body, String... headers) {
    boolean ofDraft = what.contains("/drafts/");
    while (!abandoned.getAsBoolean()) {
      Duration patience =
          random.nextInt(6) == 0 ? Duration.ofMillis(random.nextInt(2, 60)) : PATIENCE;
      Front.Reply reply =
          front.send(method, front.anyNode(), what, Json.write(body), patience, headers);
      Exchange exchange = reply.exchange();
      if (ofDraft && (exchange.refusedAs("not_found") || exchange.refusedAs("no_room"))) {
        break;
      }
      front.recorder().record(new Event.Operation(method + " " + what, exchange));
      if (exchange.succeeded()) {
        return Optional.of(reply);
      }
      if (exchange.refusedAsBeforeABreak()) {
        break;
      }
      Clock.sleep(Duration.ofMillis(random.nextInt(200)));
    }
    return Optional.empty();
  }

  /** Reads all the rows from any node. One thread may do so beside the steps. */
  void view() {
    Clock.sleep(Duration.ofMillis(50));
    if (!created) {
      return;
    }
    Front.Reply reply =
        front.send(
            "POST", front.anyNode(), path + "/search", Json.write(Map.of("limit", ROWS)), PATIENCE);
    front
        .recorder()
        .record(
            reply
                .as(SearchResponse.class)
                .<Event>map(it -> viewed(it, reply.exchange()))
                .orElse(new Event.Operation("a search of " + name, reply.exchange())));
  }

  private Event.Viewed viewed(SearchResponse answer, Exchange exchange) {
    var rows = new TreeMap<Integer, List<Integer>>();
    for (Hit hit : answer.hits()) {
      JsonNode row = hit.row().tree();
      rows.merge(
          Integer.valueOf(hit.id()),
          List.of(row.path("a").asInt(-1), row.path("b").asInt(-1)),
          (_, _) -> List.of());
    }
    return new Event.Viewed(name, exchange.doneUs(), answer.version(), answer.through(), rows);
  }
}
