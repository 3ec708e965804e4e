package dev.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.Version;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class GracefulStopTest {
  private static final int ROWS = 3_000;
  private static final Copy N1 = new Copy("n1", ShardSet.all(2));

  @TempDir Path dir;
  private Rig rig;

  @BeforeEach
  void open() throws IOException {
    rig = new Rig(dir);
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  /** Clients of n2 see what n1 tells its peers, which it serves until its last moment. */
  @Test
  void searchesOfAStoppingNodeAreAnsweredWholeOrRefusedAsUnavailable() throws Exception {
    rig.start("n2");
    rig.seal(0, ROWS);
    for (int round = 0; round < 3; round++) {
      rig.start("n1");
      rig.serve(List.of(N1));
      var answers = new CountDownLatch(200);
      try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        var clients = new ArrayList<Future<HttpResponse<byte[]>>>();
        for (int i = 0; i < 16; i++) {
          clients.add(threads.submit(searchUntilRefused(answers)));
        }
        answers.await();
        rig.stop("n1");
        for (var client : clients) {
          assertThat(client.get().body()).asString().doesNotContain("internal");
          assertThat(client.get().statusCode()).isIn(503, 404); // The rig locates nothing.
        }
      }
    }
  }

  private Callable<HttpResponse<byte[]>> searchUntilRefused(CountDownLatch answers) {
    return () -> {
      while (true) {
        var reply = rig.post("n2", SearchRequest.builder().text("oak").minVersion(1)).get();
        if (reply.statusCode() != 200) {
          return reply;
        }
        assertThat(Json.readReply(reply.body(), SearchResponse.class).total()).isEqualTo(ROWS);
        answers.countDown();
      }
    };
  }

  @Test
  void aStoppingNodeReportsEverySearchThatItAnswered() throws Exception {
    rig.start("n1");
    rig.seal(0, 10);
    rig.serve(List.of(N1));
    SearchRequest.Builder search = SearchRequest.builder().minVersion(1);
    assertThat(rig.post("n1", search).get().statusCode()).isEqualTo(200);
    long answered = 1;
    for (Thread stop = Thread.ofPlatform().start(rig.nodes.get("n1")::stop); stop.isAlive(); ) {
      int status =
          rig.post("n1", search).thenApply(HttpResponse::statusCode).exceptionally(_ -> 0).get();
      answered += status == 200 ? 1 : 0;
    }
    assertThat(rig.reportedSearches).hasValueGreaterThanOrEqualTo(answered);
  }

  @Test
  void aStopLetsARequestFinishAndRefusesOneThatWouldNever() throws Exception {
    rig.start("n1");
    Version first = rig.seal(0, 10);
    long change = first.through();
    rig.serve(List.of(N1));
    var patient = SearchRequest.builder().minVersion(1).timeoutMs(60_000);
    var soon = rig.post("n1", patient.minChange(change + 1));
    var never = rig.post("n1", patient.minChange(change + 2));
    NodeProcess node = rig.nodes.get("n1");
    while (node.runningSearches() < 2) {
      Thread.sleep(5);
    }
    Version next = rig.seal(10, 20);
    rig.loadAsNext(N1, first, next);
    rig.awaitHolding("n1", held -> held.ready().size() == 2);
    Thread stop = Thread.startVirtualThread(node::close);
    rig.assign(List.of(N1));
    stop.join();

    assertThat(never.get().body()).asString().contains("unavailable", "this node is stopping");
    assertThat(soon.get().body()).asString().contains("\"total\":20");
  }
}
