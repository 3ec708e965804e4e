package dev.tidemark.engine.analysis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the terms that any of several {@link Typos} accept, by a deterministic automaton over
 * bytes. A state is built when a term first leads to it, so a search pays only for those that it
 * needs, and once for all its segments. It is for one thread.
 */
public final class TypoAutomaton {
  /** The state after bytes that no accepted term starts with. */
  public static final int DEAD = 0;

  public static final int START = 1;

  private static final int UNKNOWN = -1;

  /** So few terms are read one by one. */
  private static final int FEW_TERMS = 16;

  /** Bytes that no word has differ only in their leading ones: none for ASCII, and up to four. */
  private static final int FOREIGN_COLUMNS = 5;

  /** Takes a term's number, and the place of the first {@link Typos} that accepts it. */
  public interface Found {
    void accept(int typos, int number);
  }

  /** The state of each, and the bytes so far of a letter that lacks {@code missing} more. */
  private record State(List<Typos.State> each, int letter, int missing) {}

  private final List<Typos> all;
  private final List<State> states = new ArrayList<>();
  private final Map<State, Integer> numbers = new HashMap<>();
  private final char[] columnOf = new char[1 << Byte.SIZE];
  private final int columns;

  /** By state and then by column, the next state. */
  private int[] table = {};

  /** By state, the first of {@link #all} that accepts it, or -1. */
  private int[] accepted = {};

  public TypoAutomaton(List<Typos> all) {
    this.all = all;
    for (int value = 0; value < columnOf.length; value++) {
      columnOf[value] = (char) Math.min(leadingOnes(value), FOREIGN_COLUMNS - 1);
    }
    int used = FOREIGN_COLUMNS;
    for (Typos typos : all) {
      for (byte each : typos.utf8) {
        if (columnOf[Byte.toUnsignedInt(each)] < FOREIGN_COLUMNS) {
          columnOf[Byte.toUnsignedInt(each)] = (char) used++;
        }
      }
    }
    columns = used;
    numberOf(new State(List.of(), 0, 0));
    numberOf(new State(all.stream().map(typos -> typos.start).toList(), 0, 0));
  }

  /** The state after one more unsigned byte. */
  public int next(int state, int value) {
    int next = table[state * columns + columnOf[value]];
    return next == UNKNOWN ? build(state, value) : next;
  }

  public boolean accepts(int state) {
    return accepted[state] >= 0;
  }

  public void scan(Dictionary terms, Found found) {
    scan(terms, 0, terms.size(), 0, START, found);
  }

  /** Scans a range of terms that share their first {@code depth} bytes, which lead to a state. */
  public void scan(Dictionary terms, int from, int to, int depth, int state, Found found) {
    if (to - from <= FEW_TERMS) {
      for (int t = from; t < to; t++) {
        read(terms, t, depth, state, found);
      }
      return;
    }
    int last = terms.byteAt(to - 1, depth);
    for (int t = from; t < to; ) {
      int value = terms.byteAt(t, depth);
      if (value == Dictionary.ENDED) {
        read(terms, t++, depth, state, found);
        continue;
      }
      int next = next(state, value);
      int hope = value + 1;
      while (next == DEAD && hope <= last && next(state, hope) == DEAD) {
        hope++;
      }
      int end = hope > last ? to : terms.firstWith(t + 1, to, depth, hope);
      if (next != DEAD) {
        scan(terms, t, end, depth + 1, next, found);
      }
      t = end;
    }
  }

  private void read(Dictionary terms, int number, int depth, int from, Found found) {
    for (int at = depth, state = from; state != DEAD; at++) {
      int value = terms.byteAt(number, at);
      if (value == Dictionary.ENDED) {
        if (accepts(state)) {
          found.accept(accepted[state], number);
        }
        return;
      }
      state = next(state, value);
    }
  }

  private int build(int state, int value) {
    State from = states.get(state);
    int letter = from.letter << Byte.SIZE | value;
    int missing = (from.missing > 0 ? from.missing : Math.max(1, leadingOnes(value))) - 1;
    var each = new ArrayList<Typos.State>(all.size());
    boolean alive = false;
    for (Typos.State before : from.each) {
      Typos typos = all.get(each.size());
      each.add(missing > 0 ? before : typos.step(before, letter));
      alive |= typos.isAlive(each.getLast());
    }
    int next = alive ? numberOf(new State(each, missing > 0 ? letter : 0, missing)) : DEAD;
    table[state * columns + columnOf[value]] = next;
    return next;
  }

  private int numberOf(State state) {
    int number = states.size();
    Integer known = numbers.putIfAbsent(state, number);
    if (known != null) {
      return known;
    }
    states.add(state);
    if (number == accepted.length) {
      accepted = Arrays.copyOf(accepted, Math.max(Long.SIZE, 2 * number));
      table = Arrays.copyOf(table, accepted.length * columns);
      Arrays.fill(table, number * columns, table.length, UNKNOWN);
    }
    accepted[number] = -1;
    for (int at = state.each.size() - 1; at >= 0 && state.missing == 0; at--) {
      accepted[number] = all.get(at).accepts(state.each.get(at)) ? at : accepted[number];
    }
    return number;
  }

  private static int leadingOnes(int value) {
    return Integer.numberOfLeadingZeros(~(value << (Integer.SIZE - Byte.SIZE)));
  }
}
