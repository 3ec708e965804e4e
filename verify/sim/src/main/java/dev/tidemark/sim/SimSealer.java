package dev.tidemark.sim;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.core.write.Sealer;
import dev.tidemark.core.write.Write;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import java.util.List;

/** A worker's seal path: the production {@link Sealer}, with the model engine. */
final class SimSealer extends Peer implements Sealer.Io<SimSealer.Batch, SimSealer.Batch> {
  /** Its sender never hangs up, so that nothing but the catalog can stop a spare copy. */
  record Batch(String collection, Call.Write identity, List<Row> rows)
      implements Write, Write.Rows {
    @Override
    public int bytes() {
      return Math.toIntExact(rows.stream().mapToLong(Row::bytes).sum());
    }

    @Override
    public boolean isAbandoned() {
      return false;
    }
  }

  private final Sealer<Batch, Batch> sealer = new Sealer<>(this);

  SimSealer(Simulation sim, String name) {
    super(sim, name);
  }

  @Override
  void advance() {}

  void seal(Batch batch, Outcome<Call.Saved> outcome) {
    sealer.seal(batch, outcome);
  }

  @Override
  public void admit(Call.Admit call, Outcome<Call.Admitted> outcome) {
    call(call, outcome.done(), outcome.refused());
  }

  @Override
  public void parse(BuildRules rules, Batch write, Outcome<Batch> outcome) {
    outcome.done().accept(write);
  }

  @Override
  public void build(BuildRules rules, Batch batch, Outcome<Change> outcome) {
    Change seal = sim.engine.seal(rules, batch.rows());
    sim.store.upload(seal);
    // Nodes are sent the bytes beside the upload, and some miss them.
    sim.nodes.stream()
        .filter(_ -> sim.dice.chance(0.5))
        .forEach(node -> node.disk.addAll(seal.objects()));
    after(sim.store.firstByteMs(), () -> outcome.done().accept(seal));
  }

  @Override
  public void submit(Call.Submit call, Outcome<Call.Saved> outcome) {
    call(call, outcome.done(), outcome.refused());
  }
}
