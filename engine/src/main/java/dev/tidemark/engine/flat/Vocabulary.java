package dev.tidemark.engine.flat;

import dev.tidemark.engine.analysis.Synonyms;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a version knows of words, beside its segments' text indexes. */
final class Vocabulary {
  final TermCounts table;
  final LazySharedTerms shared;
  final SearchCache cache;
  private final List<List<String>> groups;

  /** Made for the first query, since a long list would hold up the thread that opens a seal. */
  private volatile @Nullable Synonyms synonyms;

  Vocabulary(
      TermCounts table,
      LazySharedTerms shared,
      List<List<String>> groups,
      SearchCache cache,
      @Nullable Vocabulary earlier) {
    this.table = table;
    this.shared = shared;
    this.groups = groups;
    this.cache = cache;
    synonyms = earlier != null && earlier.groups.equals(groups) ? earlier.synonyms : null;
  }

  Synonyms synonyms() {
    Synonyms made = synonyms;
    if (made == null) {
      made = new Synonyms(groups);
      synonyms = made;
    }
    return made;
  }
}
