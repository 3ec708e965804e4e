package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Json;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import tools.jackson.databind.MappingIterator;

/** Many large results of an own engine come at once. */
@Tag("slow")
class LargeResultsTest {
  /** Answers each search with 30 MiB. */
  public static final class Engine {
    record Call(long id, String method) {}

    private Engine() {}

    public static void main(String[] args) {
      byte[] mib = "x".repeat(1 << 20).getBytes(UTF_8);
      try (MappingIterator<Call> calls = Json.REPLIES.readerFor(Call.class).readValues(System.in)) {
        while (calls.hasNextValue()) {
          Call call = calls.nextValue();
          System.out.print("{\"jsonrpc\":\"2.0\",\"id\":" + call.id() + ",\"result\":\"");
          for (int left = call.method().equals("search") ? 30 : 0; left > 0; left--) {
            System.out.writeBytes(mib);
          }
          System.out.println("\"}");
        }
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void eachNodeStaysWithinItsBudgetAndItsOverhead() throws IOException {
    String engine =
        "--engine=large='%s' -Xmx64m -cp '%s' '%s'"
            .formatted(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                System.getProperty("java.class.path"),
                Engine.class.getName());
    try (LocalCluster cluster =
            Clusters.named("large-results")
                .nodes(5)
                .memory(64 << 20)
                .jvmFlags(Role.NODE, "-Xmx2g")
                .arguments(Role.NODE, engine)
                .start();
        TidemarkClient client = Clusters.client(cluster)) {
      client.admin().create("shop", CreateRequest.opaque(1, 5, "large", Map.of()));
      Eventually.settled(client, "shop");
      var http = new Http(cluster.url());
      try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int each = 0; each < 64; each++) {
          // Any of them may be refused or time out.
          var _ =
              callers.submit(
                  () ->
                      http.post(
                          "/v1/collections/shop/query", "{\"query\": 0, \"timeout_ms\": 10000}"));
        }
      }

      for (LocalProcess node : cluster.nodes()) {
        assertThat(node.isAlive()).as("alive, and so within its memory").isTrue();
        long peakKib =
            Files.readAllLines(Path.of("/proc", Long.toString(node.pid()), "status")).stream()
                .filter(line -> line.startsWith("VmHWM:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
        assertThat(peakKib >> 10).as("most MiB, within its memory").isBetween(1L, 64L + 650);
      }
    }
  }
}
