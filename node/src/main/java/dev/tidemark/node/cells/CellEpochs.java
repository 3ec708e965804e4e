package dev.tidemark.node.cells;

import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.UploadEpoch;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.KnownEpoch;
import dev.tidemark.wire.Wire;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Keeps up with the other cells' upload epochs, by greeting each cell once an epoch. To ask when a
 * write is in hand would be too late: the write may have waited in this node for many epochs.
 */
final class CellEpochs {
  private static final long TICK_MS = 1_000;

  private final class Other {
    final KnownEpoch epoch = new KnownEpoch(wire.eventLoop());
    volatile long dueAtMs;
    CompletableFuture<?> greeting = CompletableFuture.completedFuture(null);
  }

  private final Wire wire;
  private final CoordinatorLink link;
  private final Function<String, CompletableFuture<?>> greet;

  /** By id, since a cell that takes over a forgotten one's name counts its epochs afresh. */
  private final Map<CellId, Other> others = new ConcurrentHashMap<>();

  private volatile boolean askedAll;

  /** A node that has served on its own stays ready when a cell joins. */
  private volatile boolean wasAlone;

  /** {@code greet} greets a node of the named cell, and passes its answer to {@link #heard}. */
  CellEpochs(Wire wire, CoordinatorLink link, Function<String, CompletableFuture<?>> greet) {
    this.wire = wire;
    this.link = link;
    this.greet = greet;
    var _ = wire.eventLoop().scheduleWithFixedDelay(this::tick, 0, TICK_MS, TimeUnit.MILLISECONDS);
  }

  private void tick() {
    Cells cells = link.cells();
    if (cells == null || cells.all().isEmpty()) {
      wasAlone |= cells == null && link.epoch().latest() != null;
      return;
    }
    List<CellId> ids =
        cells.all().stream().map(Cells.Member::id).filter(id -> !cells.isSelf(id.name())).toList();
    others.keySet().retainAll(ids);
    var _ =
        CompletableFuture.allOf(
                ids.stream().map(this::greetIfDue).toArray(CompletableFuture[]::new))
            .whenComplete((_, _) -> askedAll = true);
  }

  private CompletableFuture<?> greetIfDue(CellId cell) {
    Other other = others.computeIfAbsent(cell, _ -> new Other());
    if (other.greeting.isDone() && wire.nowMs() >= other.dueAtMs) {
      other.greeting = greet.apply(cell.name());
    }
    return other.greeting;
  }

  void heard(String cell, UploadEpoch epoch) {
    find(cell)
        .ifPresent(
            other -> {
              other.epoch.heard(epoch);
              other.dueAtMs = wire.nowMs() + epoch.lengthMs();
            });
  }

  /** A write has failed, perhaps because its stamp was too old. */
  void doubt(String cell) {
    find(cell).ifPresent(other -> other.dueAtMs = 0);
  }

  /** Whether, since this node started, every cell has once answered it or failed to. */
  boolean askedAll() {
    return askedAll || wasAlone || link.cells() == null;
  }

  /** The {@link KnownEpoch#stamp} for a write to that cell. */
  CompletableFuture<Long> stamp(String cell) {
    return find(cell)
        .map(other -> other.epoch.stamp())
        .map(CompletableFuture::completedFuture)
        .orElseGet(
            () ->
                CompletableFuture.failedFuture(
                    new TidemarkException(
                        ErrorCode.UNAVAILABLE, "none of its nodes has answered this one yet")));
  }

  private Optional<Other> find(String cell) {
    return Optional.ofNullable(link.cells())
        .flatMap(cells -> cells.find(cell))
        .map(member -> others.computeIfAbsent(member.id(), _ -> new Other()));
  }
}
