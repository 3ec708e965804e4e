package dev.tidemark.bench.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.Ports;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Payload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two keepers, and a third stand-in that only passes calls on. */
class S3StandInTest {
  private final List<Integer> ports =
      List.of(Ports.next(Set.of()), Ports.next(Set.of()), Ports.next(Set.of()));
  private final List<S3StandIn> running = new ArrayList<>();

  @TempDir Path dir;

  @BeforeEach
  void start() throws IOException {
    List<String> all = ports.stream().map(port -> "127.0.0.1:" + port).toList();
    for (int port : ports) {
      var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port);
      running.add(
          new S3StandIn(
              address, "127.0.0.1:" + port, all.subList(0, 2), dir.resolve("at" + port), true));
    }
  }

  @AfterEach
  void stop() {
    running.forEach(S3StandIn::close);
    running.clear();
  }

  @Test
  void aFileIsNeverOverwrittenAndOutlivesARestart() throws Exception {
    assertThat(call(2, "PUT", "/b/cell/1", "first").statusCode()).isEqualTo(200);
    assertThat(call(0, "PUT", "/b/cell/1", "second").statusCode()).isEqualTo(412);
    stop();
    start();

    assertThat(call(1, "GET", "/b/cell/1", "").body()).isEqualTo("first");
    assertThat(call(2, "GET", "/b/cell/1", "", "Range", "bytes=1-99").body()).isEqualTo("irst");
    assertThat(call(2, "GET", "/b/cell/1", "", "Range", "bytes=5-9").statusCode()).isEqualTo(416);
    assertThat(call(2, "GET", "/b/cell/2", "").body()).contains("NoSuchKey");
  }

  @Test
  void aSignedBodyThatIsCutShortLeavesNothing() throws Exception {
    String[] signed = {"x-amz-decoded-content-length", "5"};
    String first = "3;chunk-signature=a\r\nabc\r\n";
    assertThat(call(2, "PUT", "/b/k", first, signed).statusCode()).isEqualTo(500);
    assertThat(call(2, "GET", "/b/k", "").statusCode()).isEqualTo(404);

    call(
        2,
        "PUT",
        "/b/k",
        first + "2;chunk-signature=b\r\nde\r\n0;chunk-signature=c\r\n\r\n",
        signed);
    assertThat(call(2, "GET", "/b/k", "").body()).isEqualTo("abcde");
  }

  @Test
  void listsAndDeletesSpanTheKeepers() throws Exception {
    for (int i = 0; i < 8; i++) {
      call(2, "PUT", "/b/cell/" + i, "x");
    }
    call(2, "PUT", "/b/other", "x");
    call(2, "POST", "/b?delete", "<Key>cell/3</Key><Key>cell/4</Key>");

    assertThat(call(2, "GET", "/b?prefix=cell%2F&start-after=cell%2F1&max-keys=3", "").body())
        .matches(".*Token>cell/6<.*cell/2<.*cell/5<.*cell/6</Key></Contents></ListBucketResult>");
    assertThat(call(0, "GET", "/b?prefix=cell%2F&continuation-token=cell%2F6", "").body())
        .contains("<IsTruncated>false", "cell/7")
        .doesNotContain("other", "cell/6");
  }

  @Test
  void itTakesTheStoresUploadsInParts() throws IOException {
    byte[] bytes = new byte[17 << 20];
    new SplittableRandom(1).nextBytes(bytes);
    List<String> keys = List.of("aws.accessKeyId", "aws.secretAccessKey");
    keys.forEach(key -> System.setProperty(key, "test"));
    try (var store = ObjectStore.open("s3://b?endpoint=http://127.0.0.1:" + ports.get(2))) {
      store.put("1/1-a", Payload.of(bytes));
      store.verify(
          new StoredObject(
              "1/1-a", 0, bytes.length, StoredObject.checksum(ByteBuffer.wrap(bytes))));
      assertThat(store.unfinishedUploads().files()).isEmpty();
    } finally {
      keys.forEach(System::clearProperty);
    }
  }

  private HttpResponse<String> call(int at, String method, String path, String body, String... head)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + ports.get(at) + path))
            .version(HttpClient.Version.HTTP_1_1)
            .method(method, BodyPublishers.ofString(body));
    try (var http = HttpClient.newHttpClient()) {
      return http.send(
          (head.length == 0 ? request : request.headers(head)).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
