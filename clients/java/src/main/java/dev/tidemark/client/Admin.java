package dev.tidemark.client;

import dev.tidemark.api.CellAbsence;
import dev.tidemark.api.CellList;
import dev.tidemark.api.Checks;
import dev.tidemark.api.CollectionList;
import dev.tidemark.api.CollectionPage;
import dev.tidemark.api.CopiesRequest;
import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.DraftList;
import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.DropRequest;
import dev.tidemark.api.FieldRequest;
import dev.tidemark.api.ForgetCellRequest;
import dev.tidemark.api.Headers;
import dev.tidemark.api.IndexRequest;
import dev.tidemark.api.NodeList;
import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.PublishResponse;
import dev.tidemark.api.QuotaRequest;
import dev.tidemark.api.ResidencyRequest;
import dev.tidemark.api.RollbackRequest;
import dev.tidemark.api.SynonymsRequest;
import dev.tidemark.api.UsageList;
import dev.tidemark.api.VersionListing;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.Field;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Residency;
import dev.tidemark.model.Version;
import dev.tidemark.model.status.ChangeTrace;
import dev.tidemark.model.status.CheckpointList;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.CollectionUsage;
import dev.tidemark.model.status.NodeStatus;
import dev.tidemark.model.status.SlowChanges;
import dev.tidemark.model.status.UpgradeStatus;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls that define collections and look after the cluster. */
public final class Admin {
  private static final int PAGE = 5_000;

  private final ApiCalls calls;
  private final Consumer<String> forget;

  Admin(ApiCalls calls, Consumer<String> forget) {
    this.calls = calls;
    this.forget = forget;
  }

  /** Returns once it can be searched. Creating it again with the same definition is harmless. */
  public CollectionStatus create(String collection, CreateRequest definition) {
    return changed(collection, onCollection("PUT", collection, "", definition));
  }

  /**
   * Drops it with all its rows, and returns its last status, or an empty one if the call had to be
   * repeated.
   */
  public CollectionStatus drop(String collection) {
    return dropAt(collection, null, null);
  }

  /** Where two cells have a collection of this name, drops the one in {@code cell}. */
  public CollectionStatus drop(String collection, String cell) {
    return dropAt(collection, cell, null);
  }

  /** Drops it without the checkpoint that a service with cells keeps for a day. */
  public CollectionStatus dropDiscardingChanges(String collection, @Nullable String cell) {
    return dropAt(collection, cell, new DropRequest(true));
  }

  private CollectionStatus dropAt(
      String collection, @Nullable String cell, @Nullable DropRequest body) {
    String place = cell == null ? "" : "/cells/" + segment(cell);
    String path = ApiCalls.collectionPath(collection) + place;
    long deadline = calls.awaitWrites(collection);
    return changed(
        collection, calls.changeBy(deadline, "DELETE", path, body, CollectionStatus.class));
  }

  /** The next search then confirms its version, and so cannot land on a dropped predecessor. */
  private CollectionStatus changed(String collection, CollectionStatus status) {
    forget.accept(collection);
    return status;
  }

  public CollectionStatus status(String collection) {
    return calls.get(ApiCalls.collectionPath(collection), CollectionStatus.class);
  }

  public CollectionStatus setCopies(String collection, int copies) {
    return onCollection("PUT", collection, "/copies", new CopiesRequest(copies));
  }

  /** Bounds what writes may bring one copy to. Null removes the bound. */
  public CollectionStatus setQuota(String collection, @Nullable Long bytes) {
    return onCollection("PUT", collection, "/quota", new QuotaRequest(bytes));
  }

  /** An on-demand collection sleeps when its memory is wanted, and wakes at the next search. */
  public CollectionStatus setResidency(String collection, Residency residency) {
    return onCollection("PUT", collection, "/residency", new ResidencyRequest(residency));
  }

  /** Replaces all groups of synonyms. They count from a version that soon follows. */
  public CollectionStatus setSynonyms(String collection, List<List<String>> groups) {
    return onCollection("PUT", collection, "/synonyms", new SynonymsRequest(groups));
  }

  /** Adds the groups that the collection lacks, and keeps any that others add meanwhile. */
  public CollectionStatus addSynonyms(String collection, List<List<String>> groups) {
    return onCollection("POST", collection, "/synonyms", new SynonymsRequest(groups));
  }

  public List<List<String>> synonyms(String collection) {
    String path = ApiCalls.collectionPath(collection) + "/synonyms";
    return calls.get(path, SynonymsRequest.class).synonyms();
  }

  /** Starts rolling new settings through the live segments. */
  public CollectionStatus setIndex(String collection, String field, IndexSettings settings) {
    return onCollection("PUT", collection, "/indexes/" + segment(field), IndexRequest.of(settings));
  }

  /** Adds a field, which older rows lack. */
  public CollectionStatus addField(String collection, Field field) {
    var request = new FieldRequest(field.type(), field.dimensions(), field.quantize());
    return onCollection("PUT", collection, "/fields/" + segment(field.name()), request);
  }

  /**
   * Makes a draft. The name in its status, such as {@code shop/nightly}, stands for it wherever a
   * collection is written, searched, watched or dropped.
   */
  public CollectionStatus createDraft(String collection, String draft, DraftRequest request) {
    String name = DraftName.of(collection, draft);
    return changed(name, onCollection("PUT", name, "", request));
  }

  public List<CollectionSummary> drafts(String collection) {
    return calls.get(ApiCalls.collectionPath(collection) + "/drafts", DraftList.class).drafts();
  }

  /**
   * Replaces the collection's rows and definition by a draft's, and returns the change's number.
   */
  public long publish(String collection, String draft, PublishRequest conditions) {
    return publishAndCount(collection, draft, conditions).change();
  }

  /** Like {@link #publish}, and also says how many rows there were and are. */
  public PublishResponse publishAndCount(
      String collection, String draft, PublishRequest conditions) {
    String name = DraftName.of(collection, draft);
    PublishResponse published =
        calls.changeBy(
            calls.awaitWrites(collection),
            "POST",
            ApiCalls.collectionPath(name) + "/publish",
            conditions,
            PublishResponse.class);
    forget.accept(name);
    return published;
  }

  /** Keeps the collection's saved rows in the store, in place of any checkpoint of that name. */
  public CheckpointList checkpoint(String collection, String name) {
    return onCheckpoint("PUT", collection, name);
  }

  public CheckpointList deleteCheckpoint(String collection, String name) {
    return onCheckpoint("DELETE", collection, name);
  }

  private CheckpointList onCheckpoint(String method, String collection, String name) {
    String path =
        ApiCalls.collectionPath(collection) + "/checkpoints/" + Checks.checkpointName(name);
    return calls.change(method, path, null, CheckpointList.class);
  }

  public CheckpointList checkpoints(String collection) {
    return calls.get(ApiCalls.collectionPath(collection) + "/checkpoints", CheckpointList.class);
  }

  /** Serves a checkpoint's rows again as a new version, and returns the change's number. */
  public long rollback(String collection, String checkpoint) {
    return calls
        .changeBy(
            calls.awaitWrites(collection),
            "POST",
            ApiCalls.collectionPath(collection) + "/rollback",
            new RollbackRequest(checkpoint),
            WriteResponse.class)
        .change();
  }

  /** Starts rewriting every shard. */
  public CollectionStatus compact(String collection) {
    return onCollection("POST", collection, "/compact", Map.of());
  }

  private CollectionStatus onCollection(
      String method, String collection, String rest, @Nullable Object body) {
    return calls.change(
        method, ApiCalls.collectionPath(collection) + rest, body, CollectionStatus.class);
  }

  /** All of them, by name. */
  public List<CollectionSummary> collections() {
    return collections("").toList();
  }

  /** Those whose names begin so. Pages are fetched as the stream is read. */
  public Stream<CollectionSummary> collections(String prefix) {
    return lines("/v1/collections", prefix, CollectionList.class);
  }

  /** Like {@link #collections(String)}, for what each has used. */
  public Stream<CollectionUsage> usage(String prefix) {
    return lines("/v1/usage", prefix, UsageList.class);
  }

  private <T> Stream<T> lines(String path, String prefix, Class<? extends CollectionPage<T>> type) {
    return Admin.<T>pages(path, prefix, target -> calls.get(target, type))
        .flatMap(page -> page.collections().stream());
  }

  private static <T> Stream<CollectionPage<T>> pages(
      String path, String prefix, Function<String, CollectionPage<T>> get) {
    String target =
        "%s?limit=%s&prefix=%s&cursor="
            .formatted(path, PAGE, URLEncoder.encode(prefix, StandardCharsets.UTF_8));
    return Stream.iterate(
            Optional.of(get.apply(target)),
            Optional::isPresent,
            page ->
                page.map(CollectionPage::cursor)
                    .map(
                        cursor ->
                            get.apply(target + URLEncoder.encode(cursor, StandardCharsets.UTF_8))))
        .map(Optional::orElseThrow);
  }

  /**
   * Like {@link #collections()}, but it names a cell that does not answer, and does not wait for
   * it.
   */
  public CollectionList reachableCollections() {
    List<CollectionPage<CollectionSummary>> all =
        Admin.<CollectionSummary>pages(
                "/v1/collections", "", target -> partial(target, CollectionList.class))
            .toList();
    return new CollectionList(
        all.stream().flatMap(page -> page.collections().stream()).toList(),
        all.stream().flatMap(page -> page.unreachable().stream()).distinct().toList(),
        null);
  }

  /** Like {@link #reachableCollections}, for {@link #nodes}. */
  public NodeList reachableNodes() {
    return partial("/v1/nodes", NodeList.class);
  }

  /** Like {@link #reachableCollections}, for {@link #cluster}. */
  public ClusterStatus reachableCluster() {
    return partial("/v1/cluster", ClusterStatus.class);
  }

  private <T> T partial(String path, Class<T> type) {
    return calls.get(path, calls.headersWith(Headers.ALLOW_PARTIAL, "1"), type);
  }

  /** A retained version's segments and indexes. */
  public VersionListing version(String collection, long version) {
    return calls.get(
        ApiCalls.collectionPath(collection) + "/versions/" + version, VersionListing.class);
  }

  /** Current with the places and checksums of its objects, for a pipeline to compact or swap. */
  public Version currentPieces(String collection) {
    return calls.get(
        ApiCalls.collectionPath(collection) + "/versions/current/pieces", Version.class);
  }

  /** As {@link #currentPieces}, with the saved changes that are not yet served. Its number is 0. */
  public Version savedPieces(String collection) {
    return calls.get(ApiCalls.collectionPath(collection) + "/versions/saved/pieces", Version.class);
  }

  /** What a pipeline needs to build this collection's segments. */
  public BuildRules buildRules(String collection) {
    return calls.get(ApiCalls.collectionPath(collection) + "/build-rules", BuildRules.class);
  }

  /** Where a recent or slow write spent its time. */
  public ChangeTrace trace(String collection, long change) {
    return calls.get(ApiCalls.collectionPath(collection) + "/changes/" + change, ChangeTrace.class);
  }

  /** The slowest writes of the last hour, the slowest first. */
  public List<ChangeTrace> slowChanges() {
    return calls.get("/v1/changes/slow", SlowChanges.class).changes();
  }

  public ClusterStatus cluster() {
    return calls.get("/v1/cluster", ClusterStatus.class);
  }

  /** The cluster's feature level, and which levels each process supports. */
  public UpgradeStatus upgradeStatus() {
    return calls.get("/v1/upgrade", UpgradeStatus.class);
  }

  /** Raises the feature level for good. It is refused unless every process supports the new one. */
  public UpgradeStatus finalizeUpgrade() {
    return calls.change("POST", "/v1/upgrade/finalize", Map.of(), UpgradeStatus.class);
  }

  public List<NodeStatus> nodes() {
    return calls.get("/v1/nodes", NodeList.class).nodes();
  }

  /** Those of these nodes that are safe to stop together. Earlier ones are taken first. */
  public List<NodeStatus> stoppable(List<String> nodes) {
    String ids = nodes.stream().map(Admin::segment).collect(Collectors.joining(","));
    return calls.get("/v1/nodes/" + ids + "/stoppable", NodeList.class).nodes();
  }

  /** Starts moving every copy off a node. It may be stopped once it is {@code safeToStop}. */
  public List<NodeStatus> drain(String node) {
    return onNodes("PUT", "/" + segment(node) + "/drain");
  }

  public List<NodeStatus> undrain(String node) {
    return onNodes("DELETE", "/" + segment(node) + "/drain");
  }

  /** Forgets a node that is down and holds no copies. */
  public List<NodeStatus> forget(String node) {
    return onNodes("DELETE", "/" + segment(node));
  }

  /** Says whom forgetting a cell would write off, and fails while the cell is up. */
  public CellAbsence cellAbsence(String cell) {
    return calls.get("/v1/cells/" + segment(cell) + "/absence", CellAbsence.class);
  }

  /**
   * Forgets a cell, frees its names, and returns the cells that are left. The request must vouch
   * that the cell is stopped for good. {@code tidemark forget-cell --old-store} makes sure of that.
   */
  public List<String> forgetCell(String cell, ForgetCellRequest request) {
    return calls.change("DELETE", "/v1/cells/" + segment(cell), request, CellList.class).cells();
  }

  private List<NodeStatus> onNodes(String method, String rest) {
    return calls.change(method, "/v1/nodes" + rest, null, NodeList.class).nodes();
  }

  private static String segment(String name) {
    return URLEncoder.encode(name, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
