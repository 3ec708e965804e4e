package dev.tidemark.engine.buffer;

import java.util.Arrays;

/** Some states in the order of their writes. One thread appends, and others read without a lock. */
public final class StateList {
  private static final RowState[] NONE = {};

  /** It is replaced before {@link #size} passes its end, and is read after that. */
  private volatile RowState[] states = NONE;

  private volatile int size;

  /** A bit for each field that its patches name. Those that are 64 places apart share one. */
  private volatile long patched;

  /** {@code named} has such bits for the fields of its line. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only one thread writes it.
  void add(RowState state, long named) {
    patched |= state.leavesHome() ? 0 : named;
    int at = size;
    if (at == states.length) {
      states = Arrays.copyOf(states, at + at / 2 + 1);
    }
    states[at] = state;
    size = at + 1;
  }

  int size() {
    return size;
  }

  /** False if none of its patches names a field. */
  public boolean mayPatch(int place) {
    return (patched >>> place & 1) != 0;
  }

  /** The index must be below a count that {@link #countThrough} has given. */
  public RowState get(int index) {
    return states[index];
  }

  /** How many were written up to a length. */
  public int countThrough(long length) {
    int high = size;
    RowState[] known = states;
    int low = high > 0 && known[high - 1].change <= length ? high : 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (known[middle].change <= length) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
