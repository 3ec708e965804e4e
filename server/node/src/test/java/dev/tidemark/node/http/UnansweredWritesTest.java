package dev.tidemark.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.node.http.UnansweredWrites.Size;
import dev.tidemark.node.http.UnansweredWrites.Turn;
import dev.tidemark.node.http.UnansweredWrites.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The index against a model that compares each call with every earlier write. */
class UnansweredWritesTest {
  private static final List<String> COLLECTIONS = List.of("shop", "shop/a", "shop/b", "shops");

  /** Without ids, it is about any row. */
  private record Sent(
      int number, String collection, @Nullable String key, @Nullable List<Integer> ids, Turn turn) {
    boolean precedes(Sent later) {
      return number < later.number
          && (later.collection.equals(collection) || later.collection.startsWith(collection + "/"));
    }

    boolean holdsUp(Sent later) {
      return precedes(later)
          && (later.ids == null
              ? !ids.isEmpty()
              : (key == null || !key.equals(later.key))
                  && !Collections.disjoint(Set.copyOf(ids), later.ids));
    }
  }

  private static byte[] body(List<Integer> ids) {
    return ids.stream()
        .map(id -> "{\"id\": \"" + id + "\"}")
        .collect(Collectors.joining("\n"))
        .getBytes(UTF_8);
  }

  private static Sent send(UnansweredWrites writes, int number, Random random) {
    String collection = COLLECTIONS.get(random.nextInt(COLLECTIONS.size()));
    if (random.nextInt(10) == 0) {
      return new Sent(number, collection, null, null, writes.ofAnyRow(collection));
    }
    String key = random.nextBoolean() ? null : "k" + random.nextInt(4);
    List<Integer> ids =
        (random.nextInt(40) == 0
                ? random.ints(1_100, 0, 3_000)
                : random.ints(random.nextInt(4), 0, 12))
            .boxed()
            .toList();
    return new Sent(number, collection, key, ids, writes.add(collection, key, body(ids)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 100_000})
  void aCallWaitsForJustTheWritesThatTheModelNames(int maxIndexedRows) {
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      var writes = new UnansweredWrites(maxIndexedRows);
      var open = new ArrayList<Sent>();
      for (int step = 0; step < 400; step++) {
        if (open.isEmpty() || random.nextInt(100) < 55) {
          open.add(send(writes, step, random));
        } else if (open.remove(random.nextInt(open.size())).turn() instanceof Write write) {
          write.end();
        }
        if (!open.isEmpty() && random.nextBoolean()) {
          Sent later = open.get(random.nextInt(open.size()));
          List<Sent> earlier = open.stream().filter(each -> each.ids() != null).toList();
          assertThat(later.turn().isFirst())
              .isEqualTo(earlier.stream().noneMatch(each -> each.precedes(later)));
          assertThat(Set.<Turn>copyOf(later.turn().heldUpBy().toList()))
              .as("seed %d, step %d", seed, step)
              .isEqualTo(
                  earlier.stream()
                      .filter(each -> each.holdsUp(later))
                      .map(Sent::turn)
                      .collect(Collectors.toSet()));
          assertThat(writes.size().indexedRows()).isLessThanOrEqualTo(maxIndexedRows);
        }
      }
      for (Sent each : open) {
        if (each.turn() instanceof Write write) {
          write.end();
        }
      }
      assertThat(writes.size()).isEqualTo(new Size(0, 0));
    }
  }

  @Test
  void aSmallWriteIsComparedWithNoneOfThoseThatWait() {
    var writes = new UnansweredWrites(1_000);
    for (int round = 0; round < 2; round++) {
      var open = new ArrayList<Write>();
      for (int id = 0; id < 1_000; id++) {
        open.add(writes.add("shop", null, body(List.of(id))));
        assertThat(open.getLast().isFirst() || open.getLast().heldUpBy().findAny().isEmpty())
            .isTrue();
      }
      assertThat(writes.size()).isEqualTo(new Size(0, 1_000));
      open.forEach(Write::end);
    }
  }

  @Test
  void noWriteIsMissedWhileOtherThreadsIndexIt() {
    var writes = new UnansweredWrites();
    var random = new Random(1);
    var last = new ConcurrentHashMap<Integer, Integer>();
    var turns = new ArrayList<CompletableFuture<?>>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int step = 0; step < 5_000; step++) {
        int number = step;
        List<Integer> ids = random.ints(2, 0, 300).distinct().boxed().toList();
        Write write = writes.add("shop", null, body(ids));
        Runnable save =
            () -> {
              try {
                write.heldUpBy().forEach(other -> other.answered.join());
                for (int id : ids) {
                  assertThat(last.getOrDefault(id, -1)).isLessThan(number);
                  last.put(id, number);
                }
              } finally {
                write.end();
              }
            };
        turns.add(CompletableFuture.runAsync(save, threads));
      }
    }
    turns.forEach(CompletableFuture::join);
    assertThat(writes.size()).isEqualTo(new Size(0, 0));
  }
}
