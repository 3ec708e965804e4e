package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Reindex;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Feeds an opaque collection of one shard, and its draft. Each file holds numbered batches. */
final class OpaquePipeline {
  static final String SHOP = "shop";
  static final String DRAFT = "shop/next";

  final Rig rig;
  final FakeNode node;
  private final Map<StoredObject, List<Long>> files = new HashMap<>();
  private int keys;

  OpaquePipeline(Catalog log) {
    rig = new Rig(log);
    rig.addNodes(1, 1_000 * MB);
    node = rig.nodes.get("n1");
    var spec = new CollectionSpec(SHOP, 0, 1, 1, List.of(), Map.of());
    rig.call(new Call.Create(spec.withEngine("sum").withSettings(Map.of()), 0));
  }

  long seal(String name, long batch) {
    return submit(name, new Change.Seal(List.of(file(name, List.of(batch)))), null);
  }

  /** Seals a batch, with its number as the position of the source {@code feed}. */
  long feed(String name, long batch, List<Reindex> reindex) {
    var seal = new Change.Seal(List.of(file(name, List.of(batch))), List.of(), reindex);
    return submit(name, seal, new SourcePosition("feed", batch, null));
  }

  void compact(String name, List<Piece> inputs) {
    var named = inputs.stream().map(it -> new Change.Input(it.id(), it.shards())).toList();
    submit(name, new Change.Compact(named, List.of(file(name, batchesOf(inputs))), false), null);
  }

  void swap(String name, Piece piece, String index) {
    submit(name, new Change.Swap(piece.id(), index(name, index)), null);
  }

  void withdraw(String name, long seal) {
    submit(name, new Change.Withdraw(seal), null);
  }

  Reindex reindex(String name, Piece piece) {
    return new Reindex(piece.id(), List.of(index(name, "deleted")), List.of());
  }

  long submit(String name, Change change, @Nullable SourcePosition position) {
    var write = new Call.Write("key" + ++keys, 0, rig.log.token(), position);
    Call.Saved saved =
        rig.call(Call.Submit.of(state(name).newestSpec(), List.of(write), change, true));
    rig.pass(200);
    return saved.change();
  }

  void makeDraft(boolean fromCurrent, boolean follows) {
    steer(new Call.CreateDraft(SHOP, DRAFT, null, fromCurrent, follows));
  }

  long publish(boolean discardChanges) {
    return steer(new Call.Publish(SHOP, DRAFT, null, 0.0, discardChanges, true)).change();
  }

  /** Lets time pass until the call is answered. */
  <R> R steer(Call<R> call) {
    var replies = new ArrayList<R>();
    var refusals = new ArrayList<TidemarkException>();
    rig.offer(
        new Call.Guarded<>(call, "key" + ++keys, rig.log.token()), replies::add, refusals::add);
    for (int turn = 0; turn < 100 && replies.isEmpty() && refusals.isEmpty(); turn++) {
      rig.pass(200);
    }
    if (!refusals.isEmpty()) {
      throw refusals.getFirst();
    }
    return replies.getFirst();
  }

  void stopLoading() {
    node.neverOpensNextOf.addAll(List.of(SHOP, DRAFT));
  }

  void finishLoading() {
    node.neverOpensNextOf.clear();
    node.stages = true;
    rig.report(node);
    rig.pass(2_000);
  }

  void refuseOldestChangeOf(String name) {
    refuse(name, state(name).waiting().getFirst().objects().getFirst());
  }

  void refuse(String name, StoredObject file) {
    node.troubled = name;
    node.troubles = List.of(new ReplicaReport.Trouble(file, false, "no", 0, true));
    rig.report(node);
    rig.pass(1_000);
  }

  CollectionState state(String name) {
    return rig.state(name);
  }

  /** Oldest first, as are all the lists below. */
  List<Piece> served(String name) {
    return inOrder(state(name).current().pieces());
  }

  List<Piece> saved(String name) {
    return inOrder(SavedRows.asVersion(state(name)).pieces());
  }

  List<Long> batches(String name) {
    return batchesOf(saved(name));
  }

  private List<Long> batchesOf(List<Piece> pieces) {
    return pieces.stream().flatMap(it -> files.get(it.content().rows()).stream()).toList();
  }

  private static List<Piece> inOrder(List<Piece> pieces) {
    return pieces.stream().sorted(Comparator.comparingLong(it -> it.segment().change())).toList();
  }

  Content file(String name, List<Long> batches) {
    Content content = rig.content(name, ShardSet.of(0), 1, 1_000);
    files.put(content.rows(), batches);
    return content;
  }

  private Index index(String name, String field) {
    return new Index(field, new IndexSettings.Opaque(Map.of()), file(name, List.of()).rows());
  }
}
