package dev.tidemark.sim;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import dev.tidemark.sim.SimEngine.View;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The model of an engine's write buffer. It refuses what the real one refuses. */
final class SimBuffer {
  private final SimEngine engine;
  private final CollectionSpec spec;
  private final ShardSet shards;
  private final View base;
  private final List<TailEntry> entries = new ArrayList<>();
  private long length;

  /** What was last read, and of how many entries. */
  private View last;

  private int lastCount;

  SimBuffer(SimEngine engine, CollectionSpec spec, ShardSet shards, View base) {
    this.engine = engine;
    this.spec = spec;
    this.shards = shards;
    this.base = base;
    length = base.newestSeal();
    last = base;
  }

  void append(TailEntry entry) {
    if (entry.change() <= length) {
      throw new Violation(
          Violation.Kind.WRONG_ANSWER,
          "write %d of %s is appended after %d".formatted(entry.change(), spec.name(), length));
    }
    length = entry.change();
    entries.addAll(TailEntry.cutTo(shards, List.of(entry)));
  }

  View at(long wanted) {
    if (wanted < base.newestSeal() || wanted > length) {
      throw new Violation(Violation.Kind.PROTOCOL, spec.name() + " has no length " + wanted);
    }
    int count = TailEntry.countThrough(entries, wanted);
    if (count != lastCount) {
      last = count == 0 ? base : built(entries.subList(0, count));
      lastCount = count;
    }
    return last;
  }

  /** The base, with some entries as its last segment. */
  View built(List<TailEntry> some) {
    List<Piece> tail =
        Stream.concat(base.tail().stream(), Stream.of(engine.tailPart(spec, some))).toList();
    return engine.open(spec.shards(), base.pieces(), tail);
  }
}
