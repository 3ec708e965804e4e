package dev.tidemark.sim;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.model.Copy;
import dev.tidemark.model.Piece;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Checks that optional work never locks out writes. Its caller sees to it that the compacted data,
 * in as many copies as were asked for, has room. Whatever else is resident can give way, so a batch
 * that is offered again and again must be saved.
 */
final class PatientWriter {
  /** Twice as long as a pinned cursor can keep a copy that is giving way. */
  static final long PATIENCE_MS = 60_000;

  private static final long RETRY_MS = 500;

  private final Simulation sim;

  PatientWriter(Simulation sim) {
    this.sim = sim;
  }

  /** Runs until the model row {@code id} is saved, and returns how long that took. */
  long save(String collection, int id, long bytes) {
    return save(collection, () -> IntStream.of(id), bytes);
  }

  long save(String collection, Supplier<IntStream> ids, long bytes) {
    return save(collection, ids, bytes, false);
  }

  long save(String collection, Supplier<IntStream> ids, long bytes, boolean delete) {
    return save(collection, () -> sim.client.rows(ids.get(), bytes, delete));
  }

  long save(String collection, Supplier<List<Row>> batch) {
    long startMs = sim.clock.nowMs();
    while (true) {
      List<Row> rows = batch.get();
      Client.Write write = sim.client.write(collection, rows);
      sim.await(PATIENCE_MS, () -> write.ended() ? null : "an answer to a write");
      long waitedMs = sim.clock.nowMs() - startMs;
      if (write.refusal == null) {
        return waitedMs;
      } else if (waitedMs >= PATIENCE_MS) {
        long bytes = rows.stream().mapToLong(Row::bytes).sum();
        throw new Violation(
            Violation.Kind.LOCKED_OUT,
            "%s refused %d bytes for %d ms, while %s: %s"
                .formatted(collection, bytes, waitedMs, memory(), write.refusal.getMessage()));
      }
      sim.clock.run(RETRY_MS);
    }
  }

  private String memory() {
    long asked = 0;
    long placed = 0;
    for (CollectionState state : sim.log.catalog.collections()) {
      for (Piece piece : state.current().pieces()) {
        asked += state.spec().copies() * piece.content().charge();
        for (Copy copy : state.placement().all()) {
          placed += copy.shards().intersects(piece.shards()) ? piece.content().charge() : 0;
        }
      }
    }
    double budgets = sim.nodes.stream().mapToLong(node -> node.info.budgetBytes()).sum();
    return String.format(
        Locale.ROOT,
        "the copies asked for take %.0f%% of memory and those placed %.0f%%",
        100 * asked / budgets,
        100 * placed / budgets);
  }
}
