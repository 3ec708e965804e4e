package dev.tidemark.node.http;

import static dev.tidemark.node.http.Access.CLUSTER_STATUS;
import static dev.tidemark.node.http.Access.MANAGE;
import static dev.tidemark.node.http.Access.MANAGE_CLUSTER;
import static dev.tidemark.node.http.Access.OPEN;
import static dev.tidemark.node.http.Access.SEARCH;
import static dev.tidemark.node.http.Access.STATUS;
import static dev.tidemark.node.http.Access.WRITE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tidemark.api.ChangeRequest;
import dev.tidemark.api.Checks;
import dev.tidemark.api.CopiesRequest;
import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.EngineQuery;
import dev.tidemark.api.FenceRequest;
import dev.tidemark.api.FieldRequest;
import dev.tidemark.api.Headers;
import dev.tidemark.api.IndexRequest;
import dev.tidemark.api.MultiSearchRequest;
import dev.tidemark.api.QuotaRequest;
import dev.tidemark.api.ResidencyRequest;
import dev.tidemark.api.SearchCall;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SynonymsRequest;
import dev.tidemark.api.VersionListing;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.core.catalog.calls.Fences;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.engine.Engine;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.Version;
import dev.tidemark.model.WriteToken;
import dev.tidemark.node.relay.Submission;
import dev.tidemark.node.search.ClientSearch;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Lines;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Every call of the interface, and what it asks of the node. */
final class Endpoints {
  static final String COLLECTION = "/v1/collections/{collection}";

  private record Probe(String status) {}

  private final String engine = Engine.configured().name();
  private final HttpService service;
  private final Metrics metrics;
  private final Overview overview;
  private final FilteredDeletes deletes;
  private final KeylessWrites keys = new KeylessWrites();
  private final PlainWriteOrder order = new PlainWriteOrder();

  Endpoints(HttpService service, Metrics metrics) {
    this.service = service;
    this.metrics = metrics;
    this.overview = new Overview(service);
    this.deletes = new FilteredDeletes(service);
  }

  List<Endpoint> all() {
    List<Endpoint> own = withoutDrafts();
    return Stream.concat(own.stream(), new DraftEndpoints(service).all(own).stream())
        .map(order::applyTo)
        .toList();
  }

  private List<Endpoint> withoutDrafts() {
    return List.of(
        Endpoint.of(
            "search",
            "POST " + COLLECTION + "/search",
            SEARCH,
            r -> search(r, SearchRequest.class)),
        Endpoint.of(
            "searches",
            "POST " + COLLECTION + "/searches",
            SEARCH,
            r -> search(r, MultiSearchRequest.class)),
        Endpoint.of(
            "query", "POST " + COLLECTION + "/query", SEARCH, r -> search(r, EngineQuery.class)),
        Endpoint.of("write", "POST " + COLLECTION + "/rows", WRITE, this::write),
        Endpoint.of(
            "delete_rows",
            "POST " + COLLECTION + "/delete",
            WRITE,
            r -> saved(r, deletes.delete(r))),
        Endpoint.of("fence", "POST " + COLLECTION + "/fence", WRITE, this::fence),
        Endpoint.of("submit", "POST " + COLLECTION + "/changes", WRITE, this::submit),
        Endpoint.of("trace", "GET " + COLLECTION + "/changes/{change}", STATUS, this::trace),
        Endpoint.of("slow_changes", "GET /v1/changes/slow", CLUSTER_STATUS, overview::slowChanges),
        Endpoint.of(
            "build_rules",
            "GET " + COLLECTION + "/build-rules",
            WRITE,
            r -> ask(new Call.Describe(r.collection()))),
        Endpoint.of(
            "status", "GET " + COLLECTION, STATUS, r -> ask(new Call.Status(r.collection()))),
        Endpoint.of(
            "version",
            "GET " + COLLECTION + "/versions/{version}",
            STATUS,
            r -> version(r, VersionListing::of)),
        Endpoint.of(
            "pieces",
            "GET " + COLLECTION + "/versions/{version}/pieces",
            WRITE,
            r -> version(r, Version::withoutSummary)),
        Endpoint.of("collections", "GET /v1/collections", STATUS, overview::collections),
        Endpoint.of("usage", "GET /v1/usage", STATUS, overview::usage),
        Endpoint.of("create", "PUT " + COLLECTION, MANAGE, this::create),
        Endpoint.withBody(
            "drop",
            "DELETE " + COLLECTION,
            MANAGE,
            r -> service.change(r.asDrop(), r.arrival()).thenApply(Reply::json)),
        Endpoint.of("set_copies", "PUT " + COLLECTION + "/copies", MANAGE, this::setCopies),
        Endpoint.of("set_quota", "PUT " + COLLECTION + "/quota", MANAGE, this::setQuota),
        Endpoint.of(
            "set_residency", "PUT " + COLLECTION + "/residency", MANAGE, this::setResidency),
        Endpoint.of("synonyms", "GET " + COLLECTION + "/synonyms", STATUS, this::synonyms),
        Endpoint.of("set_synonyms", "PUT " + COLLECTION + "/synonyms", MANAGE, this::setSynonyms),
        Endpoint.of("add_synonyms", "POST " + COLLECTION + "/synonyms", MANAGE, this::addSynonyms),
        Endpoint.of("set_index", "PUT " + COLLECTION + "/indexes/{field}", MANAGE, this::setIndex),
        Endpoint.of("add_field", "PUT " + COLLECTION + "/fields/{field}", MANAGE, this::addField),
        Endpoint.of("compact", "POST " + COLLECTION + "/compact", MANAGE, this::compact),
        Endpoint.of("cluster", "GET /v1/cluster", CLUSTER_STATUS, overview::cluster),
        Endpoint.of(
            "upgrade_status", "GET /v1/upgrade", CLUSTER_STATUS, _ -> overview.upgradeStatus()),
        Endpoint.of(
            "finalize_upgrade",
            "POST /v1/upgrade/finalize",
            MANAGE_CLUSTER,
            overview::finalizeUpgrade),
        Endpoint.of("nodes", "GET /v1/nodes", CLUSTER_STATUS, overview::nodes),
        Endpoint.of(
            "stoppable", "GET /v1/nodes/{nodes}/stoppable", CLUSTER_STATUS, overview::stoppable),
        Endpoint.of(
            "drain",
            "PUT /v1/nodes/{node}/drain",
            MANAGE_CLUSTER,
            r -> overview.onNode(r.withoutKeys(), new Call.Drain(r.item(), true))),
        Endpoint.of(
            "undrain",
            "DELETE /v1/nodes/{node}/drain",
            MANAGE_CLUSTER,
            r -> overview.onNode(r, new Call.Drain(r.item(), false))),
        Endpoint.of(
            "forget",
            "DELETE /v1/nodes/{node}",
            MANAGE_CLUSTER,
            r -> overview.onNode(r, new Call.Forget(r.item()))),
        Endpoint.of(
            "cell_absence", "GET /v1/cells/{cell}/absence", MANAGE_CLUSTER, overview::cellAbsence),
        Endpoint.withBody(
            "forget_cell", "DELETE /v1/cells/{cell}", MANAGE_CLUSTER, overview::forgetCell),
        Endpoint.withBody(
            "drop_in_cell",
            "DELETE " + COLLECTION + "/cells/{cell}",
            MANAGE_CLUSTER,
            overview::dropInCell),
        Endpoint.of("metrics", "GET /metrics", CLUSTER_STATUS, _ -> metrics.scrape()),
        Endpoint.of(
            "collection_metrics",
            "GET /metrics/collections",
            CLUSTER_STATUS,
            _ -> metrics.scrapeCollections()),
        Endpoint.of(
            "health", "GET /healthz", OPEN, _ -> completedFuture(Reply.json(new Probe("alive")))),
        Endpoint.of("ready", "GET /readyz", OPEN, _ -> ready()),
        Endpoint.of("openapi", "GET /openapi.yaml", OPEN, _ -> completedFuture(Assets.openApi())),
        Endpoint.of("console", "GET /", OPEN, _ -> completedFuture(Assets.console("index.html"))),
        Endpoint.of(
            "console_file",
            "GET /console/{file}",
            OPEN,
            r -> completedFuture(Assets.console(r.item()))));
  }

  private CompletableFuture<Reply> search(Request request, Class<? extends SearchCall> body) {
    String collection = request.collection();
    var search =
        new ClientSearch(
            collection,
            request.json(body),
            request.waitedMs(),
            request.origin().caller()::isClosed);
    CompletableFuture<Reply> reply =
        service.search(search).thenApply(json -> Reply.ofJson(200, json));
    return request.headers().contains(Headers.WANT_ENTRIES)
        ? reply.thenApply(answer -> withEntries(answer, collection))
        : reply;
  }

  private CompletableFuture<Reply> write(Request request) {
    return saved(request, keys.withArrival(request, arrival -> write(request, arrival)));
  }

  private CompletableFuture<Long> write(Request request, Arrival arrival) {
    return new RevisedDeletes(service)
        .write(
            request.collection(),
            new Lines(
                request.body(),
                null,
                request.source(),
                null,
                request.ageMicros(),
                request.origin().ahead()),
            arrival);
  }

  private CompletableFuture<Reply> submit(Request request) {
    ChangeRequest asked = request.json(ChangeRequest.class);
    String key =
        Objects.requireNonNullElseGet(
            request.idempotencyKey(), () -> KeylessWrites.keyOf(asked.change()));
    var change = new Submission(asked, key, request.source());
    return saved(request, service.submit(request.collection(), change, request.writeArrival(key)));
  }

  /** A collection that does not exist may have a create on its way, and is fenced all the same. */
  private CompletableFuture<Reply> fence(Request request) {
    // HTTP takes the spaces off the ends of the key that an attempt bears.
    List<String> keys =
        request.json(FenceRequest.class).keys().stream()
            .map(String::strip)
            .flatMap(Fences::ofCaller)
            .toList();
    return new KeyFences(service).fence(request.collection(), keys).thenApply(Reply::json);
  }

  /** Within a cell any node takes a write as well as an entry does, so only cells name entries. */
  private CompletableFuture<Reply> saved(Request request, CompletableFuture<Long> change) {
    String collection = request.collection();
    CompletableFuture<Reply> reply =
        new KeyFences(service)
            .beforeNotFound(request, change)
            .thenApply(WriteResponse::new)
            .exceptionallyCompose(
                failure ->
                    Failures.refusal(failure).code() == ErrorCode.DUPLICATE
                        ? service
                            .call(new Call.Status(collection))
                            .thenApply(status -> new WriteResponse(status.saved(), true))
                        : CompletableFuture.failedFuture(failure))
            .thenApply(response -> withToken(Reply.json(response), request));
    return request.headers().contains(Headers.WANT_ENTRIES) && !service.cells().isEmpty()
        ? reply.thenApply(answer -> withEntries(answer, collection))
        : reply;
  }

  /** Gives a client that sends tokens one for its next write. */
  private Reply withToken(Reply reply, Request request) {
    WriteToken used = request.writeToken();
    if (used == null) {
      return reply;
    }
    // This node may not have heard yet of the revision that the client has been given.
    WriteToken heard = service.writeToken(request.collection());
    return reply.with(Headers.WRITE_TOKEN, (heard.mayReplace(used) ? heard : used).toString());
  }

  private Reply withEntries(Reply reply, String collection) {
    return reply.with(Headers.ENTRIES, String.join(" ", service.entries(collection)));
  }

  private CompletableFuture<Reply> version(Request request, Function<Version, ?> shape) {
    String named = request.item();
    if (!named.matches("[0-9]{1,18}|current|saved")) {
      throw Checks.bad("a version is a whole number, current or saved, not " + Checks.quote(named));
    }
    long number =
        switch (named) {
          case "current" -> Call.GetVersion.CURRENT;
          case "saved" -> Call.GetVersion.SAVED;
          default -> Long.parseLong(named);
        };
    return service
        .call(new Call.GetVersion(request.collection(), number))
        .thenApplyAsync(version -> Reply.json(shape.apply(version)), Thread::startVirtualThread);
  }

  private CompletableFuture<Reply> trace(Request request) {
    String named = request.item();
    if (!named.matches("[0-9]{1,18}")) {
      throw Checks.bad("a change is a whole number, not " + Checks.quote(named));
    }
    return ask(new Call.Trace(request.collection(), Long.parseLong(named)));
  }

  private CompletableFuture<Reply> create(Request request) {
    CreateRequest create = request.json(CreateRequest.class);
    CollectionSpec spec = create.toSpec(request.collection());
    return service
        .create(
            new Call.Create(
                spec.engine() == null ? spec.withEngine(engine) : spec, create.expectedBytes()),
            create.cell(),
            request.arrival())
        .thenApply(Reply::json);
  }

  private CompletableFuture<Reply> setCopies(Request request) {
    return start(
        request,
        new Call.SetCopies(request.collection(), request.json(CopiesRequest.class).copies()));
  }

  private CompletableFuture<Reply> setResidency(Request request) {
    return start(
        request,
        new Call.SetResidency(
            request.collection(), request.json(ResidencyRequest.class).residency()));
  }

  private CompletableFuture<Reply> setQuota(Request request) {
    var call = new Call.SetQuota(request.collection(), QuotaRequest.read(request.body()).bytes());
    return service.change(call, request.arrival()).thenApply(Reply::json);
  }

  private CompletableFuture<Reply> synonyms(Request request) {
    return service
        .call(new Call.Describe(request.collection()))
        .thenApply(rules -> Reply.json(new SynonymsRequest(rules.spec().synonyms())));
  }

  private CompletableFuture<Reply> setSynonyms(Request request) {
    List<List<String>> groups = request.json(SynonymsRequest.class).synonyms();
    return start(request, new Call.SetSynonyms(request.collection(), groups));
  }

  private CompletableFuture<Reply> addSynonyms(Request request) {
    List<List<String>> groups = request.json(SynonymsRequest.class).synonyms();
    return start(request, new Call.AddSynonyms(request.collection(), groups));
  }

  private CompletableFuture<Reply> setIndex(Request request) {
    IndexRequest wanted = request.json(IndexRequest.class);
    String field = request.item();
    return service
        .call(new Call.Describe(request.collection()))
        .thenApply(rules -> wanted.settingsFor(rules.spec().fields(), field))
        .thenCompose(
            settings -> start(request, new Call.SetIndex(request.collection(), field, settings)));
  }

  private CompletableFuture<Reply> addField(Request request) {
    String name = request.item();
    CollectionSpec alone =
        request.json(FieldRequest.class).toSpec(DraftName.owner(request.collection()), name);
    var add =
        new Call.AddField(
            request.collection(), alone.fields().getFirst(), alone.indexes().get(name));
    return service.change(add, request.arrival()).thenApply(Reply::json);
  }

  private CompletableFuture<Reply> compact(Request request) {
    return start(request.withoutKeys(), new Call.CompactAll(request.collection()));
  }

  private CompletableFuture<Reply> ready() {
    Optional<String> reason = service.whyShutOut().or(service::whyNotReady);
    return completedFuture(
        reason.isPresent()
            ? Reply.refusal(new TidemarkException(ErrorCode.UNAVAILABLE, reason.get()))
            : Reply.json(new Probe("ready")));
  }

  private <R> CompletableFuture<Reply> ask(Call<R> call) {
    return service.call(call).thenApply(Reply::json);
  }

  /** A call whose work goes on after the reply. */
  private CompletableFuture<Reply> start(Request request, Call.OnCollection call) {
    return service.change(call, request.arrival()).thenApply(status -> Reply.json(202, status));
  }
}
