package dev.tidemark.core.planner.memory;

/**
 * What a change or a copy asks of one node.
 *
 * @param line how full the node may be once its growth has come to stay
 * @param load the bytes that it adds at once
 * @param growth how many of those stay, which is negative if it frees more in the end
 * @param largestSegment the charge of the largest segment that it brings
 * @param queues whether it takes turns with other replacements. Rows and copies go at once.
 */
public record Claim(
    Kind kind, Ledger.Line line, long load, long growth, long largestSegment, boolean queues) {

  /** The three kinds of claim. */
  public enum Kind {
    /** Rows, and the copies that were asked for. They are charged when they are saved. */
    KEPT,
    /** A replacement beside its inputs. It returns that room through the barrier. */
    PASSING,
    /** A draft, or a copy for heat. It has only spare room, and is evicted when that is wanted. */
    OPTIONAL
  }

  Claim asOptional() {
    return new Claim(Kind.OPTIONAL, Ledger.Line.ROWS, load, growth, largestSegment, queues);
  }

  /** An optional claim keeps its own line. */
  Claim stoppingAt(Ledger.Line other) {
    return kind == Kind.OPTIONAL
        ? this
        : new Claim(kind, other, load, growth, largestSegment, queues);
  }

  Claim withLoad(long bytes) {
    return new Claim(kind, line, bytes, growth, largestSegment, queues);
  }

  /** The bytes that it needs beside all that is kept. A kept claim's growth is among those. */
  long beside() {
    return kind == Kind.KEPT ? load - Math.max(0, growth) : load;
  }
}
