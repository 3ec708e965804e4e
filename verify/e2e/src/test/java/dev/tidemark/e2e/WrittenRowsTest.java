package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.status.CollectionUsage;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WrittenRowsTest {
  @AutoClose private final TidemarkClient client = Clusters.client(Clusters.shared());

  @ParameterizedTest
  @ValueSource(ints = {10, 20_000})
  void usageCountsEveryLineOfASmallOrLargeWrite(int lines) {
    String name = "lines-of-" + lines;
    SetUp.run(
        () ->
            new Http(Clusters.shared().url())
                .put("/v1/collections/" + name, "{\"fields\": {}}")
                .ok());
    client.write(name, "{\"id\": \"the same\"}\n".repeat(lines).getBytes(UTF_8), "key");
    assertThat(client.admin().usage(name).map(CollectionUsage::writtenRows))
        .containsExactly((long) lines);
  }
}
