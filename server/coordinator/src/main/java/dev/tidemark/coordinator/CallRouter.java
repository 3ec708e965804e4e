package dev.tidemark.coordinator;

import dev.tidemark.coordinator.archive.ArchiveService;
import dev.tidemark.coordinator.cells.CellFence;
import dev.tidemark.coordinator.group.Roster;
import dev.tidemark.coordinator.log.ReplicatedLog;
import dev.tidemark.coordinator.trace.LastMinute;
import dev.tidemark.coordinator.trace.Tracer;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.UpgradeStatus;
import dev.tidemark.wire.PeerServer;
import dev.tidemark.wire.Wire;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Takes each call to the part of the coordinator that answers it, which for most is the planner. It
 * adds to a status what the planner cannot know, such as the members' health and the traces.
 */
record CallRouter(
    Inbox inbox,
    CellFence fence,
    CatalogReplica replica,
    LeaderFloors floors,
    ReplicatedLog log,
    Roster roster,
    Wire wire,
    PeerServer peers,
    Tracer tracer,
    HealthReports health,
    ArchiveService archive,
    AwaitedRestore restore) {

  <R> CompletableFuture<R> answer(Call<R> call) {
    Class<R> type = call.replyType();
    return switch (call) {
      case Call.Cluster cluster ->
          inbox
              .call(cluster)
              .thenCombineAsync(
                  tracer.lastMinute(), (s, recent) -> type.cast(withMembers(s, recent)));
      case Call.ListCollections list -> restore.read(() -> summaries(list)).thenApply(type::cast);
      case Call.ListActive list -> summaries(list).thenApply(type::cast);
      case Call.Append append ->
          fence.guard(
              call, () -> tracer.appending(append, () -> plan(append)).thenApply(type::cast));
      case Call.Submit submit ->
          fence.guard(
              call, () -> tracer.submitted(submit, () -> inbox.call(submit)).thenApply(type::cast));
      case Call.Join join ->
          fence.guard(
              call,
              () ->
                  inbox
                      .call(new Call.Join(join.report(), join.base(), roster.coordinators()))
                      .thenApply(type::cast));
      case Call.Upgrade upgrade -> fence.guard(call, () -> upgrade(upgrade).thenApply(type::cast));
      case Call.Unused unused -> fence.guard(call, () -> deletable(unused).thenApply(type::cast));
      case Call.Trace trace -> tracer.trace(trace).thenApply(type::cast);
      case Call.ListSlow _ -> tracer.slowest().thenApply(type::cast);
      case Call.Confirm read -> fence.guard(call, () -> confirm(read).thenApply(type::cast));
      default ->
          fence
              .guard(call, () -> plan(call))
              .thenCompose(
                  reply ->
                      reply instanceof CollectionStatus status
                          ? tracer
                              .withFreshness(status)
                              .thenApplyAsync(found -> type.cast(health.writes().addTo(found)))
                          : CompletableFuture.completedFuture(reply));
    };
  }

  private CompletableFuture<Call.Summaries> summaries(Call<Call.Summaries> list) {
    return fence
        .guard(list, () -> inbox.call(list))
        .thenCombineAsync(
            tracer.lastMinute(), (all, recent) -> health.writes().addTo(recent.addTo(all)));
  }

  private CompletableFuture<Call.FileList> deletable(Call.Unused call) {
    return inbox.call(call).thenComposeAsync(archive::deletable);
  }

  /** A process that goes back to the old release after this check is refused at its hello. */
  private CompletableFuture<UpgradeStatus> upgrade(Call.Upgrade call) {
    return inbox
        .call(Call.Upgrade.STATUS)
        .thenCompose(
            before -> {
              health.addTo(before).requireSupportFor(call.level());
              return call.level() > before.level()
                  ? inbox.call(call)
                  : CompletableFuture.completedFuture(before);
            })
        .thenApply(health::addTo);
  }

  private <R> CompletableFuture<R> plan(Call<R> call) {
    return switch (Call.unguarded(call)) {
      case Call.Create _ -> restore.create(() -> inbox.call(call));
      // It holds though it gets 404. Its node would repeat a 503 for ever, and hold a create back.
      case Call.Fence _ -> inbox.call(call);
      case Call.Wake _, Call.LookUp _, Call.Locate _, Call.Admit _, Call.Append _, Call.About _ ->
          restore.find(() -> inbox.call(call));
      case Call.ListUsage _ -> restore.read(() -> inbox.call(call));
      default -> inbox.call(call);
    };
  }

  /** From the committed catalog, so that a search waits neither for the planner nor for a batch. */
  private CompletableFuture<Call.Confirmed> confirm(Call.Confirm read) {
    // While a skip is owed, the catalog may yet be found to lack what the archive has.
    Supplier<CompletableFuture<Call.Confirmed>> answer =
        () -> {
          long term = roster.skips().isOwed() ? 0 : log.leadingTerm();
          return log.confirm(term).thenApply(_ -> floors.applyTo(term, read, replica.answer(read)));
        };
    return read.collections().isEmpty() ? answer.get() : restore.read(answer);
  }

  private ClusterStatus withMembers(ClusterStatus status, LastMinute recent) {
    List<ClusterStatus.Member> members =
        roster.members().stream()
            .map(m -> new ClusterStatus.Member(m.id(), m.address(), log.poller().isUp(m.id())))
            .toList();
    return health.addTo(archive.addTo(status), members, recent, replica.level());
  }
}
