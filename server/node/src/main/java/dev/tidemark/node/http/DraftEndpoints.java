package dev.tidemark.node.http;

import dev.tidemark.api.Checks;
import dev.tidemark.api.DraftList;
import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.Headers;
import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.PublishResponse;
import dev.tidemark.api.RollbackRequest;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.DraftLayout;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The calls for drafts, checkpoints and rollback. */
record DraftEndpoints(HttpService service) {
  private static final String DRAFT = Endpoints.COLLECTION + "/drafts/{draft}";
  private static final String CHECKPOINTS = Endpoints.COLLECTION + "/checkpoints";

  /** The calls that a draft takes just as a collection does. */
  private static final Set<String> SHARED =
      Set.of(
          "search",
          "searches",
          "query",
          "write",
          "delete_rows",
          "submit",
          "build_rules",
          "add_field",
          "pieces",
          "status");

  List<Endpoint> all(List<Endpoint> ofCollections) {
    var all =
        new ArrayList<>(
            List.of(
                Endpoint.of(
                    "drafts",
                    "GET " + Endpoints.COLLECTION + "/drafts",
                    Access.STATUS,
                    r ->
                        service
                            .call(new Call.ListDrafts(r.collection()))
                            .thenApply(found -> Reply.json(new DraftList(found.collections())))),
                Endpoint.of("create_draft", "PUT " + DRAFT, Access.WRITE, this::create),
                Endpoint.of(
                    "discard_draft",
                    "DELETE " + DRAFT,
                    Access.WRITE,
                    r ->
                        change(
                            r,
                            new Call.Drop(r.collection(), r.grant().role().allows(Access.MANAGE)))),
                Endpoint.of("publish", "POST " + DRAFT + "/publish", Access.WRITE, this::publish),
                Endpoint.of(
                    "checkpoints",
                    "GET " + CHECKPOINTS,
                    Access.STATUS,
                    r ->
                        service
                            .call(new Call.ListCheckpoints(r.collection()))
                            .thenApply(Reply::json)),
                Endpoint.of(
                    "set_checkpoint",
                    "PUT " + CHECKPOINTS + "/{checkpoint}",
                    Access.MANAGE,
                    r -> checkpoint(r, true)),
                Endpoint.of(
                    "delete_checkpoint",
                    "DELETE " + CHECKPOINTS + "/{checkpoint}",
                    Access.MANAGE,
                    r -> checkpoint(r, false)),
                Endpoint.of(
                    "rollback",
                    "POST " + Endpoints.COLLECTION + "/rollback",
                    Access.MANAGE,
                    this::rollBack)));
    ofCollections.stream()
        .filter(each -> SHARED.contains(each.name()))
        .map(Endpoint::ofDraft)
        .forEach(all::add);
    return all;
  }

  private CompletableFuture<Reply> create(Request request) {
    DraftRequest draft = request.json(DraftRequest.class);
    String owner = DraftName.owner(request.collection());
    Function<@Nullable DraftLayout, CompletableFuture<Reply>> create =
        layout ->
            change(
                request,
                new Call.CreateDraft(
                    owner, request.collection(), layout, draft.fromCurrent(), draft.follow()));
    if (!draft.redefines()) {
      return create.apply(null);
    }
    request.grant().check(Access.MANAGE, owner);
    return service
        .call(new Call.Describe(owner))
        .thenCompose(rules -> create.apply(draft.layoutFor(rules.spec())));
  }

  private CompletableFuture<Reply> publish(Request request) {
    PublishRequest conditions = request.json(PublishRequest.class);
    var call =
        new Call.Publish(
            DraftName.owner(request.collection()),
            request.collection(),
            conditions.expectSaved(),
            conditions.minRowsShare(),
            conditions.discardChanges(),
            request.grant().role().allows(Access.MANAGE),
            conditions.discardRevisions());
    return (call.discardRevisions()
            ? requireFinalized().thenCompose(_ -> saved(request, call))
            : saved(request, call))
        .thenApply(it -> Reply.json(new PublishResponse(it.change(), it.rowsBefore(), it.rows())));
  }

  /** A leader of release 0.6.0 would pass over the key. */
  private CompletableFuture<Void> requireFinalized() {
    return service
        .call(Call.Upgrade.STATUS)
        .thenAccept(
            status -> {
              if (status.level() < FeatureLevels.THIRD) {
                throw new TidemarkException(
                    ErrorCode.CONFLICT, "discard_revisions needs `tidemark upgrade finalize`");
              }
            });
  }

  private CompletableFuture<Reply> rollBack(Request request) {
    String checkpoint = request.json(RollbackRequest.class).checkpoint();
    return new KeyFences(service)
        .beforeNotFound(
            request, saved(request, new Call.Rollback(request.collection(), checkpoint)))
        .thenApply(saved -> Reply.json(new WriteResponse(saved.change())));
  }

  private CompletableFuture<Reply> checkpoint(Request request, boolean kept) {
    return change(
        request.withoutKeys(),
        new Call.SetCheckpoint(request.collection(), Checks.checkpointName(request.item()), kept));
  }

  /** A repeat must not replace the rows again, so its key counts even without a token. */
  private <R> CompletableFuture<R> saved(Request request, Call<R> call) {
    if (request.source() != null) {
      throw Checks.bad(
          "a publish or rollback brings its rows' own positions, and takes no " + Headers.SOURCE);
    }
    Arrival arrival = request.keyedArrival();
    if (arrival.token() != null || request.idempotencyKey() == null) {
      return service.change(call, arrival);
    }
    // The token that the node supplies may be older than the call, and would pass a key that is
    // used again off as a retry. So such a key is first looked up with no token.
    return service
        .change(call, arrival.asQuestion())
        .exceptionallyCompose(
            failure ->
                Failures.refusal(failure).code() == ErrorCode.STALE_TOKEN
                    ? service.change(call, arrival)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Reply> change(Request request, Call<?> call) {
    return service.change(call, request.arrival()).thenApply(Reply::json);
  }
}
