package dev.tidemark.core.planner.status;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Step;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.catalog.collection.Withdrawal;
import dev.tidemark.model.StoredObject;
import java.util.Objects;
import java.util.Optional;

/** Says how a pipeline gets rid of a file that its engine refuses, or that the store has lost. */
record PipelineRemedy(CollectionState state, StoredObject object) {
  String forRefusal() {
    Step next = state.next();
    // An engine that refuses a view does not say for which file, so the node's blame is a guess.
    if (next != null && next.changes().size() > 1) {
      return "nothing yet: the changes are being tried one by one on the engine " + engine();
    }
    return "mend the engine %s, which is asked again and again".formatted(engine())
        + wayOut().map(way -> ", or " + way).orElse("");
  }

  /** Empty if the object is of no waiting change that a pipeline can undo. */
  Optional<String> wayOut() {
    return state.waiting().stream()
        .filter(change -> !change.isRecomputableIn(state.spec()))
        .filter(change -> change.objects().contains(object))
        .findFirst()
        .flatMap(this::wayOutOf);
  }

  private Optional<String> wayOutOf(Waiting change) {
    if (!(change instanceof Waiting.Seal seal)) {
      return Optional.of(
          "have the pipeline submit another change in place of change " + change.number());
    }
    if (!state.spec().opaque() || (seal.opensEdition() && state.draft() == null)) {
      return Optional.empty();
    }
    return Withdrawal.of(state, object).filter(Withdrawal::isWhole).map(this::withdrawal);
  }

  private String withdrawal(Withdrawal of) {
    return "withdraw the seal with `tidemark segment withdraw %s %d`, or submit a compaction that replaces its bad segment"
        .formatted(state.spec().name(), of.number());
  }

  private String engine() {
    return Objects.requireNonNull(state.spec().engine());
  }
}
