package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.DraftRequest;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.Role;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.State;
import dev.tidemark.wire.FaultPlan;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Epochs of a second and a slow link stand for a shard that takes ten minutes to convert. */
@Tag("slow")
class LongConversionTest {
  private static final String TOO_OLD = "uploaded too long ago";

  @Test
  void aDraftIsFilledHoweverLongAShardTakes() {
    try (LocalCluster cluster =
            Clusters.named("long-conversion")
                .nodes(1)
                .memory(256 << 20)
                .faultHooks(true)
                .arguments(Role.COORDINATOR, "--epoch-ms=1000")
                .start();
        TidemarkClient client = Clusters.client(cluster)) {
      client
          .admin()
          .create("shop", CreateRequest.of(1, 1, List.of(Field.of("blob", FieldType.KEYWORD))));
      var random = new Random(1);
      for (int from = 0; from < 25_000; from += 500) {
        var batch = new Batch();
        for (int id = from; id < from + 500; id++) {
          var blob = new byte[1_000];
          random.nextBytes(blob);
          batch.put("p" + id, Map.of("blob", HexFormat.of().formatHex(blob)));
        }
        client.write("shop", batch);
      }
      Eventually.settled(client, "shop");
      var slowLink = new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "link_mb_s=2", Map.of());
      cluster.processes(Role.WORKER).forEach(worker -> worker.setFaults(slowLink));

      client.admin().createDraft("shop", "wider", DraftRequest.CURRENT.withShards(16));

      Eventually.holds(
          () -> {
            CollectionStatus draft = client.admin().status("shop/wider");
            if (draft.waits().toString().contains(TOO_OLD)) {
              throw new IllegalStateException(draft.waits().toString());
            }
            assertThat(draft.state()).isEqualTo(State.SETTLED);
          });
    }
  }
}
