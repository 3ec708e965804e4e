package dev.tidemark.engine.flat;

/** The next candidates of a segment, in order, and which of them one {@link PostingList} has. */
final class CandidateBatch {
  /** Few enough for a {@link Window}'s arrays to stay in the CPU's cache. */
  private static final int CAPACITY = 1_024;

  /**
   * These arrays grow with the candidates: clearing them whole took a twentieth of a small search.
   */
  int[] rows = {};

  int size;

  /** For the first {@link #found}: a row's place in {@link #rows}, and its score in the list. */
  int[] places = {};

  float[] scores = {};
  int found;

  /** Any list may overwrite these. */
  int[] scratch = {};

  int[] lengths = {};

  private RowSet all = new RowSet();
  private int nextWord;

  /** By word of the candidates, how many of this batch's rows come before it. */
  private char[] before = {};

  void start(RowSet candidates) {
    all = candidates;
    nextWord = 0;
    int most = rows.length == CAPACITY ? CAPACITY : Math.min(CAPACITY, candidates.size());
    if (rows.length < most) {
      rows = new int[Math.clamp(2L * rows.length, most, CAPACITY)];
      places = new int[rows.length + 1];
      scores = new float[rows.length];
      scratch = new int[rows.length + 1];
      lengths = new int[rows.length];
    }
    before = before.length < all.length ? new char[all.words.length] : before;
  }

  /** Takes the next candidates, and says whether there were any. */
  boolean advance() {
    long[] words = all.words;
    int taken = 0;
    int w = nextWord;
    for (; w < all.length && taken + Long.SIZE <= CAPACITY; w++) {
      before[w] = (char) taken;
      for (long left = words[w]; left != 0; left &= left - 1) {
        rows[taken++] = w * Long.SIZE + Long.numberOfTrailingZeros(left);
      }
    }
    nextWord = w;
    size = taken;
    return taken > 0;
  }

  /** Just past its last row. */
  int end() {
    return rows[size - 1] + 1;
  }

  /** 1 for a row that is a candidate, and else 0. */
  int count(int row) {
    return (int) (all.words[row >>> 6] >>> row) & 1;
  }

  /** Where one of its rows stands in {@link #rows}. */
  int placeOf(int row) {
    return before[row >>> 6] + Long.bitCount(all.words[row >>> 6] & ((1L << row) - 1));
  }
}
