package dev.tidemark.engine.analysis;

import static java.util.Map.entry;

import dev.tidemark.model.IndexSettings;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.tartarus.snowball.SnowballStemmer;
import org.tartarus.snowball.ext.DanishStemmer;
import org.tartarus.snowball.ext.DutchStemmer;
import org.tartarus.snowball.ext.EnglishStemmer;
import org.tartarus.snowball.ext.FinnishStemmer;
import org.tartarus.snowball.ext.FrenchStemmer;
import org.tartarus.snowball.ext.GermanStemmer;
import org.tartarus.snowball.ext.ItalianStemmer;
import org.tartarus.snowball.ext.NorwegianStemmer;
import org.tartarus.snowball.ext.PortugueseStemmer;
import org.tartarus.snowball.ext.RussianStemmer;
import org.tartarus.snowball.ext.SpanishStemmer;
import org.tartarus.snowball.ext.SwedishStemmer;

/**
 * Every analyzer that an index can name, in every revision. The second makes one word of a size,
 * and stems a word with its accents too.
 */
final class Analyzers {
  private static final String ENGLISH = "english_folded";

  private static final Map<String, Supplier<SnowballStemmer>> LANGUAGES =
      Map.ofEntries(
          entry(ENGLISH, EnglishStemmer::new),
          entry("danish", DanishStemmer::new),
          entry("dutch", DutchStemmer::new),
          entry("finnish", FinnishStemmer::new),
          entry("french", FrenchStemmer::new),
          entry("german", GermanStemmer::new),
          entry("italian", ItalianStemmer::new),
          entry("norwegian", NorwegianStemmer::new),
          entry("portuguese", PortugueseStemmer::new),
          entry("russian", RussianStemmer::new),
          entry("spanish", SpanishStemmer::new),
          entry("swedish", SwedishStemmer::new));

  /** By {@link IndexSettings.Text#fullName}. */
  static final Map<String, Analysis> BY_NAME = all();

  private Analyzers() {}

  private static Map<String, Analysis> all() {
    var all = new HashMap<String, Analysis>();
    all.put("standard", new LuceneAnalysis(new StandardAnalyzer()));
    all.put("english", new EnglishStems());
    all.put("whitespace", new LuceneAnalysis(new WhitespaceAnalyzer()));
    all.put("folded", new Folded(false));
    all.put(second("folded"), new Folded(true));
    LANGUAGES.forEach(
        (name, language) -> {
          all.put(name, new Stemmed(language, name.equals(ENGLISH), false));
          all.put(second(name), new Stemmed(language, name.equals(ENGLISH), true));
        });
    return Map.copyOf(all);
  }

  private static String second(String name) {
    return new IndexSettings.Text(name, 2).fullName();
  }

  private record Folded(boolean joinsSizes) implements Analysis {
    @Override
    public void split(String text, Sink sink) {
      if (joinsSizes) {
        WordSplitter.splitWithSizes(text, sink);
      } else {
        WordSplitter.split(text, sink);
      }
    }

    @Override
    public boolean keepsWords() {
      return true;
    }
  }

  /**
   * Folded words, stemmed after folding so that a word typed without accents has the same stem.
   * Snowball's rules need the accents, though: only with them is iluminación a form of
   * iluminaciones ({@code SpellingTest}). So the second revision adds that stem as well.
   */
  private record Stemmed(
      Supplier<SnowballStemmer> language, boolean takesEnglishPlurals, boolean second)
      implements Analysis {
    @Override
    public void split(String text, Sink sink) {
      if (!second) {
        WordSplitter.split(text, sink);
        return;
      }
      WordSplitter.splitWithSizes(
          text,
          new Sink() {
            @Override
            public void add(CharSequence term, Role role, int start, int end) {
              sink.add(term, role, start, end);
            }

            @Override
            public void add(CharSequence term, Role role, int start, int end, Span folded) {
              sink.add(term, role, start, end, folded);
              String written =
                  role == Role.JOINED ? null : FoldedText.withAccents(text, start, end);
              if (written != null && !written.contentEquals(term)) {
                String stem = FoldedText.of(stem(written)).text();
                if (!stem.isEmpty()
                    && !stem.contentEquals(term)
                    && !stem.equals(stem(term.toString()))) {
                  sink.add(stem, Role.STEM, start, end, folded);
                }
              }
            }
          });
    }

    @Override
    public boolean joinsSizes() {
      return second;
    }

    @Override
    public boolean keepsWords() {
      return true;
    }

    @Override
    public boolean stems() {
      return true;
    }

    @Override
    public String stem(String term) {
      SnowballStemmer stemmer = language.get();
      stemmer.setCurrent(term);
      stemmer.stem();
      return stemmer.getCurrent();
    }
  }
}
