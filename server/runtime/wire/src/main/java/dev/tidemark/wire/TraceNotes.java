package dev.tidemark.wire;

import dev.tidemark.model.status.Stage;
import java.util.List;

/**
 * How long a node and its workers held things, each by its own clock, for the traces of seals. They
 * go to the leading coordinator just ahead of the node's report, so that they arrive when it does.
 * Times are in microseconds.
 */
public record TraceNotes(
    List<Relayed> relayed, List<Loaded> loaded, List<Admitted> admitted, List<Obeyed> obeyed) {
  public static final Topic<TraceNotes> TOPIC = Topic.of(9, TraceNotes.class);

  /**
   * The way of a seal's oldest write, until it was submitted.
   *
   * @param retry the time until the attempt that was answered
   * @param roundTrip that attempt's
   */
  public record Relayed(
      String collection,
      long change,
      int bytes,
      long receive,
      long retry,
      long roundTrip,
      Held worker) {}

  /**
   * What a worker did with a write, or the node itself with a small one.
   *
   * @param laps in order, up to its last call to the catalog
   * @param submit that call's round trip
   */
  public record Held(String id, List<Lap> laps, long submit) {
    public long total() {
      return submit + laps.stream().mapToLong(Lap::micros).sum();
    }
  }

  public record Lap(Stage stage, long micros) {}

  /** A next that is open. The two add up to the time since its command was read. */
  public record Loaded(String collection, long version, long load, long open) {}

  /** An offer that was taken {@code until} after its command was read, and {@code since} ago. */
  public record Admitted(String collection, long version, long until, long since) {}

  /** The same for a command that put lengths of tails in service. */
  public record Obeyed(long command, long until, long since) {}

  /** The clock of all traces. Only differences within one process mean anything. */
  public static long nowMicros() {
    return System.nanoTime() / 1_000;
  }
}
