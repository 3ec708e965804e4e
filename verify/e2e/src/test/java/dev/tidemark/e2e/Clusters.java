package dev.tidemark.e2e;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.ClusterOptions;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.Role;
import dev.tidemark.local.Trees;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Where the tests get their clusters. Data and logs stay in {@code target/clusters}. */
final class Clusters {
  /**
   * Gives a process the optimising compiler, as real ones have. Without it a search at the limits
   * takes most of the 10 s that it may run, and times out on a busy machine.
   */
  static final String OPTIMISING = "-XX:TieredStopAtLevel=4";

  private static @Nullable LocalCluster shared;

  private Clusters() {}

  /** The options of a new, small cluster, for a test that breaks it. */
  static ClusterOptions named(String name) {
    ClusterOptions options = LocalCluster.in(emptyDir(name)).memory(64 << 20);
    for (Role role : Role.values()) {
      // These processes live for seconds, too few for the optimising compiler to pay.
      options.jvmFlags(role, "-ea", "-XX:TieredStopAtLevel=1");
    }
    // Limits follow this heap, and must not differ from one machine to the next.
    options.jvmFlags(Role.COORDINATOR, "-Xmx1g");
    // At least two event loops, on any machine and for any number of nodes. One hides races.
    return options.leastNodeCores(4);
  }

  static Path emptyDir(String name) {
    Path dir = Path.of("target", "clusters", name).toAbsolutePath();
    Trees.delete(dir);
    return dir;
  }

  /**
   * Three healthy nodes, for tests that use only collections of their own. It ends with the JVM.
   */
  static synchronized LocalCluster shared() {
    if (shared == null) {
      shared = named("shared-" + ProcessHandle.current().pid()).start();
      var http = new Http(shared.url());
      SetUp.run(() -> raiseNumbers(http));
    }
    return shared;
  }

  /**
   * After any test's drop, new collections number their changes and versions above the dropped
   * one's. A test that counts from 1 should fail every time, and not just in some orders.
   */
  private static void raiseNumbers(Http http) {
    String path = "/v1/collections/dropped-at-start";
    http.put(path, "{\"fields\": {}}").ok();
    http.post(path + "/rows", "{\"id\": \"a\"}").ok();
    http.call("DELETE", path, "").ok();
  }

  static TidemarkClient client(LocalCluster cluster) {
    return TidemarkClient.builder(cluster.urls().stream().map(URI::toString).toList()).build();
  }
}
