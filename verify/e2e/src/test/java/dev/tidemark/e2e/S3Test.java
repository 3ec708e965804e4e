package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.model.IndexSettings;
import java.net.URI;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A cluster whose store is a real S3 server. {@code server/runtime/store/with-s3} starts one. */
@EnabledIfEnvironmentVariable(named = "TIDEMARK_TEST_S3", matches = ".+")
class S3Test {
  static String newStore() {
    String endpoint = System.getenv("TIDEMARK_TEST_S3");
    String bucket = "e2e-" + UUID.randomUUID();
    String store = "s3://" + bucket + "/cell?region=us-east-1&endpoint=" + endpoint;
    try (S3Client s3 =
        S3Client.builder()
            .endpointOverride(URI.create(endpoint))
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .credentialsProvider(EnvironmentVariableCredentialsProvider.create())
            .build()) {
      s3.createBucket(request -> request.bucket(bucket));
    }
    return store;
  }

  private static Cli cli(LocalCluster cluster, String store) {
    return new Cli(
        List.of("--coordinators=" + cluster.process("c1").address(), "--store=" + store));
  }

  @Test
  void nodesWithEmptyDisksGetEverythingBackFromTheBucketAndSoDoesAnotherFromABackup() {
    String backup = newStore();
    String store = newStore();
    Shop shop;
    try (LocalCluster cluster = Clusters.named("s3").nodes(2).store(store).start();
        TidemarkClient client = Clusters.client(cluster)) {
      shop = new Shop(client, "shop", 2).write(6);
      cli(cluster, store).ok("backup", backup);
      client.admin().compact("shop");
      client.admin().setIndex("shop", "title", new IndexSettings.Text("english"));
      Eventually.settled(client, "shop");

      cluster.killAll();
      cluster.nodes().forEach(LocalProcess::wipe);
      cluster.startAll();
      shop.write(1).checkWhole(client);
      assertThat(cluster.dir().resolve("store")).doesNotExist();
      assertThat(cli(cluster, store).json("backup", backup).get("objects").asInt()).isPositive();
      assertThat(cli(cluster, store).fails("backup", store)).contains("neither empty nor");
    }

    String other = newStore();
    try (LocalCluster cluster = Clusters.named("s3-restored").nodes(2).store(other).start();
        TidemarkClient client = Clusters.client(cluster)) {
      cli(cluster, other).ok("restore", backup);
      Eventually.settled(client, "shop");
      shop.checkWhole(client);
    }
  }
}
