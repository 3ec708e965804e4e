package dev.tidemark.sim;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.core.write.TailWriter;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardLines;
import java.util.List;

/**
 * A node's way with a write: the production {@link TailWriter} if it is small, and else a worker.
 */
final class SimAppender {
  private final TailWriter writer = new TailWriter();
  private final Peer node;

  SimAppender(Peer node) {
    this.node = node;
  }

  void write(SimSealer.Batch batch, Outcome<Call.Saved> ended, Runnable seal) {
    if (!SimLines.isSmall(batch.rows())) {
      seal.run();
      return;
    }
    var steps =
        new TailWriter.Io() {
          @Override
          public <R> void call(Call<R> call, Outcome<R> outcome) {
            node.call(call, outcome.done(), outcome.refused());
          }

          @Override
          public void check(CollectionSpec spec, Outcome<List<ShardLines>> outcome) {
            outcome.done().accept(SimLines.of(batch.rows(), spec.shards()));
          }
        };
    writer.append(
        new Call.Admit(batch.collection(), batch.identity(), batch.bytes()),
        steps,
        new Outcome<>(
            ended.done(),
            why -> {
              if (why.code() == ErrorCode.LOG_FULL) {
                seal.run();
              } else {
                ended.refused().accept(why);
              }
            }));
  }
}
