package dev.tidemark.node.http;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.EngineAnswer;
import dev.tidemark.api.EngineQuery;
import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.MultiSearchRequest;
import dev.tidemark.api.MultiSearchResponse;
import dev.tidemark.api.RawJson;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.ShardView;
import dev.tidemark.api.Stats;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Index;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Residency;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.ChangeTrace;
import dev.tidemark.model.status.CheckpointList;
import dev.tidemark.model.status.ClusterHealth;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.CollectionUsage;
import dev.tidemark.model.status.Freshness;
import dev.tidemark.model.status.Memory;
import dev.tidemark.model.status.NodeStatus;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.RecentFreshness;
import dev.tidemark.model.status.SlowChanges;
import dev.tidemark.model.status.Stage;
import dev.tidemark.model.status.State;
import dev.tidemark.model.status.Target;
import dev.tidemark.model.status.UpgradeStatus;
import dev.tidemark.model.status.Wait;
import dev.tidemark.node.relay.Submission;
import dev.tidemark.node.search.ClientSearch;
import dev.tidemark.node.search.Waiter;
import dev.tidemark.wire.Lines;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** A node that answers every call with a sample in which every optional part is present. */
class SampleService implements HttpService {
  static final CollectionSpec SPEC =
      CreateRequest.of(
              2,
              2,
              List.of(
                  Field.of("title", FieldType.TEXT),
                  Field.of("price", FieldType.DOUBLE),
                  new Field("look", FieldType.VECTOR, 2)))
          .toSpec("shop");

  private static final ChangeTrace TRACE =
      new ChangeTrace(
          "shop", 41, true, 12.5, 900, 80, List.of(new ChangeTrace.Span(Stage.UPLOAD, "w1", 12.5)));

  private static final StoredObject OBJECT = new StoredObject("1/2-a", 0, 100, -7);
  static final Content CONTENT =
      new Content(
          ShardSet.all(2),
          3,
          1,
          OBJECT,
          List.of(
              new Index("title", SPEC.indexes().get("title"), OBJECT),
              new Index("look", SPEC.indexes().get("look"), OBJECT)));
  private static final List<Piece> PIECES =
      List.of(Piece.whole(new Segment(1, 41, Segment.Origin.SEAL, CONTENT)));
  private static final Wait WAIT =
      new Wait(Wait.Cause.MEMORY, "no room", "add a node", null, "n1", null, 5, 9);
  private static final Target CURRENT = new Target(7, 41);
  private static final Problem REFUSED =
      new Problem(
          Problem.Kind.OVER_QUOTA, "shop", "writes to shop are being refused", "delete rows");
  private static final Memory MEMORY = new Memory(10, 4, 3, 2, 1, 1, 1);

  static final CollectionStatus STATUS =
      new CollectionStatus(
          "shop",
          1,
          2,
          2,
          SPEC.fields(),
          SPEC.indexes(),
          CURRENT,
          null,
          42,
          State.BLOCKED,
          WAIT,
          1500,
          1,
          100,
          List.of(WAIT),
          List.of(7L),
          0,
          List.of(
              new CollectionStatus.CopyStatus(
                  "n1", ShardSet.all(2), CollectionStatus.CopyState.IN_SYNC, 7, ShardSet.all(2))),
          List.of("http://127.0.0.1:1"),
          3,
          Residency.ON_DEMAND,
          5);

  static final SearchResponse ANSWER =
      new SearchResponse(
          7,
          41,
          1,
          List.of(
              new Hit(
                  "a",
                  1.5f,
                  new RawJson(Json.write(Map.of("price", 12.5))),
                  new RawJson(Json.write(Map.of("title", "<mark>Oak</mark>"))))),
          Map.of("price", List.of(new FacetCount(12.5, 1))),
          "more",
          ShardView.of(ShardSet.all(2), "n1", PIECES),
          Map.of("price", new Stats(12.5, 12.5), "rev", new Stats(null, null)),
          SearchResponse.Matched.WITH_TYPOS,
          1L);

  /** Each call, search, or write's key and body. */
  final List<Object> asked = new CopyOnWriteArrayList<>();

  @Override
  public void queue(String collection, Waiter search) {
    search.start(0);
  }

  @Override
  public CompletableFuture<byte[]> search(ClientSearch search) {
    asked.add(search.request());
    return CompletableFuture.supplyAsync(
        () ->
            Json.write(
                search.request() instanceof MultiSearchRequest
                    ? new MultiSearchResponse(7, 41, List.of(ANSWER))
                    : search.request() instanceof EngineQuery query
                        ? new EngineAnswer(7, 41, query.query())
                        : ANSWER));
  }

  @Override
  public CompletableFuture<Long> write(String collection, Lines rows, Arrival arrival) {
    asked.add(arrival.key() + " " + new String(rows.body(), StandardCharsets.UTF_8));
    return CompletableFuture.completedFuture(41L);
  }

  @Override
  public CompletableFuture<Long> submit(String collection, Submission change, Arrival arrival) {
    asked.add(change.request());
    return CompletableFuture.completedFuture(42L);
  }

  @Override
  public <R> CompletableFuture<R> call(Call<R> call) {
    asked.add(call);
    Object reply =
        switch (call) {
          case Call.OnCollection _ -> STATUS.withRows(3L);
          case Call.OnNodes _ ->
              new Call.Nodes(
                  List.of(
                      new NodeStatus(
                          "n1",
                          "http://127.0.0.1:1",
                          "m",
                          "z",
                          true,
                          false,
                          true,
                          99,
                          9,
                          MEMORY,
                          1,
                          0.5)));
          case Call.Fence _ -> new Call.Fenced();
          case Call.Publish _ -> new Call.Published(57, 1_000L, 990L);
          case Call.Rollback _ -> new Call.Saved(57, false);
          case Call.OnCheckpoints _ ->
              new CheckpointList(
                  List.of(
                      new CheckpointList.Entry("monday", 41, 2, 1, 100, null),
                      new CheckpointList.Entry("before-57", 41, 2, 1, 100, 9L)));
          case Call.ListDrafts _ -> new Call.Summaries(List.of(summary("shop/nightly", WAIT)));
          case Call.WhoIsReplaced _ ->
              new Call.Absence("east", List.of(new Coordinators(7, List.of("c1:7410"))));
          case Call.ForgetCell _ ->
              new Cells(CellId.FIRST, 2, List.of(new Cells.Member(CellId.FIRST, List.of(), false)));
          case Call.Describe _ -> new BuildRules(SPEC, 2, 1000, 100);
          case Call.GetVersion _ -> new Version(7, 41, List.of(7L, 7L), PIECES);
          case Call.ListUsage _ ->
              new Call.Usages(List.of(new CollectionUsage("shop", 1, 2, 3, 4, 5, 6, 7, null)));
          case Call.ListCollections _, Call.ListActive _ ->
              new Call.Summaries(List.of(summary("shop", WAIT), summary("other", null)));
          case Call.Trace _ -> TRACE;
          case Call.Upgrade _ ->
              UpgradeStatus.of(
                  1,
                  List.of(
                      new UpgradeStatus.Member(
                          "c1", "0.6.0", new FeatureLevels(1, 1), "a:7410", "5f", true),
                      UpgradeStatus.Member.absent("n1")));
          case Call.ListSlow _ -> new SlowChanges(List.of(TRACE));
          case Call.Cluster _ ->
              new ClusterStatus(
                  "c1",
                  3,
                  List.of(new ClusterStatus.Member("c1", "127.0.0.1:2", true)),
                  1,
                  0,
                  1,
                  2,
                  1,
                  1,
                  0,
                  Freshness.NONE.plus(10).plus(11).plus(200_000),
                  ClusterHealth.of(Stream.of(REFUSED)));
          default -> throw new AssertionError("no endpoint asks " + call);
        };
    return CompletableFuture.completedFuture(call.replyType().cast(reply));
  }

  @Override
  public <R> CompletableFuture<R> change(Call<R> call, Arrival arrival) {
    return call(call);
  }

  @Override
  public CompletableFuture<Call.Fenced> afterFences(String collection) {
    return CompletableFuture.completedFuture(new Call.Fenced());
  }

  @Override
  public WriteToken writeToken(String collection) {
    return new WriteToken(5, 7);
  }

  static CollectionSummary summary(String name, Wait blocked) {
    return new CollectionSummary(
        name,
        2,
        2,
        CURRENT,
        new Target(8, 42),
        42,
        blocked == null ? State.ROLLING : State.BLOCKED,
        blocked,
        1500,
        1,
        100,
        400L,
        blocked == null ? List.of() : List.of(REFUSED),
        RecentFreshness.NONE,
        null,
        3,
        Residency.MEMORY);
  }

  @Override
  public List<String> entries(String collection) {
    return STATUS.entries();
  }

  @Override
  public Optional<String> whyNotReady() {
    return Optional.empty();
  }

  @Override
  public Vitals vitals() {
    return new Vitals(99, MEMORY, 7, 2500, 11);
  }
}
