package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.ChangeRequest;
import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.PublishResponse;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.Admin;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.worker.SegmentPipeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a publish carries over, with the real engine, and the commands that replace and patch. */
class RebuildTest {
  /** A draft such as a killed import leaves. */
  private static final String KILLED_IMPORT = "import-0123456789abcdef-53d0cc24";

  private static final String NAME = "rebuilt";
  private static final String DRAFT = "rebuilt/next";
  private static final Field PRICE = Field.of("price", FieldType.LONG);
  private static final Field CODE = Field.of("code", FieldType.KEYWORD);
  private static final PublishRequest ANY_SHARE = new PublishRequest(null, 0.0);

  private final TidemarkClient client = Clusters.client(Clusters.shared());
  private final Admin admin = client.admin();
  private final Cli cli = Cli.of(Clusters.shared());

  @TempDir Path folder;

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
  @ValueSource(ints = {4, 7})
  void eachLineIsCarriedOverByItsOutcome(int shards) {
    client.write(NAME, puts(1, "held", "failed", "patched", "dropped", "deleted", "passed"));
    client.write(
        NAME, new Batch().put("stale", 9, price(1)).put("older", 1, price(1)).delete("dead", 9));
    client.write(NAME, new Batch().put("again", 9, price(1)));
    admin.createDraft(NAME, "next", DraftRequest.EMPTY.withShards(shards));
    client.write(
        NAME,
        new Batch()
            .patch("held", priceIf(7, 1))
            .patch("failed", priceIf(7, 2))
            .patch("patched", price(7))
            .patch("unknown", price(7))
            .patch("dropped", price(7))
            .put("stale", 8, price(7))
            .put("older", 2, price(7))
            .put("new", price(7))
            .delete("deleted", 9));
    client.write(NAME, new Batch().put("filtered", price(66)).put("passed", price(66)));
    client.delete(NAME, List.of(Filter.eq("price", 66)));
    client.write(NAME, new Batch().put("after", price(66)));
    // So many that the changes since the fork are folded, with each condition resting on the patch
    // before it.
    client.write(NAME, puts(0, "counter").delete("again"));
    client.write(NAME, puts(7, "again"));
    IntStream.range(0, 70)
        .forEach(n -> client.write(NAME, new Batch().patch("counter", priceIf(n + 1, n))));
    client.write(DRAFT, puts(2, "held", "failed", "patched", "unknown", "deleted", "stale"));
    client.write(DRAFT, new Batch().put("older", 3, price(2)).put("matches", price(66)));

    PublishResponse published = admin.publishAndCount(NAME, "next", ANY_SHARE);
    client.write(NAME, new Batch().put("dead", 8, price(8)).put("deleted", 8, price(8)));
    client.write(NAME, new Batch().put("again", 8, price(8)));

    assertThat(prices())
        .isEqualTo(
            Map.of(
                "held", 7L, "failed", 2L, "patched", 7L, "unknown", 2L, "stale", 2L, "older", 2L,
                "new", 7L, "after", 66L, "counter", 70L, "again", 7L));
    assertThat(published.rows()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void positionsGoWithTheirRows(boolean discard) {
    client.write(NAME, puts(1, "a"), SourcePosition.parse("idle=5"));
    client.write(NAME, puts(1, "a"), SourcePosition.parse("busy=5"));
    admin.createDraft(NAME, "next", DraftRequest.EMPTY);
    client.write(NAME, puts(7, "a"), SourcePosition.parse("busy=6"));
    client.write(NAME, puts(7, "b"), SourcePosition.parse("both=6"));
    client.write(DRAFT, puts(2, "a", "b"), SourcePosition.parse("both=2"));
    admin.publish(NAME, "next", discard ? ANY_SHARE.discardingChanges() : ANY_SHARE);

    assertThat(prices().values()).containsOnly(discard ? 2L : 7L);
    assertThat(admin.status(NAME).sources())
        .isEqualTo(Map.of("idle", 5L, "busy", discard ? 5L : 6L, "both", 2L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPositionThatACopySavedWinsOverThoseThatItFollows(boolean discard) {
    client.write(NAME, puts(1, "a"), SourcePosition.parse("both=1"));
    admin.createDraft(NAME, "next", DraftRequest.CURRENT.following());
    client.write(DRAFT, puts(2, "a"), SourcePosition.parse("both=2"));
    client.write(NAME, puts(7, "b"), SourcePosition.parse("both=2"));
    client.write(NAME, puts(7, "b"), SourcePosition.parse("both=6"));
    client.write(NAME, puts(7, "c"), SourcePosition.parse("busy=6"));
    admin.publish(NAME, "next", discard ? ANY_SHARE.discardingChanges() : ANY_SHARE);

    assertThat(prices()).isEqualTo(Map.of("a", 2L, "b", 7L, "c", 7L));
    assertThat(admin.status(NAME).sources()).isEqualTo(Map.of("both", 2L, "busy", 6L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardingKeepsTheRevisionsOfRowsDeletedBeforeTheDraft(boolean refusedFirst) {
    client.write(NAME, puts(1, "x", "y", "z").put("before", 1, price(1)));
    client.write(NAME, new Batch().delete("before", 10));
    admin.createDraft(NAME, "next", DraftRequest.EMPTY);
    client.write(NAME, new Batch().delete("since", 10).put("dropped", price(7)));
    client.write(DRAFT, puts(2, "own"));
    if (refusedFirst) {
      assertThatThrownBy(() -> admin.publish(NAME, "next", new PublishRequest(null, 1.0)))
          .hasMessageContaining("min_rows_share");
    }
    admin.publish(NAME, "next", ANY_SHARE.discardingChanges());
    client.write(NAME, new Batch().put("before", 5, price(5)).put("since", 5, price(5)));

    assertThat(prices()).isEqualTo(Map.of("own", 2L, "since", 5L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCountsAreThoseOfTheMomentOfThePublish(boolean copy) {
    admin.createDraft(NAME, "next", copy ? DraftRequest.CURRENT.following() : DraftRequest.EMPTY);
    client.write(DRAFT, puts(2, "own"));
    var changes = new ConcurrentLinkedQueue<Long>();
    var writing = new AtomicBoolean(true);
    Runnable stream =
        () -> {
          while (writing.get()) {
            changes.add(client.write(NAME, puts(1, UUID.randomUUID().toString())));
          }
        };
    PublishResponse published;
    try (var writers = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, 8).forEach(_ -> writers.execute(stream));
      try {
        Eventually.holds(() -> assertThat(changes).hasSizeGreaterThan(100));
        published = admin.publishAndCount(NAME, "next", ANY_SHARE);
      } finally {
        writing.set(false);
      }
    }

    long before = changes.stream().filter(change -> change < published.change()).count();
    assertThat(published.rowsBefore()).isIn(before, null);
    assertThat(published.rows()).isIn(before + 1, null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDraftsDeleteByFilterJudgesItsOwnRowsWhateverLiesOnTop(boolean follow) {
    client.write(NAME, puts(1, "hidden", "shown", "x", "y", "z"));
    admin.createDraft(NAME, "next", follow ? DraftRequest.EMPTY.following() : DraftRequest.EMPTY);
    client.write(DRAFT, puts(66, "hidden").put("shown", price(2)));
    client.write(NAME, new Batch().patch("hidden", price(7)).patch("shown", price(66)));
    assertThatThrownBy(() -> admin.publish(NAME, "next", new PublishRequest(null, 1.0)))
        .hasMessageContaining("min_rows_share");

    client.delete(DRAFT, List.of(Filter.eq("price", 66)));
    admin.publish(NAME, "next", ANY_SHARE);
    assertThat(prices()).isEqualTo(Map.of("shown", 66L));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void aRowThatIsDeletedBesideTheDraftKeepsItsRevision(boolean follow, boolean compacted) {
    List<String> ids = List.of("plain", "own", "patched", "filtered", "filtered-older");
    var rows = puts(1, "kept");
    ids.forEach(id -> rows.put(id, 100, price(id.startsWith("filtered") ? 66 : 1)));
    client.write(NAME, rows);
    if (compacted) {
      cli.ok("compact", NAME, "--wait");
    }
    admin.createDraft(NAME, "next", follow ? DraftRequest.EMPTY.following() : DraftRequest.EMPTY);
    client.write(NAME, new Batch().delete("plain").delete("own"));
    client.delete(NAME, List.of(Filter.eq("price", 66)));
    client.write(NAME, new Batch().patch("patched", price(7)).delete("patched"));
    client.write(DRAFT, puts(2, "kept", "own").put("filtered-older", 40, price(66)));
    admin.publish(NAME, "next", ANY_SHARE);

    var late = new Batch();
    ids.forEach(id -> late.put(id, 50, price(50)));
    client.write(NAME, late);
    assertThat(prices()).isEqualTo(Map.of("kept", 2L));
    client.write(NAME, new Batch().put("plain", 101, price(101)));
    assertThat(prices()).containsEntry("plain", 101L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyGetsTheRevisionOfARowThatBothHaveDeleted(boolean follow) {
    client.write(NAME, puts(1, "kept").put("plain", 5, price(1)).put("filtered", 5, price(1)));
    admin.createDraft(
        NAME, "next", follow ? DraftRequest.CURRENT.following() : DraftRequest.CURRENT);
    client.write(DRAFT, new Batch().delete("plain").delete("filtered"));
    client.write(NAME, new Batch().patch("plain", 9, price(7)).patch("filtered", 9, price(66)));
    client.delete(NAME, List.of(Filter.eq("price", 66)));
    client.write(NAME, new Batch().delete("plain"));
    admin.publish(NAME, "next", ANY_SHARE);
    client.write(NAME, new Batch().put("plain", 8, price(8)).put("filtered", 8, price(8)));

    assertThat(prices()).isEqualTo(Map.of("kept", 1L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevisionThatWasDeletedBeforeTheDraftOutlastsWhatCameSince(boolean follow) {
    client.write(NAME, new Batch().delete("again", 9).delete("filtered", 9));
    admin.createDraft(NAME, "next", follow ? DraftRequest.EMPTY.following() : DraftRequest.EMPTY);
    client.write(DRAFT, puts(66, "filtered"));
    client.write(NAME, puts(7, "again"));
    client.delete(NAME, List.of(Filter.eq("price", 66)));
    client.write(NAME, puts(7, "filtered"));
    admin.publish(NAME, "next", ANY_SHARE);

    client.write(NAME, new Batch().delete("again").delete("filtered"));
    client.write(NAME, new Batch().put("again", 8, price(8)).put("filtered", 8, price(8)));
    assertThat(prices()).isEmpty();
  }

  /** The worker's rules are from before the draft began. */
  @Test
  void aRowThatOneBatchDeletesAndWritesAgainKeepsItsRevision() {
    client.write(NAME, new Batch().put("a", 10, price(1)));
    admin.createDraft(NAME, "next", DraftRequest.EMPTY);
    client.write(NAME, new Batch().put("a", price(9)).delete("a").put("a", price(2)));
    assertThat(prices()).isEqualTo(Map.of("a", 2L));
    admin.publish(NAME, "next", ANY_SHARE);

    client.write(NAME, new Batch().put("a", 5, price(0)));
    assertThat(prices()).isEqualTo(Map.of("a", 2L));
  }

  @Test
  void soDoesOneOfAPipelinesBatchThatWasBuiltBeforeTheDraftBegan() throws IOException {
    client.write(NAME, new Batch().put("a", 10, price(1)));
    String store = Clusters.shared().dir().resolve("store").toString();
    try (var pipeline = new SegmentPipeline(store, () -> admin.buildRules(NAME))) {
      ChangeRequest seal = pipeline.seal(new Batch().delete("a").put("a", price(2)).toJsonLines());
      admin.createDraft(NAME, "next", DraftRequest.EMPTY);
      client.submit(NAME, seal, "built early");
    }
    admin.publish(NAME, "next", ANY_SHARE);

    client.write(NAME, new Batch().put("a", 5, price(0)));
    assertThat(prices()).isEqualTo(Map.of("a", 2L));
  }

  @Test
  void eachOfManyDeletesByFilterSeesTheLinesBeforeIt() {
    admin.createDraft(NAME, "next", DraftRequest.EMPTY.withShards(3));
    client.write(DRAFT, puts(1, "patched", "spared").put("own", price(20)).put("kept", price(50)));
    client.write(NAME, puts(90, "patched", "spared"));
    for (int n = 10; n < 30; n++) {
      client.delete(NAME, List.of(Filter.eq("price", n)));
      client.write(NAME, puts(n, "after" + n % 2).put("before", price(n + 1)));
      client.write(
          NAME, new Batch().patch(n == 20 ? "patched" : "spared", price(n == 20 ? 25 : n)));
    }
    admin.publish(NAME, "next", ANY_SHARE);

    assertThat(prices())
        .isEqualTo(Map.of("kept", 50L, "spared", 29L, "after0", 28L, "after1", 29L, "before", 30L));
  }

  @Test
  void aFieldThatIsAddedAfterARefusedPublishGetsTheCollectionsValues() {
    client.write(NAME, puts(1, "a", "b", "c", "d", "e", "patched"));
    admin.createDraft(NAME, "next", DraftRequest.EMPTY.withFields(List.of(CODE)));
    client.write(DRAFT, new Batch().put("patched", Map.of()));
    client.write(NAME, puts(5, "new").patch("patched", price(7)));
    assertThatThrownBy(() -> admin.publish(NAME, "next", PublishRequest.DEFAULTS))
        .hasMessageContaining("min_rows_share");

    cli.ok("field", DRAFT, "price:long");
    admin.publish(NAME, "next", ANY_SHARE);

    assertThat(
            client
                .search(NAME, SearchRequest.builder().minChange(admin.status(NAME).saved()).build())
                .hits())
        .extracting(hit -> hit.row().toString())
        .containsExactly("{\"price\":5}", "{\"price\":7}");
  }

  /** The refusal names {@code discard_changes} as the way out. */
  @Test
  void aLineThatDoesNotFitLeavesTheDraftsOwnWritesWithinReach() {
    beginBesideALineThatDoesNotFit(DraftRequest.CURRENT);
    client.write(DRAFT, puts(2, "own", "gone").put("gone", price(3)));
    assertThatThrownBy(() -> admin.publish(NAME, "next", ANY_SHARE))
        .hasMessageContaining("discard_changes");
    client.delete(DRAFT, List.of(Filter.eq("price", 3)));

    admin.publish(NAME, "next", ANY_SHARE.discardingChanges());
    assertThat(prices()).isEqualTo(Map.of("a", 1L, "own", 2L));
  }

  @Test
  void itLeavesThoseOfAFollowingCopyWithinReach() {
    beginBesideALineThatDoesNotFit(DraftRequest.CURRENT.following());
    client.write(DRAFT, puts(2, "own"));

    admin.publish(NAME, "next", ANY_SHARE.discardingChanges());
    assertThat(prices()).isEqualTo(Map.of("a", 1L, "own", 2L));
    assertThat(admin.status(NAME).sources()).isEqualTo(Map.of("feed", 1L));
  }

  /** The later write is converted, since the copy's own parts it from the one that fails. */
  @Test
  void aBlockedCopyIsNotPublishedWithAHoleInItsFeed() {
    beginBesideALineThatDoesNotFit(DraftRequest.CURRENT.following());
    client.write(DRAFT, puts(2, "own"), SourcePosition.parse("mine=7"));
    client.write(NAME, puts(3, "later"), SourcePosition.parse("feed=3"));
    client.write(NAME, puts(4, "a"), SourcePosition.parse("new=1"));

    assertThatThrownBy(() -> admin.publish(NAME, "next", ANY_SHARE))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
        .hasMessageContaining("discard_changes");
    assertThat(prices()).containsOnlyKeys("a", "odd", "later");
    assertThat(admin.status(NAME).sources()).isEqualTo(Map.of("feed", 3L, "new", 1L));

    admin.publish(NAME, "next", ANY_SHARE.discardingChanges());
    assertThat(prices()).isEqualTo(Map.of("a", 1L, "own", 2L));
    assertThat(admin.status(NAME).sources()).isEqualTo(Map.of("feed", 1L, "mine", 7L));
  }

  @Test
  void aCopyThatHasGivenUpWritesIsPublishedOnlyByDiscarding() {
    beginBesideALineThatDoesNotFit(DraftRequest.CURRENT.following());
    client.write(DRAFT, new Batch().delete("a"));
    assertThatThrownBy(
            () -> admin.publish(NAME, "next", PublishRequest.DEFAULTS.discardingChanges()))
        .hasMessageContaining("min_rows_share");
    client.write(NAME, puts(3, "later"), SourcePosition.parse("feed=3"));
    client.write(DRAFT, puts(2, "own", "gone").put("gone", price(3)));
    client.delete(DRAFT, List.of(Filter.eq("price", 3)));

    assertThatThrownBy(() -> admin.publish(NAME, "next", ANY_SHARE))
        .hasMessageContaining("would be lost");
    admin.publish(NAME, "next", ANY_SHARE.discardingChanges());
    assertThat(prices()).isEqualTo(Map.of("own", 2L));
    assertThat(admin.status(NAME).sources()).isEqualTo(Map.of("feed", 1L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeleteByFilterInABlockedDraftIsRefused(boolean copy) {
    beginBesideALineThatDoesNotFit((copy ? DraftRequest.CURRENT : DraftRequest.EMPTY).following());

    assertThatThrownBy(() -> client.delete(DRAFT, List.of(Filter.eq("price", 1))))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
        .hasMessageContaining("odd");
  }

  private void beginBesideALineThatDoesNotFit(DraftRequest copy) {
    client.write(NAME, puts(1, "a"), SourcePosition.parse("feed=1"));
    admin.createDraft(
        NAME, "next", copy.withFields(List.of(PRICE, Field.of("code", FieldType.LONG))));
    Batch odd = new Batch().put("odd", Map.of("price", 1, "code", "x1"));
    client.write(NAME, odd, SourcePosition.parse("feed=2"));
  }

  @Test
  void aLineThatDoesNotFitTheDraftIsNamed() {
    var fields = List.of(PRICE, Field.of("code", FieldType.LONG));
    admin.createDraft(NAME, "next", DraftRequest.EMPTY.withFields(fields));
    client.write(NAME, new Batch().put("odd", Map.of("price", 1, "code", "x1")));

    assertThatThrownBy(() -> admin.publish(NAME, "next", ANY_SHARE))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
        .hasMessageContaining("odd");
    assertThat(prices()).containsOnlyKeys("odd");
  }

  @Test
  void theCommandsDestroyNothingInSilence() throws IOException {
    cli.ok("import", NAME, file("p", 100));
    assertThat(cli.fails("import", NAME, file("p", 89), "--replace")).contains("89 rows");
    admin.createDraft(NAME, KILLED_IMPORT, DraftRequest.EMPTY);
    assertThat(cli.ok("import", NAME, file("p", 90), "--replace"))
        .contains("There were 100 rows, and there are 90.");
    assertThat(admin.drafts(NAME)).isEmpty();

    assertThat(cli.ok("import", NAME, file("p", 100), "--patch"))
        .contains("10 were ignored")
        .doesNotContain("Saved");
    Cli.Result none = cli.run("import", NAME, file("sku", 100), "--patch");
    assertThat(none.exitCode()).isEqualTo(1);
    assertThat(none.out()).contains("No row was patched");

    cli.ok("draft", DRAFT, "--field", "price:double,size:long");
    assertThat(admin.status(DRAFT).fields())
        .extracting(Field::name)
        .containsExactly("price", "code", "size");
    cli.ok("draft", "rebuilt/less", "--drop-field", "code");
    assertThat(admin.status("rebuilt/less").fields()).containsExactly(PRICE);
    assertThat(cli.fails("draft", "rebuilt/typo", "--drop-field", "cod")).contains("no field");
  }

  private Path file(String prefix, int rows) throws IOException {
    return Files.writeString(
        folder.resolve(prefix + rows + ".csv"),
        IntStream.range(0, rows)
            .mapToObj(n -> prefix + n + ",1\n")
            .collect(Collectors.joining("", "id,price\n", "")));
  }

  private static Map<String, ?> price(long price) {
    return Map.of("price", price);
  }

  private static Map<String, ?> priceIf(long price, long was) {
    return Map.of("price", price, "_if", List.of(Filter.eq("price", was)));
  }

  private static Batch puts(long price, String... ids) {
    var batch = new Batch();
    List.of(ids).forEach(id -> batch.put(id, price(price)));
    return batch;
  }

  private Map<String, Long> prices() {
    var all = SearchRequest.builder().limit(100).minChange(admin.status(NAME).saved());
    return client.search(NAME, all.build()).hits().stream()
        .collect(Collectors.toMap(Hit::id, hit -> hit.row().tree().get("price").asLong()));
  }
}
