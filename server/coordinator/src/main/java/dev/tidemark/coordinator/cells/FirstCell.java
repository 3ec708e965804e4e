package dev.tidemark.coordinator.cells;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * A later cell's line to the first cell's coordinators. One thread uses it.
 *
 * <p>The first cell asks for this one's {@link Vouching word} over it. Only a leader has a line.
 */
final class FirstCell implements AutoCloseable {
  /** In the id of a line, and in no process's. */
  static final String SEPARATOR = "/";

  private final String id;
  private final List<String> addresses;
  private final WireOptions options;
  private final Supplier<Handlers> served;
  private final LongPredicate isReplaced;
  private Wire wire;
  private CoordinatorLink link;

  /**
   * Starts to connect.
   *
   * @param isReplaced whether a group is a former first cell, whose answers count for nothing
   */
  FirstCell(
      String id,
      List<String> addresses,
      WireOptions options,
      Supplier<Handlers> served,
      LongPredicate isReplaced) {
    this.id = id;
    this.addresses = addresses;
    this.options = options;
    this.served = served;
    this.isReplaced = isReplaced;
    wire = new Wire(id, 1, options);
    link = new CoordinatorLink(wire, addresses, _ -> {}, served);
  }

  /** What a coordinator is called in another cell. A restored cell has the ids of the old one. */
  static String lineId(String cell, long cluster, String member) {
    return String.join(SEPARATOR, cell, Long.toHexString(cluster), member);
  }

  /** The cell and the group in a {@link #lineId}. */
  static Map.Entry<String, Long> cellOf(String lineId) {
    String[] parts = lineId.split(SEPARATOR, -1);
    return Map.entry(parts[0], Long.parseUnsignedLong(parts[1], 16));
  }

  <R> R call(Call<R> call, long timeoutMs) {
    if (link.isAmongStrangers()) {
      // The first cell has been made anew at the same addresses, as for a restore.
      hangUp();
      wire = new Wire(id, 1, options);
      link = new CoordinatorLink(wire, addresses, _ -> {}, served);
    }
    CompletableFuture<R> answer = link.call(call, timeoutMs);
    answer.handle((_, _) -> true).join();
    if (isReplaced.test(wire.cluster())) {
      throw new TidemarkException(
          ErrorCode.UNAVAILABLE,
          "a restore has replaced the first cell. Restart this cell's coordinators with the new one as --join");
    }
    return Failures.await(answer);
  }

  /** The first cell's feature level, or the lowest until it has said. */
  int level() {
    return wire.level();
  }

  @Override
  public void close() {
    hangUp();
  }

  private void hangUp() {
    link.close();
    wire.close();
  }
}
