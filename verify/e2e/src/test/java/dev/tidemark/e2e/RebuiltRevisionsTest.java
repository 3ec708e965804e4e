package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.Hit;
import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.Admin;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Residency;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A feed that is replayed after a nightly rebuild is ignored, as it would have been before. */
class RebuiltRevisionsTest {
  private static final String NAME = "revised";
  private static final String DRAFT = "revised/next";
  private static final Field PRICE = Field.of("price", FieldType.LONG);
  private static final Field CODE = Field.of("code", FieldType.KEYWORD);
  private static final PublishRequest ANY_SHARE = new PublishRequest(null, 0.0);

  private final TidemarkClient client = Clusters.client(Clusters.shared());
  private final Admin admin = client.admin();

  @BeforeEach
  void create() {
    admin.create(NAME, CreateRequest.of(4, 1, List.of(PRICE, CODE)));
  }

  @AfterEach
  void drop() {
    admin.drop(NAME);
    client.close();
  }

  @ParameterizedTest
  @CsvSource({"4, false, false", "7, true, false", "1, false, true"})
  void eachIdKeepsTheHigherRevision(int shards, boolean follows, boolean sleeps) {
    if (sleeps) {
      admin.setResidency(NAME, Residency.ON_DEMAND);
    }
    client.write(NAME, puts(100, 99, "bare", "lower", "same", "higher", "lacked", "undeleted"));
    client.write(NAME, new Batch().delete("back", 100).delete("gone", 100));
    DraftRequest empty = DraftRequest.EMPTY.withShards(shards).withFields(List.of(PRICE));
    admin.createDraft(NAME, "next", follows ? empty.following() : empty);
    client.write(NAME, puts(100, 99, "new"));
    client.write(DRAFT, new Batch().put("bare", price(7)).put("back", price(7)));
    client.write(DRAFT, puts(60, 7, "lower", "gone").delete("undeleted", 60));
    client.write(DRAFT, puts(100, 7, "same").put("higher", 120, price(7)));

    admin.publish(NAME, "next", ANY_SHARE);
    client.write(NAME, puts(80, 3, "bare", "lower", "same", "lacked", "back", "gone", "new"));
    client.write(NAME, puts(110, 3, "higher"));

    assertThat(prices())
        .isEqualTo(
            Map.of(
                "bare",
                7L,
                "lower",
                99L,
                "same",
                7L,
                "higher",
                7L,
                "undeleted",
                99L,
                "back",
                7L,
                "new",
                99L));
  }

  @Test
  void theCommandKeepsThemUnlessItIsToldToDiscardThem(@TempDir Path folder) throws IOException {
    String file = Files.writeString(folder.resolve("night.csv"), "id,price\na,99\n").toString();
    Cli cli = Cli.of(Clusters.shared());
    client.write(NAME, puts(100, 99, "a").delete("b", 100));

    cli.ok("import", NAME, file, "--replace");
    client.write(NAME, puts(50, 3, "a", "b"));
    assertThat(prices()).isEqualTo(Map.of("a", 99L));

    cli.ok("import", NAME, file, "--replace", "--discard-revisions");
    client.write(NAME, puts(50, 3, "a", "b"));
    assertThat(prices()).isEqualTo(Map.of("a", 3L, "b", 3L));
  }

  /** No node counts a sleeper's rows, and the revisions of those that it lacks must not count. */
  @Test
  void aSleepersShareOfRowsLeavesThemOut() {
    admin.setResidency(NAME, Residency.ON_DEMAND);
    String[] ids = IntStream.range(0, 200).mapToObj(n -> "r" + n).toArray(String[]::new);
    client.write(NAME, puts(100, 99, ids));
    for (int night = 0; night < 2; night++) {
      admin.createDraft(NAME, "next", DraftRequest.EMPTY);
      client.write(DRAFT, new Batch().put("r0", price(7)));
      assertThatThrownBy(() -> admin.publish(NAME, "next", PublishRequest.DEFAULTS))
          .hasMessageContaining("the draft has 1 rows and the collection 200");

      var rest = new Batch();
      List.of(ids).forEach(id -> rest.put(id, price(7)));
      client.write(DRAFT, rest);
      admin.publish(NAME, "next", PublishRequest.DEFAULTS);
    }
  }

  /** Giving up the later writes must not give up every revision in silence. */
  @Test
  void aRowThatWinsAndDoesNotFitIsNamed() {
    client.write(NAME, new Batch().put("odd", 100, Map.of("price", 99, "code", "x1")));
    var fields = List.of(PRICE, Field.of("code", FieldType.LONG));
    admin.createDraft(NAME, "next", DraftRequest.EMPTY.withFields(fields));
    client.write(DRAFT, puts(60, 7, "odd"));

    for (PublishRequest keeping : List.of(ANY_SHARE, ANY_SHARE.discardingChanges())) {
      assertThatThrownBy(() -> admin.publish(NAME, "next", keeping))
          .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
          .hasMessageContainingAll("\"odd\"", "discard_revisions");
    }
    admin.publish(NAME, "next", ANY_SHARE.discardingRevisions());
    assertThat(prices()).isEqualTo(Map.of("odd", 7L));
  }

  @Test
  void thoseThatARefusedPublishLaidOnAreTakenOffAgain() {
    client.write(NAME, puts(100, 99, "a", "b", "c"));
    admin.createDraft(NAME, "next", DraftRequest.EMPTY);
    client.write(DRAFT, puts(1, 7, "a"));
    assertThatThrownBy(() -> admin.publish(NAME, "next", PublishRequest.DEFAULTS))
        .hasMessageContaining("min_rows_share");

    admin.publish(NAME, "next", ANY_SHARE.discardingRevisions());
    client.write(NAME, puts(2, 3, "b"));
    assertThat(prices()).isEqualTo(Map.of("a", 7L, "b", 3L));
  }

  @Test
  void aRowThatTheDraftLacksKeepsTheRevisionOfALaterPatch() {
    client.write(NAME, puts(5, 1, "lacked"));
    admin.createDraft(NAME, "next", DraftRequest.EMPTY);
    client.write(DRAFT, new Batch().put("kept", price(7)));
    client.write(NAME, new Batch().patch("lacked", 10, price(99)));

    admin.publish(NAME, "next", ANY_SHARE);
    client.write(NAME, puts(7, 3, "lacked"));
    assertThat(prices()).as("the rows after a late line").isEqualTo(Map.of("kept", 7L));
  }

  @Test
  void aCopyCannotDiscardThem() {
    admin.createDraft(NAME, "next", DraftRequest.CURRENT);
    assertThatThrownBy(() -> admin.publish(NAME, "next", ANY_SHARE.discardingRevisions()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
        .hasMessageContaining("began empty");
  }

  private static Map<String, ?> price(long price) {
    return Map.of("price", price);
  }

  private static Batch puts(long revision, long price, String... ids) {
    var batch = new Batch();
    List.of(ids).forEach(id -> batch.put(id, revision, price(price)));
    return batch;
  }

  private Map<String, Long> prices() {
    var all = SearchRequest.builder().limit(100).minChange(admin.status(NAME).saved());
    return client.search(NAME, all.build()).hits().stream()
        .collect(Collectors.toMap(Hit::id, hit -> hit.row().tree().get("price").asLong()));
  }
}
