package dev.tidemark.engine.buffer;

import com.carrotsearch.hppc.BitMixer;
import java.util.function.Predicate;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * The latest state of each id, by its {@link RowState#key}. One thread writes it. A reader needs no
 * lock, and sees at least the states up to a length that it has read before.
 */
final class LatestStates {
  /** It differs between processes, so that no input can be made to collide. */
  private static final int SEED = StringHelper.GOOD_FAST_HASH_SEED;

  /** It is between three eighths and three quarters full. */
  private volatile @Nullable RowState[] slots = new RowState[2];

  private int size;

  /** The key of an id that has no live row in the base. Other such ids may have it too. */
  static int keyOfNew(byte[] id) {
    return StringHelper.murmurhash3_x86_32(id, 0, id.length, SEED) | Integer.MIN_VALUE;
  }

  /** One with this key that passes a test. */
  @Nullable RowState find(int key, Predicate<RowState> test) {
    @Nullable RowState[] known = slots;
    for (int slot = slotOf(key, known); ; slot = (slot + 1) & (known.length - 1)) {
      RowState state = known[slot];
      if (state == null || (state.key == key && test.test(state))) {
        return state;
      }
    }
  }

  /** It takes the place of the state before it. */
  void put(RowState state) {
    if (state.previous == null && 4 * ++size > 3 * slots.length) {
      @Nullable RowState[] more = new RowState[2 * slots.length];
      for (RowState each : slots) {
        if (each != null) {
          replace(null, each, more);
        }
      }
      slots = more;
    }
    replace(state.previous, state, slots);
  }

  @SuppressWarnings("ReferenceEquality")
  private static void replace(@Nullable RowState old, RowState state, @Nullable RowState[] in) {
    int slot = slotOf(state.key, in);
    while (in[slot] != old) {
      slot = (slot + 1) & (in.length - 1);
    }
    in[slot] = state;
  }

  private static int slotOf(int key, @Nullable RowState[] in) {
    return BitMixer.mix32(key ^ SEED) & (in.length - 1);
  }
}
