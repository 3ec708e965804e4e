package dev.tidemark.worker;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Copy;
import dev.tidemark.model.StoredObject;
import dev.tidemark.wire.Connection;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Delivery;
import dev.tidemark.wire.RecentObjects;
import dev.tidemark.wire.Wire;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/**
 * Sends a change's objects straight to the nodes that will load them, so that promoting it need not
 * wait for the store a second time. It is only a short cut: nothing is submitted before the store
 * has it, and a node that misses them reads the store. See journal/the-path-of-a-bulk-seal.md.
 */
final class DirectDelivery {
  /** A job's larger outputs go through the store alone, since no writer waits for them. */
  static final long MAX_JOB_BYTES = 512 << 10;

  private static final long TIMEOUT_MS = 2_000;

  /** How long a collection's nodes are remembered. */
  private static final long FRESH_MS = 5_000;

  /** How many deliveries may be on their way to one node, for one change. */
  private static final int CREDITS = 4;

  /** Past this much on its way to nodes, as in an import, the store is the better source. */
  private static final int MAX_PENDING_BYTES = 32 << 20;

  private record Located(CompletableFuture<Call.Located> nodes, long askedAtMs) {}

  private final Wire wire;
  private final CoordinatorLink link;
  private final RecentObjects recent;
  private final Map<String, Located> located = new ConcurrentHashMap<>();
  private final Semaphore pendingBytes = new Semaphore(MAX_PENDING_BYTES);

  DirectDelivery(Wire wire, CoordinatorLink link, RecentObjects recent) {
    this.wire = wire;
    this.link = link;
    this.recent = recent;
  }

  /**
   * Starts to find a collection's nodes and to dial them, so that they are there when a build ends.
   */
  void prepare(String collection) {
    var _ =
        locate(collection)
            .thenAccept(
                nodes -> nodes.entries().forEach(node -> wire.bulkConnection(node.address())));
  }

  private CompletableFuture<Call.Located> locate(String collection) {
    return located
        .compute(
            collection,
            (_, last) ->
                last != null && !isOld(last)
                    ? last
                    : new Located(link.call(new Call.Locate(collection), TIMEOUT_MS), wire.nowMs()))
        .nodes();
  }

  /** Delivers a job's outputs, if they are small. It never waits. */
  void deliver(String collection, Change change) {
    if (change.objects().stream().mapToLong(StoredObject::length).sum() <= MAX_JOB_BYTES) {
      var objects = new LinkedHashMap<StoredObject, byte[]>();
      change
          .objects()
          .forEach(object -> recent.get(object).ifPresent(bytes -> objects.put(object, bytes)));
      deliver(collection, objects, _ -> true);
    }
  }

  /**
   * Delivers a segment that is about to be uploaded to the nodes with its shards. It never waits.
   */
  void deliver(String collection, Content content, BuiltSegment built) {
    var objects = new LinkedHashMap<StoredObject, byte[]>();
    built.objects().forEach(bytes -> objects.put(content.objects().get(objects.size()), bytes));
    deliver(collection, objects, copy -> copy.shards().intersects(content.shards()));
  }

  private void deliver(
      String collection, Map<StoredObject, byte[]> objects, Predicate<Copy> needs) {
    int bytes =
        Math.clamp(
            objects.keySet().stream().mapToLong(StoredObject::length).sum(), 0, Integer.MAX_VALUE);
    if (!pendingBytes.tryAcquire(bytes)) {
      return;
    }
    List<Delivery> deliveries = Delivery.of(objects);
    var _ =
        locate(collection)
            .thenCompose(
                nodes ->
                    CompletableFuture.allOf(
                        nodes.entries().stream()
                            .filter(
                                node ->
                                    nodes.copies().stream()
                                        .filter(needs)
                                        .anyMatch(copy -> copy.node().equals(node.id())))
                            .map(node -> send(wire.bulkConnection(node.address()), deliveries))
                            .toArray(CompletableFuture<?>[]::new)))
            .whenComplete((_, _) -> pendingBytes.release(bytes));
  }

  /** Each delivery waits for the reply to the one that went {@link #CREDITS} before it. */
  private static CompletableFuture<?> send(Connection node, List<Delivery> deliveries) {
    var replies = new ArrayList<CompletableFuture<?>>();
    for (Delivery delivery : deliveries) {
      CompletableFuture<?> credit =
          replies.size() < CREDITS
              ? CompletableFuture.completedFuture(null)
              : replies.get(replies.size() - CREDITS);
      replies.add(credit.thenCompose(_ -> node.call(Delivery.METHOD, delivery, TIMEOUT_MS)));
    }
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new));
  }

  void forgetOldNodes() {
    located.values().removeIf(this::isOld);
  }

  private boolean isOld(Located last) {
    return wire.nowMs() - last.askedAtMs() > FRESH_MS;
  }
}
