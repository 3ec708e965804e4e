package dev.tidemark.engine.flat;

import dev.tidemark.engine.analysis.Synonyms;
import dev.tidemark.model.SynonymGroups;
import java.util.List;

/** What a version knows of words, beside its segments' text indexes. */
final class Vocabulary {
  private static final Synonyms NO_SYNONYMS = new Synonyms(List.of());

  private record SynonymsKey(SynonymGroups groups) {}

  final TermCounts table;
  final LazySharedTerms shared;
  final SearchCache cache;
  private final SynonymGroups groups;

  Vocabulary(
      TermCounts table, LazySharedTerms shared, List<List<String>> groups, SearchCache cache) {
    this.table = table;
    this.shared = shared;
    this.groups = SynonymGroups.of(groups);
    this.cache = cache;
  }

  /** The same, with the counts of only these fields. */
  Vocabulary in(List<SearchedFields.Searched> fields) {
    return new Vocabulary(table.in(fields), shared, groups, cache);
  }

  /**
   * Only the node's cache keeps them. When each collection kept its own, 250 tiny shops used up the
   * heap ({@code VocabularyTest}).
   */
  Synonyms synonyms() {
    if (groups.isEmpty()) {
      return NO_SYNONYMS;
    }

    var key = new SynonymsKey(groups);
    Synonyms made = cache.find(key, Synonyms.class);
    if (made == null) {
      made = new Synonyms(groups);
      cache.keep(key, made, made.heapBytes() + groups.heapBytes());
    }
    return made;
  }
}
