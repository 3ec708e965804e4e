package dev.tidemark.client;

import static dev.tidemark.client.ScriptedNode.refuse;
import static dev.tidemark.client.ScriptedNode.reply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Headers;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A write is being refused and retried, and its caller has stopped waiting for it unseen. */
class WriteOrderTest {
  private static final byte[] OLD =
      "{\"id\": \"w\"}\n{\"part\": {\"id\": \"y\"}, \"id\": \"x\"}\n".getBytes(UTF_8);

  private final List<String> saved = new CopyOnWriteArrayList<>();
  private final AtomicInteger refusalsLeft = new AtomicInteger(Integer.MAX_VALUE);
  private final ScriptedNode node = new ScriptedNode(this::answer);
  private final TidemarkClient client = TidemarkClient.connect(node.url());
  private final CompletableFuture<Long> old = client.writeAsync("shop", OLD, "old");

  WriteOrderTest() throws IOException {}

  private void answer(HttpExchange call) throws IOException {
    boolean isOld = "old".equals(call.getRequestHeaders().getFirst(Headers.IDEMPOTENCY_KEY));
    if (isOld && refusalsLeft.getAndDecrement() > 0) {
      refuse(ErrorCode.UNAVAILABLE).take(call);
    } else {
      saved.add(isOld ? "old" : "new");
      reply(200, new WriteResponse(7)).take(call);
    }
  }

  private static long refused() {
    throw new TidemarkException(ErrorCode.UNAVAILABLE, "refused");
  }

  @AfterEach
  void close() {
    old.cancel(true);
    client.close();
    node.close();
  }

  static List<Consumer<TidemarkClient>> laterChanges() {
    Batch row = new Batch().put("x", Map.of());
    return List.of(
        client -> client.write("shop", row),
        client -> client.write("shop/nightly", row),
        client -> client.writeAsync("shop", row).join(),
        client -> client.delete("shop", List.of(Filter.eq("price", 1))),
        client -> client.admin().rollback("shop", "monday"),
        client -> {
          client.writeAsync("shop", row).cancel(true);
          client.write("shop", row);
        });
  }

  @ParameterizedTest
  @MethodSource("laterChanges")
  void aLaterChangeOfItsRowsComesAfterIt(Consumer<TidemarkClient> change) {
    CompletableFuture.allOf(old).cancel(true);
    refusalsLeft.set(4);
    change.accept(client);
    old.join();

    assertThat(saved.stream().distinct()).containsExactly("old", "new");
  }

  @Test
  void otherRowsAndCollectionsDoNotWait() {
    client.write("shop", new Batch().delete("y"));
    client.writeAsync("other", new Batch().delete("x")).join();

    assertThat(old).isNotDone();
  }

  @Test
  void aCallWhoseTurnNeverComesTimesOutUnsent() {
    var order = new WriteOrder(Duration.ofMillis(1));
    var _ = order.enqueue(WriteOrder.idsIn("[unreadable".getBytes(UTF_8)), _ -> 1);

    assertThatThrownBy(() -> order.awaitTurn(() -> Set.of("x"))).hasMessageContaining("not sent");
  }

  @Test
  void soDoesOneWhoseTurnComesTooLate() {
    var order = new WriteOrder(Duration.ofNanos(1));
    Supplier<Long> first =
        order.enqueue(WriteOrder.idsIn("[unreadable".getBytes(UTF_8)), _ -> refused());
    Supplier<Long> next = order.enqueue(Set.of("x"), _ -> 1);

    assertThatThrownBy(first::get).isInstanceOf(TidemarkException.class);
    assertThatThrownBy(next::get).hasMessageContaining("not sent");
  }

  @ParameterizedTest
  @CsvSource({"y, true", "z, false"})
  void aWritesTimeStartsAnewOnlyWhenOneThatItWaitsForIsSaved(String savedRow, boolean startsAnew) {
    Duration timeout = Duration.ofHours(1);
    var order = new WriteOrder(timeout);
    Supplier<Long> other = order.enqueue(Set.of(savedRow), _ -> 1);
    Supplier<Long> refused = order.enqueue(Set.of("x", "y"), _ -> refused());
    Supplier<Long> last = order.enqueue(Set.of("x"), deadline -> deadline);
    long enqueued = System.nanoTime();

    var _ = other.get();
    assertThatThrownBy(refused::get).hasMessage("refused");
    assertThat(last.get() - enqueued > timeout.toNanos()).isEqualTo(startsAnew);
  }
}
