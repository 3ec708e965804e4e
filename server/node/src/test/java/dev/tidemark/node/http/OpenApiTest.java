package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.tidemark.api.Boost;
import dev.tidemark.api.ChangeRequest;
import dev.tidemark.api.CopiesRequest;
import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.DeleteRequest;
import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.DropRequest;
import dev.tidemark.api.EngineQuery;
import dev.tidemark.api.Facet;
import dev.tidemark.api.FenceRequest;
import dev.tidemark.api.FieldRequest;
import dev.tidemark.api.Filter;
import dev.tidemark.api.ForgetCellRequest;
import dev.tidemark.api.IndexRequest;
import dev.tidemark.api.Json;
import dev.tidemark.api.MultiSearchRequest;
import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.QuotaRequest;
import dev.tidemark.api.ResidencyRequest;
import dev.tidemark.api.RollbackRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.api.SynonymsRequest;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.model.Change;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Residency;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.State;
import dev.tidemark.model.status.Wait;
import dev.tidemark.node.http.TestServer.Response;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Holds the server and the OpenAPI file to each other. */
class OpenApiTest {
  private static final JsonNode FILE = closed(new YAMLMapper().readTree(Assets.openApi().body()));
  private static final JsonNode SCHEMAS = FILE.at("/components/schemas");

  private static final Map<String, Object> BODIES =
      Map.ofEntries(
          Map.entry(
              "search",
              SearchRequest.builder()
                  .text("oak")
                  .boosts(
                      List.of(Boost.of("price"), Boost.where(List.of(Filter.lt("price", 9)), -2)))
                  .facetsBy(
                      List.of(
                          Facet.of("price"),
                          Facet.of("price").withRanges(List.of(5)).named("bands")))
                  .filter(List.of(Filter.between("price", 1, 2.5)))
                  .sort(List.of(Sort.asc("price")))
                  .build()),
          Map.entry(
              "searches",
              MultiSearchRequest.of(
                  List.of(
                      SearchRequest.builder()
                          .query("oak")
                          .weights(Map.of("title", 2.0))
                          .boost(Boost.of("price"))
                          .filter(
                              List.of(Filter.anyOf(List.of(Filter.except(Filter.eq("price", 1))))))
                          .highlight(List.of())
                          .build()))),
          Map.entry("query", EngineQuery.of(Map.of("by", "region"), 4)),
          Map.entry(
              "create",
              new CreateRequest(
                  2,
                  2,
                  SampleService.SPEC.fields(),
                  Map.of("look", new IndexRequest(null, 8, 50)),
                  5)),
          Map.entry(
              "submit",
              new ChangeRequest(
                  1,
                  new Change.Compact(
                      List.of(new Change.Input(1, ShardSet.of(0))),
                      List.of(SampleService.CONTENT),
                      false))),
          Map.entry("set_index", new IndexRequest("english", null, null)),
          Map.entry("delete_rows", new DeleteRequest(List.of(Filter.lt("price", 1)))),
          Map.entry("fence", new FenceRequest(List.of("k"))),
          Map.entry("add_field", new FieldRequest(FieldType.VECTOR, 2)),
          Map.entry("set_synonyms", new SynonymsRequest(List.of(List.of("sofa", "couch")))),
          Map.entry("add_synonyms", new SynonymsRequest(List.of(List.of("sofa", "couch")))),
          Map.entry("set_quota", new QuotaRequest(4096L)),
          Map.entry("set_residency", new ResidencyRequest(Residency.ON_DEMAND)),
          Map.entry("set_copies", new CopiesRequest(3)),
          Map.entry(
              "create_draft",
              DraftRequest.CURRENT
                  .following()
                  .withShards(4)
                  .withFields(SampleService.SPEC.fields())
                  .expectingFields(SampleService.SPEC.fields())),
          Map.entry("publish", new PublishRequest(41L, 0.5, true)),
          Map.entry("rollback", new RollbackRequest("monday")),
          Map.entry("drop", new DropRequest(true)),
          Map.entry("drop_in_cell", new DropRequest(true)),
          Map.entry("forget_cell", new ForgetCellRequest(true)),
          Map.entry("finalize_upgrade", Map.of()),
          Map.entry("compact", Map.of()));

  @AutoClose private final TestServer server = new TestServer(new SampleService());

  /** The file lets replies gain keys. Here a key that it does not describe is a failure. */
  private static JsonNode closed(JsonNode node) {
    node.forEach(OpenApiTest::closed);
    if (node instanceof ObjectNode schema && schema.has("properties")) {
      schema.put("additionalProperties", false);
    }
    return node;
  }

  static List<Endpoint> endpoints() {
    var service = new SampleService();
    return new Endpoints(service, new Metrics(service)).all();
  }

  @Test
  void theFileHasNoOtherCalls() {
    assertThat(FILE.findValuesAsString("operationId"))
        .containsExactlyInAnyOrderElementsOf(endpoints().stream().map(Endpoint::name).toList());
  }

  @ParameterizedTest
  @MethodSource("endpoints")
  void aCallDoesAsTheFileSays(Endpoint endpoint) {
    String template = String.join("/", endpoint.path());
    JsonNode operation =
        FILE.get("paths")
            .required(template)
            .required(endpoint.method().name().toLowerCase(Locale.ROOT));
    assertThat(operation.get("operationId").asString()).isEqualTo(endpoint.name());
    assertThat(
            operation.get("security").findValues("token").stream()
                .map(roles -> roles.get(0).asString()))
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(AccessLevel.values())
                .filter(role -> endpoint.access() != Access.OPEN && role.allows(endpoint.access()))
                .map(AccessLevel::toString)
                .toList());

    JsonNode takes = operation.at("/requestBody/content/application~1json/schema");
    String body =
        takes.isMissingNode()
            ? ""
            : Json.MAPPER.writeValueAsString(
                BODIES.get(endpoint.name().replaceFirst("^draft_", "")));
    if (!takes.isMissingNode()) {
      assertValid(takes, Json.MAPPER.readTree(body));
    }
    String line =
        endpoint.method()
            + " "
            + template
                .replace("{collection}", "shop")
                .replace("{field}", "title")
                .replace("{draft}", "nightly")
                .replace("{checkpoint}", "monday")
                .replace("{version}", "7")
                .replace("{change}", "41")
                .replace("{node}", "n1")
                .replace("{cell}", "east")
                .replace("{file}", "main.js");
    Response response = server.send(line, body);
    assertDescribed(
        operation.get("responses").required(Integer.toString(response.status())), response);
    assertDescribed(operation.at("/responses/default"), server.send(line, body, "Origin: null"));
  }

  private static void assertDescribed(JsonNode described, Response response) {
    JsonNode content =
        (described.has("$ref") ? FILE.at(described.get("$ref").asString().substring(1)) : described)
            .get("content");
    String type = content.propertyNames().iterator().next();
    assertThat(response.head()).contains("content-type: " + type.replace("*/*", ""));
    if (type.equals("application/json")) {
      assertValid(content.get(type).get("schema"), response.json());
    }
  }

  private static void assertValid(JsonNode schema, JsonNode value) {
    JsonNode whole = schema.deepCopy().asObject().set("components", FILE.get("components"));
    assertThat(
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                .getSchema(whole)
                .validate(value))
        .isEmpty();
  }

  @Test
  void requestsHaveTheSameKeys() {
    for (Class<?> type :
        List.of(
            SearchRequest.class,
            MultiSearchRequest.class,
            Boost.class,
            Facet.class,
            Filter.class,
            Sort.class,
            VectorQuery.class,
            CreateRequest.class,
            IndexRequest.class,
            DraftRequest.class,
            PublishRequest.class,
            ChangeRequest.class)) {
      assertThat(SCHEMAS.get(type.getSimpleName()).get("properties").propertyNames())
          .containsExactlyInAnyOrderElementsOf(
              Stream.of(type.getRecordComponents())
                  .map(part -> part.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT))
                  .toList());
    }
  }

  @Test
  void choicesAreTheSame() {
    Map.<String, Object>of(
            "/Error/properties/error/properties/code", ErrorCode.values(),
            "/Wait/properties/cause", Wait.Cause.values(),
            "/SearchResponse/properties/matched", SearchResponse.Matched.values(),
            "/State", State.values(),
            "/FieldType", FieldType.values(),
            "/CopyStatus/properties/state", CollectionStatus.CopyState.values(),
            "/SegmentView/properties/origin",
                EnumSet.complementOf(EnumSet.of(Segment.Origin.LINES)),
            "/IndexRequest/properties/analyzer", IndexRequest.ANALYZERS)
        .forEach(
            (pointer, values) ->
                assertThat(SCHEMAS.at(pointer + "/enum").toString())
                    .isEqualTo(Json.MAPPER.writeValueAsString(values)));
  }

  @Test
  void aSearchsLimitsAreTheServers() {
    for (var key : SCHEMAS.at("/SearchRequest/properties").properties()) {
      if (key.getValue().has("maximum")) {
        int max = key.getValue().get("maximum").asInt();
        assertThat(
                IntStream.of(max, max + 1)
                    .map(
                        n ->
                            server
                                .send(
                                    "POST /v1/collections/shop/search",
                                    "{\"" + key.getKey() + "\":" + n + "}")
                                .status()))
            .as(key.getKey())
            .containsExactly(200, 400);
      }
    }
  }
}
