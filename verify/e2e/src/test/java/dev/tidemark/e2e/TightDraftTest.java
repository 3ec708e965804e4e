package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.status.Wait;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A draft that lacks memory still takes writes. */
class TightDraftTest {
  private static final List<Field> FIELDS =
      List.of(Field.of("n", FieldType.LONG), Field.of("noise", FieldType.KEYWORD));

  private final Random random = new Random(1);

  @Test
  void aDeleteByFilterMakesItFit() {
    try (LocalCluster cluster = Clusters.named("tight-draft").nodes(1).memory(16 << 20).start();
        TidemarkClient client = Clusters.client(cluster)) {
      assertThat(idsAfterADelete(client, "empty", DraftRequest.EMPTY))
          .containsExactlyInAnyOrder("0", "1", "beside", "after");
      assertThat(idsAfterADelete(client, "copy", DraftRequest.CURRENT.following()))
          .containsExactlyInAnyOrder("0", "1", "after");
    }
  }

  private List<String> idsAfterADelete(TidemarkClient client, String name, DraftRequest request) {
    String draft = name + "/x";
    client.admin().create(name, CreateRequest.of(2, 1, FIELDS));
    client.admin().createDraft(name, "x", request);
    client.write(name, new Batch().put("beside", Map.of("n", 9)));
    for (int from = 0; from < 6_000; from += 1_000) {
      client.write(draft, largeRows(from));
    }
    Eventually.holds(
        () ->
            assertThat(client.admin().status(draft).blocked())
                .isNotNull()
                .hasFieldOrPropertyWithValue("cause", Wait.Cause.MEMORY));

    assertThatThrownBy(() -> client.delete(draft, List.of(Filter.eq("unknown", 1))))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST);
    client.delete(draft, List.of(Filter.gt("n", 1)));
    client.write(draft, new Batch().put("after", Map.of("n", 9)));
    Eventually.holds(
        () ->
            assertThatCode(() -> client.admin().publish(name, "x", new PublishRequest(null, 0.0)))
                .doesNotThrowAnyException());
    long saved = client.admin().status(name).saved();
    return client.search(name, SearchRequest.builder().minChange(saved).build()).hits().stream()
        .map(Hit::id)
        .toList();
  }

  private Batch largeRows(int from) {
    var rows = new Batch();
    byte[] noise = new byte[2_000];
    for (int n = from; n < from + 1_000; n++) {
      random.nextBytes(noise);
      rows.put(Integer.toString(n), Map.of("n", n, "noise", HexFormat.of().formatHex(noise)));
    }
    return rows;
  }
}
