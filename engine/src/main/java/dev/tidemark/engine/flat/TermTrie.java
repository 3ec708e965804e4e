package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.cursors.LongCursor;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.engine.analysis.Dictionary;
import dev.tidemark.engine.analysis.TypoAutomaton;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * A stored tree of the starts of an index's terms, down to runs of a few terms. A search for typos
 * reads each start's next bytes from it, where it would otherwise seek them among the terms.
 *
 * <p>Nodes are in breadth-first order, so one's children end where the next one's begin. Each is a
 * long: its byte, then its first term, and then its first child. After the nodes come the
 * <em>tails</em>: the two bytes of each term that follow its last node's. They rule out nearly all
 * the terms of a leaf, each of which would otherwise be a wait for memory.
 */
final class TermTrie {
  /** A node with no more terms has no children. */
  private static final int LEAF_TERMS = 16;

  private static final int NUMBER_BITS = 28;
  private static final int TAIL_BYTES = 2;

  /** A node that a walk has reached takes this many numbers: see {@link #scan}. */
  private static final int REACHED = 3;

  private final ByteBuffer bytes;
  private final int terms;
  private final int start;
  private final int tails;

  TermTrie(ByteBuffer bytes, int at, int terms) {
    this.bytes = bytes;
    this.terms = terms;
    start = at + Integer.BYTES;
    tails = start + Long.BYTES * bytes.getInt(at);
  }

  /** Writes as many of the top nodes as fit into about {@code room} bytes. */
  static void write(SpillOutput out, Dictionary terms, long room) {
    var nodes = new LongArrayList();
    var tails = new byte[TAIL_BYTES * terms.size()];
    Arrays.fill(tails, (byte) Dictionary.ENDED);
    var waiting = new ArrayDeque<TermRun>();
    waiting.add(TermRun.all(terms));
    for (long next = 1; !waiting.isEmpty(); ) {
      TermRun run = waiting.remove();
      long label = run.depth() == 0 ? 0 : terms.byteAt(run.from(), run.depth() - 1);
      nodes.add((label << NUMBER_BITS | run.from()) << NUMBER_BITS | next);
      if (run.size() > LEAF_TERMS && Long.BYTES * next + tails.length < room) {
        waiting.addAll(run.children(terms));
        next = (long) nodes.size() + waiting.size();
      } else {
        for (int at = TAIL_BYTES * run.from(); at < TAIL_BYTES * run.to(); at++) {
          tails[at] = (byte) terms.byteAt(at / TAIL_BYTES, run.depth() + at % TAIL_BYTES);
        }
      }
    }
    nodes.add(nodes.size()); // Where the last one's children end.
    out.writeInt(nodes.size());
    for (LongCursor node : nodes) {
      out.writeLong(node.value);
    }
    out.writeBytes(tails);
  }

  int end() {
    return tails + TAIL_BYTES * terms;
  }

  /** The narrowest run that it knows to have all the terms with a start. */
  TermRun runWith(byte[] prefix) {
    int at = 0;
    int to = terms;
    int depth = 0;
    for (; depth < prefix.length && !isLeaf(at); depth++) {
      int end = firstChild(node(at + 1));
      at = firstChild(node(at));
      while (at < end && label(node(at)) != Byte.toUnsignedInt(prefix[depth])) {
        at++;
      }
      if (at == end) {
        return new TermRun(0, 0, prefix.length);
      }
      to = at + 1 == end ? to : firstTerm(node(at + 1));
    }
    return new TermRun(firstTerm(node(at)), to, depth);
  }

  /**
   * Gives the terms that an automaton accepts. It goes a depth at a time, and waits for the memory
   * of all that depth's nodes together.
   */
  void scan(Dictionary dictionary, TypoAutomaton typos, TypoAutomaton.Found found) {
    // For each: the node, its state, and where its terms end.
    IntArrayList reached = IntArrayList.from(0, TypoAutomaton.START, terms);
    var batch = new Prefetch();
    for (int depth = 0, from = 0, to; from < reached.size(); depth++, from = to) {
      to = reached.size();
      int[] level = reached.buffer;
      for (int at = from; at < to; at += REACHED) {
        long node = node(level[at]);
        batch.add(
            bytes,
            isLeaf(level[at])
                ? tails + TAIL_BYTES * firstTerm(node)
                : start + Long.BYTES * firstChild(node));
      }
      batch.flush();
      for (int at = from; at < to; at += REACHED) {
        long node = node(level[at]);
        int state = level[at + 1];
        // A node's own bytes may be a term, which comes before its children's.
        int own = isLeaf(level[at]) ? level[at + 2] : firstTerm(node(firstChild(node)));
        for (int t = firstTerm(node); t < own; t++) {
          if (mayAccept(typos, state, t)) {
            typos.scan(dictionary, t, t + 1, depth, state, found);
          }
        }
        addChildren(level[at], state, level[at + 2], typos, reached);
      }
    }
  }

  private void addChildren(int node, int state, int to, TypoAutomaton typos, IntArrayList reached) {
    for (int child = firstChild(node(node)), end = firstChild(node(node + 1));
        child < end;
        child++) {
      int next = typos.next(state, label(node(child)));
      if (next != TypoAutomaton.DEAD) {
        reached.add(child);
        reached.add(next);
        reached.add(child + 1 == end ? to : firstTerm(node(child + 1)));
      }
    }
  }

  private boolean mayAccept(TypoAutomaton typos, int from, int term) {
    int state = from;
    for (int at = 0; at < TAIL_BYTES && state != TypoAutomaton.DEAD; at++) {
      byte next = bytes.get(tails + TAIL_BYTES * term + at);
      if (next == Dictionary.ENDED) {
        return typos.accepts(state);
      }
      state = typos.next(state, Byte.toUnsignedInt(next));
    }
    return state != TypoAutomaton.DEAD;
  }

  private boolean isLeaf(int number) {
    return firstChild(node(number)) == firstChild(node(number + 1));
  }

  private static int label(long node) {
    return (int) (node >>> (2 * NUMBER_BITS));
  }

  private long node(int number) {
    return bytes.getLong(start + Long.BYTES * number);
  }

  private static int firstTerm(long node) {
    return firstChild(node >>> NUMBER_BITS);
  }

  private static int firstChild(long node) {
    return (int) node & ((1 << NUMBER_BITS) - 1);
  }
}
