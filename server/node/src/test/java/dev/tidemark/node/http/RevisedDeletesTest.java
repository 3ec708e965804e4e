package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.search.ClientSearch;
import dev.tidemark.wire.Lines;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The node is full, and has a row for each id that starts with p. */
class RevisedDeletesTest {
  private static final class FullNode extends SampleService {
    @Override
    public CompletableFuture<Long> write(String collection, Lines rows, Arrival arrival) {
      return rows.findsRows()
          ? super.write(collection, rows, arrival)
          : CompletableFuture.failedFuture(new TidemarkException(ErrorCode.NO_ROOM, "full"));
    }

    @Override
    public CompletableFuture<byte[]> search(ClientSearch search) {
      List<String> ids = ((SearchRequest) search.request()).ids();
      long total = ids.stream().filter(id -> id.startsWith("p")).count();
      return CompletableFuture.completedFuture(
          Json.write(Map.of("version", 1, "through", 1, "total", total, "hits", List.of())));
    }
  }

  /** A key that was refused is refused again before any worker has read its body. */
  @Test
  void aBodyIsReadWithinTheLimitsOfARequest() {
    String deep = "[".repeat(10_000) + "]".repeat(10_000);
    try (var server = new TestServer(new FullNode())) {
      String body = "{\"id\":\"p\",\"_delete\":true,\"_if\":" + deep + "}";
      assertThat(server.send("POST /v1/collections/shop/rows", body).status()).isEqualTo(503);
    }
  }

  /** A long value that was built would get the first refusal, as a long id does. */
  @ParameterizedTest
  @CsvSource({"p, %s, 200", "p%s, short, 503"})
  void noLongStringIsBuilt(String id, String note, int status) {
    String body =
        ("{\"note\":[\"" + note + "\"],\"id\":\"" + id + "\",\"_delete\":true,\"_revision\":2}")
            .formatted("x".repeat(1 << 20));
    try (var server = new TestServer(new FullNode())) {
      assertThat(server.send("POST /v1/collections/shop/rows", body).status()).isEqualTo(status);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1500 | {'id':'p','_delete':true,'_revision':2}       | 200
          1    | {'id':'p0','_delete':true,'_revision':3}      | 200
          1    | {'id':'absent','_delete':true}                | 200
          0    | {'id':'absent','_delete':true,'_if':[]}       | 200
          1500 | {'id':'absent','_delete':true,'_revision':2}  | 503
          999  | {'id':'absent','_delete':true,'_revision':2}  | 503
          1    | {'id':'p','_revision':2}                      | 503
          0    | {'id':'p','_delete':true}                     | 503
          1    | {'id':                                        | 503
          """)
  void onlyDeletesThatLeaveNoNewRevisionGetASecondAttempt(int found, String last, int status) {
    String body =
        IntStream.range(0, found)
            .mapToObj("{'id':'p%d','_delete':true,'_revision':2}\n"::formatted)
            .collect(Collectors.joining("", "", last));
    try (var server = new TestServer(new FullNode())) {
      assertThat(server.send("POST /v1/collections/shop/rows", body.replace('\'', '"')).status())
          .isEqualTo(status);
    }
  }
}
