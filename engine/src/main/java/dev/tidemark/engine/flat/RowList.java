package dev.tidemark.engine.flat;

/** Walks forward through a stored list of rising row numbers. */
final class RowList implements CandidateSource {
  private final Numbers rows;
  private final int end;

  /** Every row before this place in the list has been passed. */
  private int place;

  /** No row below this is left. A query asks most of its lists for rows that they lack. */
  private int upcoming;

  RowList(Numbers rows, int start, int end) {
    this.rows = rows;
    this.place = start;
    this.end = end;
  }

  int place() {
    return place;
  }

  /** Where the first row that is at least {@code target} stands in the list. */
  int placeOf(int target) {
    return find(target);
  }

  /** Stops at the first row that is at least {@code target}, and returns it or {@link #END}. */
  int seek(int target) {
    // Words that go together have the same rows, so the very next is the likeliest.
    if (place + 1 < end && rows.get(place + 1) == target) {
      place++;
      return target;
    }
    place = find(target);
    return place < end ? rows.get(place) : END;
  }

  @Override
  public int fill(Block block, int from, int to) {
    if (upcoming >= to) {
      return to;
    }
    place = find(from);
    int count = Math.min(block.room(), end - place);
    if (count > 0 && rows.get(place + count - 1) >= to) {
      count = find(to) - place;
    }
    rows.read(place, count, block.rows, block.size);
    place += count;
    upcoming = place < end ? rows.get(place) : END;
    block.size += count;
    return block.isFull() ? block.rows[block.size - 1] + 1 : to;
  }

  /** Gallops: doubles its step until it is past the target, and then halves it. */
  private int find(int target) {
    int below = place - 1;
    int step = 1;
    while (step < end - below && rows.get(below + step) < target) {
      below += step;
      step *= 2;
    }
    for (step /= 2; step > 0; step /= 2) {
      if (step < end - below && rows.get(below + step) < target) {
        below += step;
      }
    }
    return below + 1;
  }
}
