package dev.tidemark.engine.tail;

import dev.tidemark.engine.Engine;
import dev.tidemark.engine.PatchStore;
import dev.tidemark.engine.Slice;
import dev.tidemark.engine.WriteBuffer;
import dev.tidemark.model.IgnoredLines;
import dev.tidemark.model.TailEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Stands in for the buffer of an engine that {@link Engine#hasWriteBuffer has none}. Such an engine
 * searches only segments, so each length that is read is built from the longest so far, on the
 * heap.
 */
public final class SegmentedBuffer implements WriteBuffer {
  private record Built(long length, BuiltTail tail) {}

  private final BuiltTail.Base base;
  private final List<TailEntry> entries = new ArrayList<>();
  private volatile long length;
  private volatile Built longest;

  /** The length in service is mostly one step behind the longest. */
  private volatile Built other;

  public SegmentedBuffer(BuiltTail.Base base) {
    this.base = base;
    longest = new Built(0, new BuiltTail(base));
    other = longest;
  }

  @Override
  public synchronized void append(TailEntry entry) {
    if (entry.change() <= length) {
      throw new IllegalArgumentException(
          "write %d is not after %d".formatted(entry.change(), length));
    }
    entries.add(entry);
    length = entry.change();
  }

  @Override
  public long length() {
    return length;
  }

  @Override
  public Slice at(long wanted) {
    for (Built each : List.of(longest, other)) {
      if (each.length == wanted) {
        return each.tail.slice();
      }
    }
    return build(wanted);
  }

  private synchronized Slice build(long wanted) {
    Built built;
    try {
      List<TailEntry> all = entries.subList(0, TailEntry.countThrough(entries, wanted));
      built = new Built(wanted, longest.tail.with(all, PatchStore.onHeap(base.engine())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (wanted > longest.length) {
      other = longest;
      longest = built;
    } else {
      other = built;
    }
    return built.tail.slice();
  }

  @Override
  public List<Long> liveRowsAt(long wanted) {
    return at(wanted).liveRows().counts(base.shards());
  }

  @Override
  public IgnoredLines ignoredAt(long wanted) {
    return at(wanted).liveRows().ignored();
  }
}
