package dev.tidemark.node.http;

import dev.tidemark.api.CellAbsence;
import dev.tidemark.api.CellList;
import dev.tidemark.api.Checks;
import dev.tidemark.api.CollectionList;
import dev.tidemark.api.ForgetCellRequest;
import dev.tidemark.api.Headers;
import dev.tidemark.api.Limits;
import dev.tidemark.api.NodeList;
import dev.tidemark.api.UsageList;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.CollectionUsage;
import dev.tidemark.model.status.SlowChanges;
import dev.tidemark.model.status.Unreachable;
import dev.tidemark.model.status.UpgradeStatus;
import dev.tidemark.wire.Failures;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The calls about the whole service, which every cell answers in part. One that misses a cell is
 * refused, unless its caller allows a partial answer, and then it names the cells that it lacks.
 */
final class Overview {
  /** Whoever allows a partial answer is looking into an outage, and wants it soon. */
  private static final long PARTIAL_TIMEOUT_MS = 2_500;

  /** Stands for the cell of a cluster on its own, whose replies name none. */
  private static final String ALONE = "";

  private static final int USAGE_PAGE = 1_000;

  private record Parts<R>(Map<String, R> byCell, List<Unreachable> unreachable) {
    <T> Stream<T> items(Function<R, List<T>> of, BiFunction<T, String, T> label) {
      return byCell.entrySet().stream()
          .flatMap(
              part ->
                  of.apply(part.getValue()).stream()
                      .map(
                          item ->
                              part.getKey().equals(ALONE)
                                  ? item
                                  : label.apply(item, part.getKey())));
    }

    TidemarkException refusal() {
      return new TidemarkException(ErrorCode.UNAVAILABLE, Unreachable.describe(unreachable));
    }
  }

  private final HttpService service;

  Overview(HttpService service) {
    this.service = service;
  }

  CompletableFuture<Reply> collections(Request request) {
    Paging paging = Paging.of(request, Limits.MAX_LISTED);
    return reply(
        request,
        new Call.ListCollections(paging.ofEachCell()),
        parts -> {
          Paging.Page<CollectionSummary> page =
              paging.cut(
                  parts.items(Call.Summaries::collections, CollectionSummary::in),
                  CollectionSummary::name);
          return new CollectionList(page.items(), parts.unreachable(), page.cursor());
        });
  }

  CompletableFuture<Reply> usage(Request request) {
    Paging paging = Paging.of(request, USAGE_PAGE);
    return reply(
        request,
        new Call.ListUsage(paging.ofEachCell()),
        parts -> {
          Paging.Page<CollectionUsage> page =
              paging.cut(
                  parts.items(Call.Usages::collections, CollectionUsage::in),
                  CollectionUsage::name);
          return new UsageList(page.items(), parts.unreachable(), page.cursor());
        });
  }

  CompletableFuture<Reply> slowChanges(Request request) {
    return reply(
        request,
        new Call.ListSlow(),
        parts -> SlowChanges.of(parts.items(SlowChanges::changes, (trace, _) -> trace)));
  }

  CompletableFuture<Reply> nodes(Request request) {
    return reply(request, new Call.ListNodes(), Overview::nodeList);
  }

  CompletableFuture<Reply> stoppable(Request request) {
    return reply(
        request,
        new Call.ListStoppable(List.of(request.item().split(",", -1))),
        Overview::nodeList);
  }

  private static NodeList nodeList(Parts<Call.Nodes> parts) {
    return new NodeList(
        parts.items(Call.Nodes::nodes, (node, cell) -> node.in(cell)).toList(),
        parts.unreachable());
  }

  CompletableFuture<Reply> cluster(Request request) {
    return reply(
        request,
        new Call.Cluster(),
        parts ->
            parts.byCell().containsKey(ALONE)
                ? parts.byCell().get(ALONE)
                : ClusterStatus.of(parts.byCell(), parts.unreachable()));
  }

  CompletableFuture<Reply> upgradeStatus() {
    return upgrade(Call.Upgrade.STATUS).thenApply(Reply::json);
  }

  /** Cells call each other, so none is raised until the processes of all support the level. */
  CompletableFuture<Reply> finalizeUpgrade(Request request) {
    var _ = request.withoutKeys();
    return upgrade(Call.Upgrade.STATUS)
        .thenCompose(
            status -> {
              status.requireSupportFor(status.newestLevel());
              return upgrade(new Call.Upgrade(status.newestLevel()));
            })
        .thenApply(Reply::json);
  }

  private CompletableFuture<UpgradeStatus> upgrade(Call.Upgrade call) {
    return gather(call, HttpService.timeoutMs(call))
        .thenApply(
            parts -> {
              if (!parts.unreachable().isEmpty()) {
                throw parts.refusal();
              }
              return UpgradeStatus.of(
                  parts.byCell().values().stream()
                      .mapToInt(UpgradeStatus::level)
                      .min()
                      .orElseThrow(),
                  parts.items(UpgradeStatus::processes, UpgradeStatus.Member::in).toList());
            });
  }

  /** Drains or forgets a node in whichever cell has it, whether or not the others answer. */
  CompletableFuture<Reply> onNode(Request request, Call.OnNodes call) {
    Arrival arrival = request.arrival();
    if (service.cells().isEmpty()) {
      CompletableFuture<Reply> alone = service.change(call, arrival).thenApply(Reply::json);
      return alone
          .exceptionally(_ -> null)
          .thenCompose(_ -> service.cells().isEmpty() ? alone : onNode(request, call));
    }
    return gather(new Call.ListNodes(), PARTIAL_TIMEOUT_MS)
        .thenCompose(
            parts -> {
              String cell = cellOf(request.item(), parts);
              return service
                  .changeCell(cell, call, arrival)
                  .thenApply(
                      after -> {
                        parts.byCell().put(cell, after);
                        return Reply.json(nodeList(parts));
                      });
            });
  }

  private static String cellOf(String node, Parts<Call.Nodes> parts) {
    List<String> cells =
        parts.byCell().entrySet().stream()
            .filter(part -> part.getValue().nodes().stream().anyMatch(n -> n.id().equals(node)))
            .map(Map.Entry::getKey)
            .toList();
    if (cells.size() > 1) {
      throw new TidemarkException(
          ErrorCode.CONFLICT, "each of the cells " + cells + " has a node " + node);
    }
    if (cells.isEmpty()) {
      throw parts.unreachable().isEmpty()
          ? new TidemarkException(ErrorCode.NOT_FOUND, "there is no node " + Checks.quote(node))
          : parts.refusal();
    }
    return cells.getFirst();
  }

  CompletableFuture<Reply> forgetCell(Request request) {
    boolean assumeStopped =
        request.body().length > 0
            && Boolean.TRUE.equals(request.json(ForgetCellRequest.class).assumeStopped());
    var call =
        new Call.ForgetCell(
            Checks.cellName(request.item()),
            Restore.base(System.currentTimeMillis()),
            assumeStopped);
    return requireSilence(call.cell())
        .thenCompose(_ -> service.changeCell(CellId.FIRST.name(), call, request.arrival()))
        .thenApply(
            left -> Reply.json(new CellList(left.all().stream().map(Cells.Member::name).toList())));
  }

  CompletableFuture<Reply> cellAbsence(Request request) {
    String cell = Checks.cellName(request.item());
    var call = new Call.WhoIsReplaced(new Call.ForgetCell(cell, 0, true));
    return requireSilence(cell)
        .thenCompose(_ -> service.callCell(CellId.FIRST.name(), call, HttpService.timeoutMs(call)))
        .thenApply(
            absence -> {
              long group = absence.groups().getFirst().group();
              return Reply.json(new CellAbsence(group == 0 ? null : Long.toHexString(group)));
            });
  }

  /** A cell whose coordinators cannot reach the first cell's is silent there, and takes writes. */
  private CompletableFuture<Boolean> requireSilence(String cell) {
    if (cell.equals(CellId.FIRST.name()) || !service.cells().contains(cell)) {
      return CompletableFuture.completedFuture(true);
    }
    return service
        .callCell(cell, new Call.Cluster(), PARTIAL_TIMEOUT_MS)
        .handle(
            (_, silence) -> {
              if (silence == null) {
                throw new TidemarkException(
                    ErrorCode.CONFLICT, "cell " + cell + " is up; stop it first");
              }
              return true;
            });
  }

  /** Drops what one cell has under a name, whichever cell is that name's home. */
  CompletableFuture<Reply> dropInCell(Request request) {
    String cell = Checks.cellName(request.item());

    return service.changeCell(cell, request.asDrop(), request.arrival()).thenApply(Reply::json);
  }

  private <R> CompletableFuture<Reply> reply(
      Request request, Call<R> call, Function<Parts<R>, ?> shape) {
    boolean partial = request.headers().contains(Headers.ALLOW_PARTIAL);
    return gather(call, partial ? PARTIAL_TIMEOUT_MS : HttpService.timeoutMs(call))
        .thenApplyAsync(
            parts -> {
              if (parts.byCell().isEmpty() || !(partial || parts.unreachable().isEmpty())) {
                throw parts.refusal();
              }
              return Reply.json(shape.apply(parts));
            },
            Thread::startVirtualThread);
  }

  /** Asking can bring news of the cells, and they are then asked again. */
  private <R> CompletableFuture<Parts<R>> gather(Call<R> call, long timeoutMs) {
    List<String> cells = service.cells();
    CompletableFuture<Parts<R>> asked =
        cells.isEmpty()
            ? service
                .callOwn(call, timeoutMs)
                .thenApply(whole -> new Parts<>(Map.of(ALONE, whole), List.of()))
            : askEach(cells, call, timeoutMs);
    return asked.thenCompose(_ -> cells.equals(service.cells()) ? asked : gather(call, timeoutMs));
  }

  private <R> CompletableFuture<Parts<R>> askEach(
      List<String> cells, Call<R> call, long timeoutMs) {
    var answers = new LinkedHashMap<String, CompletableFuture<R>>();
    cells.forEach(cell -> answers.put(cell, service.callCell(cell, call, timeoutMs)));
    return CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) -> {
              var parts = new Parts<R>(new LinkedHashMap<>(), new ArrayList<>());
              answers.forEach(
                  (cell, answer) -> {
                    if (answer.isCompletedExceptionally()) {
                      String why = Failures.refusal(answer.exceptionNow()).getMessage();
                      parts.unreachable().add(new Unreachable(cell, why));
                    } else {
                      parts.byCell().put(cell, answer.resultNow());
                    }
                  });
              return parts;
            });
  }
}
