package dev.tidemark.engine.flat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/**
 * Gives each value that several columns have to the first of them, its <i>owner</i>, so that its
 * words are indexed once. New segments come last, and so leave the others' indexes as they are.
 *
 * @param owned for each column, its own values, from 0
 * @param lenders for each column, the owners of its other values
 * @param bytes of the different values, as far as they were counted
 */
record SharedValues(List<BitSet> owned, List<BitSet> lenders, long bytes) {
  private static final int VALUES_BETWEEN_CHECKS = 4_096;

  /** Walks some of one column's values, which are in order. */
  private static final class Walk implements Comparable<Walk> {
    final int column;
    final Strings values;
    final BitSet wanted;
    int at = -1;
    byte[] value = {};

    Walk(int column, Strings values, BitSet wanted) {
      this.column = column;
      this.values = values;
      this.wanted = wanted;
    }

    void advanceInto(PriorityQueue<Walk> walks) {
      at = wanted.nextSetBit(at + 1);
      if (at >= 0) {
        value = values.get(at);
        walks.add(this);
      }
    }

    @Override
    public int compareTo(Walk other) {
      int order = Arrays.compareUnsigned(value, other.value);
      return order != 0 ? order : Integer.compare(column, other.column);
    }
  }

  /** Shares out the {@code live} values of each column. It stops once they pass {@code limit}. */
  static SharedValues of(
      List<Column> columns, List<BitSet> live, long limit, Runnable checkDeadline) {
    List<BitSet> owned = Stream.generate(BitSet::new).limit(columns.size()).toList();
    List<BitSet> lenders = Stream.generate(BitSet::new).limit(columns.size()).toList();
    var walks = new PriorityQueue<Walk>();
    for (int column = 0; column < columns.size(); column++) {
      new Walk(column, columns.get(column).values(), live.get(column)).advanceInto(walks);
    }
    long bytes = 0;
    byte[] last = null;
    int owner = -1;
    for (long step = 0; !walks.isEmpty() && bytes <= limit; step++) {
      if (step % VALUES_BETWEEN_CHECKS == 0) {
        checkDeadline.run();
      }
      Walk next = walks.remove();
      if (Arrays.equals(next.value, last)) {
        lenders.get(next.column).set(owner);
      } else {
        last = next.value;
        owner = next.column;
        owned.get(owner).set(next.at);
        bytes += next.value.length;
      }
      next.advanceInto(walks);
    }
    return new SharedValues(owned, lenders, bytes);
  }

  long heapBytes() {
    return Stream.concat(owned.stream(), lenders.stream()).mapToLong(BitSet::size).sum()
        / Byte.SIZE;
  }
}
