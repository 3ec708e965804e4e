package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Hit;
import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class QuantizedVectorsTest {
  private static final String ROW = "{'id': 'a', 'v': [127, 0.6, -30.4]}";
  private static final String ROUNDED = "[127.0,1.0,-30.0]";
  private static final String INT8 = "{'type':'vector','dimensions':3,'quantize':'int8'}";

  private static LocalCluster cluster;
  private static TidemarkClient client;
  private static Http http;

  @BeforeAll
  static void start() {
    cluster = Clusters.named("quantized").nodes(2).start();
    client = Clusters.client(cluster);
    http = new Http(cluster.url());
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void aVectorStaysAsItWasRoundedThroughPatchesAndCompactions() {
    Cli.OFFLINE.ok("create", "small", "--field=v:vector:3:int8,n:long", "--url=" + cluster.url());
    assertThat(http.get("/v1/collections/small").body()).contains(json(INT8));

    assertRounded("small", write("small", ROW));
    client.admin().addField("small", new Field("w", FieldType.VECTOR, 2, Field.Quantization.INT8));
    long patch = write("small", "{'id': 'a', '_patch': true, 'n': 1, 'w': [2.2, -254]}");
    assertThat(assertRounded("small", patch)).contains("[2.0,-254.0]");
    client.admin().compact("small");
    Eventually.settled(client, "small");
    assertThat(assertRounded("small", patch)).contains("[2.0,-254.0]");
  }

  @Test
  void aDraftQuantizesTheRowsThatAreThere() {
    Cli.OFFLINE.ok("create", "large", "--field=v:vector:3", "--url=" + cluster.url());
    write("large", ROW);
    http.put(
        "/v1/collections/large/drafts/d",
        json("{'from': 'current', 'fields': {'v': " + INT8 + "}}"));

    assertRounded("large", client.admin().publish("large", "d", PublishRequest.DEFAULTS));
  }

  @Test
  void onlyAVectorIsQuantizedAndOnlyToInt8() {
    String other = json("{'fields': {'v': " + INT8.replace("int8", "int4") + "}}");
    String number = json("{'fields': {'v': {'type': 'long', 'quantize': 'int8'}}}");
    assertThat(http.put("/v1/collections/no", other).body()).contains("bad_request", "int8");
    assertThat(http.put("/v1/collections/no", number).body()).contains("cannot be quantized");
  }

  private static String assertRounded(String collection, long change) {
    var itself = new VectorQuery("v", new float[] {127, 0.6f, -30.4f}, 0);
    SearchRequest request = SearchRequest.builder().vector(itself).minChange(change).build();
    Hit hit = client.search(collection, request).hits().getFirst();
    assertThat(hit.score()).isGreaterThan(0.999999f);
    assertThat(hit.row().toString()).contains(ROUNDED);
    return hit.row().toString();
  }

  private static long write(String collection, String line) {
    return client.write(collection, json(line).getBytes(UTF_8), UUID.randomUUID().toString());
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }
}
