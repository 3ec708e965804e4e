package dev.tidemark.engine.flat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.engine.analysis.Synonyms;
import java.util.List;
import org.junit.jupiter.api.Test;

class VocabularyTest {
  private final SearchCache cache = new SearchCache();

  @Test
  void collectionsWithEqualSynonymsShareThem() {
    assertThat(vocabulary().synonyms()).isSameAs(vocabulary().synonyms());
  }

  @Test
  void onlyTheCacheKeepsThem() {
    Vocabulary shop = vocabulary();
    Synonyms first = shop.synonyms();
    record Other() {}
    cache.keep(new Other(), "", 1L << 30);

    assertThat(shop.synonyms()).isNotSameAs(first);
    assertThat(shop.synonyms().of(List.of("couches"))).containsExactly("sofa", "divan");
  }

  private Vocabulary vocabulary() {
    List<List<String>> groups =
        List.of(List.of("couch", "sofa"), List.of("lamp", "light"), List.of("divan", "Couch"));
    return new Vocabulary(TermCounts.NONE, LazySharedTerms.none(), groups, cache);
  }
}
