package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.Filter;
import dev.tidemark.api.IndexRequest;
import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.client.Admin;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.status.CollectionStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * What docs/drafts.md promises beyond its commands, and positions in streams, on real processes.
 */
class DraftsTest {
  private static final String NAME = "drafted";
  private static final String DRAFT = "drafted/next";
  private static final String PATH = "/v1/collections/drafted";
  private static final int ROWS = 2_000;
  private static final Field TITLE = Field.of("title", FieldType.TEXT);
  private static final Field PRICE = Field.of("price", FieldType.LONG);
  private static final Field OLD = Field.of("old", FieldType.KEYWORD);

  private final TidemarkClient client = Clusters.client(Clusters.shared());
  private final Admin admin = client.admin();
  private final Http http = new Http(Clusters.shared().url());

  @BeforeEach
  void fill() {
    admin.create(NAME, CreateRequest.of(4, 2, List.of(OLD, TITLE, PRICE)));
    var batch = new Batch();
    IntStream.range(0, ROWS)
        .forEach(n -> batch.put("r" + n, Map.of("title", "oak", "price", 0, "old", "x")));
    found(NAME, client.write(NAME, batch));
  }

  @AfterEach
  void drop() {
    admin.drop(NAME);
    client.close();
  }

  /** Each step holds only if the one before it has been applied, and applied once. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 13})
  void noWriteIsLostAndNoSearchRefusedAcrossASwitch(int shards) {
    var stop = new AtomicBoolean();
    List<CompletableFuture<Long>> writers =
        IntStream.range(0, 4)
            .mapToObj(
                row ->
                    CompletableFuture.supplyAsync(
                        () -> countUp(row, stop), Thread::startVirtualThread))
            .toList();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              for (long seen = 0; !stop.get(); ) {
                JsonNode answer = http.post(PATH + "/search", "{\"text\": \"oak\"}").ok();
                assertThat(answer.get("total").asInt()).isEqualTo(ROWS);
                assertThat(answer.get("version").asLong()).isGreaterThanOrEqualTo(seen);
                seen = answer.get("version").asLong();
              }
            },
            Thread::startVirtualThread);
    try {
      admin.createDraft(
          NAME,
          "next",
          DraftRequest.CURRENT
              .following()
              .withShards(shards)
              .withFields(shards == 4 ? List.of(OLD, TITLE, PRICE) : List.of(PRICE, TITLE)));
      long published = admin.publish(NAME, "next", new PublishRequest(null, 1.0));
      found(NAME, published + 20);
    } finally {
      stop.set(true);
    }
    reader.join();

    List<Long> counts = writers.stream().map(CompletableFuture::join).toList();
    CollectionStatus status = admin.status(NAME);
    assertThat(status.shards()).isEqualTo(shards);
    for (int row = 0; row < counts.size(); row++) {
      assertThat(status.sources()).containsEntry("w" + row, counts.get(row));
      SearchResponse answer =
          client.search(
              NAME,
              SearchRequest.builder().ids(List.of("r" + row)).minChange(status.saved()).build());
      assertThat(answer.hits().getFirst().row().tree().get("price").asLong())
          .isEqualTo(counts.get(row));
    }
  }

  private long countUp(int row, AtomicBoolean stop) {
    long count = 0;
    for (; !stop.get(); count++) {
      var step =
          new Batch()
              .patch(
                  "r" + row, Map.of("price", count + 1, "_if", List.of(Filter.eq("price", count))));
      assertThat(
              client.write(NAME, step, new SourcePosition("w" + row, count + 1, count)).duplicate())
          .isFalse();
    }
    return count;
  }

  @Test
  void anotherAnalyzerCountsForEveryRowFromThePublishOn() {
    var indexes = Map.of("title", new IndexRequest("whitespace", null, null));
    admin.createDraft(NAME, "next", new DraftRequest("current", true, null, null, indexes));
    client.write(NAME, new Batch().put("late", Map.of("title", "Oak")));

    assertThat(found(NAME, admin.publish(NAME, "next", PublishRequest.DEFAULTS))).isEqualTo(ROWS);
    assertThat(admin.status(NAME).outdatedIndexes()).isZero();
  }

  @Test
  void revisionsAndPositionsGoWithTheRows() {
    client.write(NAME, new Batch().delete("r1", 10), SourcePosition.parse("feed=5"));
    admin.checkpoint(NAME, "five");
    admin.createDraft(NAME, "next", DraftRequest.CURRENT.withShards(7));
    admin.publish(NAME, "next", PublishRequest.DEFAULTS);
    var late = new Batch().put("r1", 9, Map.of("title", "oak"));
    assertThat(client.write(NAME, late, SourcePosition.parse("feed=5")).duplicate()).isTrue();
    assertThat(
            found(NAME, client.write(NAME, late, SourcePosition.parse("feed=6; after=5")).change()))
        .isEqualTo(ROWS - 1);

    client.write(NAME, new Batch().delete("r2"));
    assertThat(found(NAME, admin.rollback(NAME, "five"))).isEqualTo(ROWS - 1);
    assertThat(admin.status(NAME).shards()).isEqualTo(4);
    assertThatThrownBy(() -> client.write(NAME, late, SourcePosition.parse("feed=7; after=6")))
        .hasMessage("source feed is at 5, and not at 6");
    assertThat(http.post(PATH + "/rows", "{\"id\": \"a\"}", "Tidemark-Source", "feed").status())
        .isEqualTo(400);
  }

  @Test
  void ofManyWritesAtOnePositionOneIsSaved() {
    List<CompletableFuture<WriteResponse>> replies =
        IntStream.range(0, 40)
            .mapToObj(
                n ->
                    CompletableFuture.supplyAsync(
                        () ->
                            client.write(
                                NAME,
                                new Batch().put("new" + n, Map.of("title", "oak")),
                                new SourcePosition("s" + n % 4, 1, null)),
                        Thread::startVirtualThread))
            .toList();

    assertThat(replies.stream().map(CompletableFuture::join))
        .filteredOn(reply -> !reply.duplicate())
        .hasSize(4);
    assertThat(found(NAME, admin.status(NAME).saved())).isEqualTo(ROWS + 4);
  }

  @Test
  void onlyWhatWasCheckedIsPublishedAndOnlyOnce() {
    String draft = PATH + "/drafts/next";
    SetUp.run(() -> http.put(draft, "{\"from\": \"current\"}").ok());
    assertThat(http.put(draft, "{\"from\": \"empty\"}").status()).isEqualTo(409);
    assertThat(http.post(draft + "/search", "{}").ok().get("total").asInt()).isEqualTo(ROWS);
    long checked = client.write(DRAFT, new Batch().delete("r0"));
    long later = client.write(DRAFT, new Batch().delete("r1"));
    assertThat(found(DRAFT, later)).isEqualTo(ROWS - 2);
    assertThat(found(NAME, 0)).isEqualTo(ROWS);
    assertThat(admin.collections()).noneMatch(each -> each.name().equals(DRAFT));

    assertThat(http.post(draft + "/publish", "{\"expect_saved\": " + checked + "}").status())
        .isEqualTo(409);
    String conditions = "{\"expect_saved\": " + later + "}";
    JsonNode reply = http.post(draft + "/publish", conditions, "Idempotency-Key", "k" + later).ok();
    assertThat(http.post(draft + "/publish", conditions, "Idempotency-Key", "k" + later).ok())
        .isEqualTo(reply);
    long change = reply.get("change").asLong();
    assertThat(found(NAME, change)).isEqualTo(ROWS - 2);
    assertThat(http.get(draft).status()).isEqualTo(404);
    assertThat(admin.checkpoints(NAME).checkpoints())
        .singleElement()
        .satisfies(
            kept -> {
              assertThat(kept.name()).isEqualTo("before-" + change);
              assertThat(kept.expiresInMs()).isGreaterThan(TimeUnit.HOURS.toMillis(23));
            });
    assertThat(http.post(PATH + "/rollback", "{\"checkpoint\": \"never\"}").status())
        .isEqualTo(404);
  }

  @Test
  void aRowThatDoesNotFitIsNamedAndNothingIsPublished() {
    admin.createDraft(
        NAME, "next", DraftRequest.CURRENT.withFields(List.of(Field.of("old", FieldType.LONG))));

    Eventually.holds(
        () ->
            assertThat(admin.status(DRAFT).waits())
                .anyMatch(wait -> wait.message().contains("does not fit the draft's fields")));
    assertThat(http.post(PATH + "/drafts/next/publish", "{\"min_rows_share\": 0}").body())
        .contains("does not fit");
    assertThat(
            Cli.OFFLINE.fails(
                "publish", DRAFT, "--min-rows-share=0", "--url=" + Clusters.shared().url()))
        .contains("does not fit");
    assertThat(found(NAME, 0)).isEqualTo(ROWS);
  }

  @Test
  void aFollowingDraftGetsAFieldThatWasAddedSinceWithItsValues() {
    admin.createDraft(NAME, "next", DraftRequest.CURRENT.following().withShards(7));
    admin.addField(NAME, Field.of("colour", FieldType.KEYWORD));
    client.write(NAME, new Batch().patch("r1", Map.of("colour", "red")));

    long change = admin.publish(NAME, "next", PublishRequest.DEFAULTS);
    var red = SearchRequest.builder().filter(List.of(Filter.eq("colour", "red"))).minChange(change);
    assertThat(client.search(NAME, red.build()).total()).isEqualTo(1);
  }

  private long found(String name, long change) {
    return client
        .search(
            name, SearchRequest.builder().text("oak").minChange(change).timeoutMs(30_000).build())
        .total();
  }
}
