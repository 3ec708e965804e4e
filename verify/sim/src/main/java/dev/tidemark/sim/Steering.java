package dev.tidemark.sim;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.DraftLayout;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import java.util.ArrayList;
import java.util.List;

/** A user who makes drafts and checkpoints, publishes and rolls back. */
final class Steering {
  private static final List<String> NAMES = List.of("x", "y");

  private final Simulation sim;
  private final Dice dice;

  Steering(Simulation sim) {
    this.sim = sim;
    this.dice = sim.dice;
  }

  <R> Call<R> guarded(Call<R> call) {
    return new Call.Guarded<>(call, "steer-" + sim.nextId(), sim.log.catalog.token());
  }

  Call<CollectionStatus> creation(
      String collection, String draft, int shards, boolean fromCurrent, boolean follow) {
    return guarded(
        new Call.CreateDraft(
            collection,
            DraftName.of(collection, draft),
            DraftLayout.ofShards(shards),
            fromCurrent,
            follow));
  }

  Call<Call.Published> publishing(String draft, double minRowsShare) {
    return publishing(draft, minRowsShare, false);
  }

  Call<Call.Published> publishing(String draft, double minRowsShare, boolean discardChanges) {
    return guarded(
        new Call.Publish(DraftName.owner(draft), draft, null, minRowsShare, discardChanges, true));
  }

  TidemarkException refusalOf(Call<?> call) {
    var refusals = new ArrayList<TidemarkException>();
    sim.client.call(call, _ -> {}, refusals::add);
    sim.await(30_000, () -> refusals.isEmpty() ? "a refusal of " + call : null);
    return refusals.getFirst();
  }

  private List<String> draftsOf(String collection) {
    return sim.log.catalog.draftsOf(collection).stream()
        .filter(name -> !DraftName.isStage(name))
        .toList();
  }

  /** One call at random. A draft never has fewer shards than {@code fewestShards}. */
  void step(String collection, int fewestShards) {
    CollectionState state = sim.log.catalog.collection(collection).orElse(null);
    if (state == null) {
      return;
    }
    List<String> drafts = draftsOf(collection);
    int choice = dice.between(0, 9);
    if (choice < 4 && !drafts.isEmpty()) {
      sim.client.order(
          choice == 0
              ? new Call.Drop(dice.pick(drafts))
              : publishing(dice.pick(drafts), 0, dice.chance(0.3)));
    } else if (choice < 7) {
      int shards =
          dice.chance(0.4)
              ? state.newestSpec().shards()
              : dice.between(fewestShards, 3 * fewestShards);
      sim.client.order(
          creation(collection, dice.pick(NAMES), shards, dice.chance(0.6), dice.chance(0.5)));
    } else if (choice < 9 && !state.checkpoints().isEmpty()) {
      sim.client.order(
          guarded(new Call.Rollback(collection, dice.pick(state.checkpoints()).name())));
    } else {
      sim.client.order(
          guarded(new Call.SetCheckpoint(collection, dice.pick(NAMES), dice.chance(0.8))));
    }
  }

  String itOrADraft(String collection) {
    List<String> drafts = draftsOf(collection);
    return drafts.isEmpty() || dice.chance(0.7) ? collection : dice.pick(drafts);
  }

  /** Nothing promises that a draft fits, and a late call can make one after the healing. */
  boolean discardAll() {
    sim.log.catalog.collections().stream()
        .filter(state -> state.draft() != null)
        .forEach(state -> sim.client.order(new Call.Drop(state.spec().name())));
    return true;
  }
}
