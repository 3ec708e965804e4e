package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.TailFlush;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.model.Residency;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradeFlushTest {
  @Test
  void itEmptiesEveryTailAndNamesAFeedThatGoesOn() throws InterruptedException {
    try (LocalCluster cluster = Clusters.named("upgrade-flush").nodes(1).start();
        TidemarkClient client = Clusters.client(cluster)) {
      // A batch is too small a part of these to be flushed when its writer pauses.
      List<Shop> shops =
          List.of(new Shop(client, "fed", 1).write(30), new Shop(client, "idle", 1).write(30));
      client.admin().setResidency("idle", Residency.ON_DEMAND);
      var flush = new TailFlush(client.admin(), Duration.ofMinutes(2));
      flush.run();

      shops.forEach(shop -> shop.write(1));
      assertThatThrownBy(flush::run).hasMessageContaining("fed still gets small writes");

      Cli.of(cluster).ok("upgrade", "flush");
      assertThat(client.admin().status("fed").tailRows()).isZero();
      assertThat(client.admin().status("idle").tailRows()).isZero();
      shops.forEach(shop -> shop.checkWhole(client));
    }
  }
}
