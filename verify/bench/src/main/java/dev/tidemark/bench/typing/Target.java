package dev.tidemark.bench.typing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Json;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Parallel;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.State;
import java.time.Duration;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One of the benchmark's collections. */
record Target(TidemarkClient client, String name) {
  private static final int LOADERS = 4;

  /** Makes it anew, in place of any that an earlier run left. */
  void load(String fields, int rows, int batchRows, IntFunction<String> line) {
    if (client.admin().collections().stream().anyMatch(each -> each.name().equals(name))) {
      client.admin().drop(name);
    }
    String definition = "{\"shards\": 16, \"copies\": 1, \"fields\": " + fields + "}";
    client.admin().create(name, Json.read(definition.getBytes(UTF_8), CreateRequest.class));
    Parallel.forEach(
        IntStream.iterate(0, from -> from < rows, from -> from + batchRows).boxed().toList(),
        LOADERS,
        from -> save(IntStream.range(from, Math.min(rows, from + batchRows)), line));
  }

  long save(IntStream rows, IntFunction<String> line) {
    byte[] lines = rows.mapToObj(line).collect(Collectors.joining()).getBytes(UTF_8);
    return client.write(name, lines, UUID.randomUUID().toString());
  }

  /** Waits until it has stayed settled for a while, as compaction goes on after a pause. */
  CollectionStatus awaitCalm(Duration calm) {
    Duration poll = Duration.ofMillis(200);
    do {
      if (!Clock.await(Duration.ofHours(1), poll, this::isSettled)) {
        throw new IllegalStateException(name + " has not settled in an hour");
      }
    } while (Clock.await(calm, poll, () -> !isSettled()));
    return client.admin().status(name);
  }

  private boolean isSettled() {
    return client.admin().status(name).state() == State.SETTLED;
  }
}
