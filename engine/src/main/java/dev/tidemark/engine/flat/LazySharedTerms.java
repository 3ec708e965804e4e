package dev.tidemark.engine.flat;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A slice's {@link SharedTerms}. Many collections are never searched with typos, so it is left to
 * the first such search, unless that would wait long. From then on each open brings it up to date.
 */
final class LazySharedTerms {
  /** So many are merged in about 20 ms. */
  private static final long MOST_LEFT_TO_A_SEARCH = 400_000;

  private final List<TextIndex> indexes;
  private volatile @Nullable SharedTerms made;

  LazySharedTerms(List<TextIndex> indexes, @Nullable SharedTerms made) {
    this.indexes = indexes;
    this.made = made;
  }

  static LazySharedTerms none() {
    return new LazySharedTerms(List.of(), null);
  }

  /** The one for the slice that follows. */
  LazySharedTerms next(List<OpenSegment> segments) {
    List<TextIndex> now = SharedTerms.largeIndexesOf(segments);
    SharedTerms from = made;
    if (from == null && now.stream().mapToLong(TextIndex::size).sum() > MOST_LEFT_TO_A_SEARCH) {
      from = SharedTerms.NONE;
    }
    return new LazySharedTerms(now, from == null ? null : from.of(now));
  }

  /** Searches may race here, and either result will do. */
  SharedTerms get() {
    SharedTerms terms = made;
    if (terms == null) {
      terms = SharedTerms.NONE.of(indexes);
      made = terms;
    }
    return terms;
  }
}
