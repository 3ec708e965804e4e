package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.ByteArrayList;
import com.carrotsearch.hppc.IntArrayList;
import dev.tidemark.engine.analysis.Dictionary;
import dev.tidemark.engine.analysis.TypoAutomaton;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Immutable terms on the heap, in order and front-coded, which takes about four bytes for a word.
 *
 * <p>An entry starts with a byte: how many bytes it shares with the term before, and then how many
 * follow. The first of each <em>block</em> shares none, so a reader can start there.
 */
final class PackedTerms {
  static final PackedTerms EMPTY = new PackedTerms(new byte[0], new int[0]);

  private static final int BLOCK_TERMS = 32;
  private static final int COUNT_BITS = 4;

  /** No entry shares more. If this many or more follow, two more bytes have their number. */
  private static final int MOST = (1 << COUNT_BITS) - 1;

  private final byte[] entries;

  /** Where each starts. */
  private final int[] blocks;

  private PackedTerms(byte[] entries, int[] blocks) {
    this.entries = entries;
    this.blocks = blocks;
  }

  long bytes() {
    return entries.length + (long) Integer.BYTES * blocks.length;
  }

  /** It with the wanted terms of another, or null if that would take over {@code room} bytes. */
  @Nullable PackedTerms with(Dictionary other, IntPredicate wanted, long room) {
    var merged = new Writer();
    var known = new Reader();
    boolean more = known.next();
    for (int t = 0; t < other.size() && merged.bytes() <= room; t++) {
      byte[] term = other.term(t);
      for (; more && known.compareTo(term) < 0; more = known.next()) {
        merged.add(known.term, known.length);
      }
      if (!(more && known.compareTo(term) == 0) && wanted.test(t)) {
        merged.add(term, term.length);
      }
    }
    for (; more; more = known.next()) {
      merged.add(known.term, known.length);
    }
    return merged.bytes() > room
        ? null
        : new PackedTerms(merged.entries.toArray(), merged.blocks.toArray());
  }

  Dictionary acceptedBy(TypoAutomaton typos) {
    var accepted = new ArrayList<byte[]>();
    // By depth, the state that the present term's bytes lead to.
    int[] states = {TypoAutomaton.START};
    for (var at = new Reader(); at.next(); ) {
      states = ArrayUtil.grow(states, at.length + 1);
      int depth = at.shared;
      for (; depth < at.length && states[depth] != TypoAutomaton.DEAD; depth++) {
        states[depth + 1] = typos.next(states[depth], Byte.toUnsignedInt(at.term[depth]));
      }
      if (states[depth] == TypoAutomaton.DEAD) {
        at.skipAllWith(depth);
      } else if (typos.accepts(states[depth])) {
        accepted.add(Arrays.copyOf(at.term, at.length));
      }
    }
    return Dictionary.of(accepted);
  }

  private int sharedAt(int entry) {
    return entries[entry] >> COUNT_BITS & MOST;
  }

  private int textAt(int entry) {
    return entry + ((entries[entry] & MOST) < MOST ? 1 : 1 + Character.BYTES);
  }

  private int lengthAt(int entry) {
    int length = entries[entry] & MOST;
    return length < MOST
        ? length
        : Byte.toUnsignedInt(entries[entry + 1]) << Byte.SIZE
            | Byte.toUnsignedInt(entries[entry + 2]);
  }

  private int after(int entry) {
    return textAt(entry) + lengthAt(entry);
  }

  private final class Reader {
    private byte[] term = {};
    private int length;
    private int shared;

    /** The next entry, and the first block that starts no earlier. */
    private int entry;

    private int block;

    boolean next() {
      if (entry == entries.length) {
        return false;
      }
      block += block < blocks.length && blocks[block] == entry ? 1 : 0;
      shared = sharedAt(entry);
      length = shared + lengthAt(entry);
      term = ArrayUtil.grow(term, length);
      System.arraycopy(entries, textAt(entry), term, shared, length - shared);
      entry = after(entry);
      return true;
    }

    int compareTo(byte[] other) {
      return Arrays.compareUnsigned(term, 0, length, other, 0, other.length);
    }

    /** Goes on to an entry that shares fewer than this term's first bytes. */
    void skipAllWith(int start) {
      // The blocks that start so are next, and the steps over them double and then halve.
      int step = 1;
      for (; startsAlike(block + step - 1, start); step *= 2) {
        passFirstOf(block + step - 1);
      }
      for (step /= 2; step > 0; step /= 2) {
        if (startsAlike(block + step - 1, start)) {
          passFirstOf(block + step - 1);
        }
      }
      while (entry < entries.length && sharedAt(entry) >= start) {
        entry = after(entry);
      }
    }

    private void passFirstOf(int later) {
      entry = after(blocks[later]);
      block = later + 1;
    }

    private boolean startsAlike(int later, int start) {
      if (later >= blocks.length || lengthAt(blocks[later]) < start) {
        return false;
      }
      int text = textAt(blocks[later]);
      return Arrays.equals(entries, text, text + start, term, 0, start);
    }
  }

  private static final class Writer {
    private final ByteArrayList entries = new ByteArrayList();
    private final IntArrayList blocks = new IntArrayList();
    private final byte[] last = new byte[MOST];
    private int lastLength;
    private int terms;

    void add(byte[] term, int length) {
      if (terms++ % BLOCK_TERMS == 0) {
        blocks.add(entries.size());
        lastLength = 0;
      }
      int shared = 0;
      while (shared < Math.min(lastLength, length) && last[shared] == term[shared]) {
        shared++;
      }
      int own = length - shared;
      entries.add((byte) (shared << COUNT_BITS | Math.min(own, MOST)));
      if (own >= MOST) {
        entries.add((byte) (own >> Byte.SIZE), (byte) own);
      }
      entries.add(term, shared, own);
      lastLength = Math.min(length, MOST);
      System.arraycopy(term, 0, last, 0, lastLength);
    }

    long bytes() {
      return entries.size() + (long) Integer.BYTES * blocks.size();
    }
  }
}
