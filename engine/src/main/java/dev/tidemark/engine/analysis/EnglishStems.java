package dev.tidemark.engine.analysis;

import java.util.LinkedHashSet;
import java.util.List;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;

/**
 * Lucene's English analyzer. Its index has only stems, and an unfinished word may be longer than
 * its stem already: runni is not the start of run. So the word is finished with each ending that
 * the stemmer takes off, and stemmed.
 */
final class EnglishStems implements Analysis {
  private static final Analysis STEMMED = new LuceneAnalysis(new EnglishAnalyzer());
  private static final Analysis ALL_STEMMED =
      new LuceneAnalysis(new EnglishAnalyzer(CharArraySet.EMPTY_SET));
  private static final Analysis PLAIN = new LuceneAnalysis(new StandardAnalyzer());

  /** Fewer letters are the start of their stem, whatever follows. */
  private static final int SHORTEST = 3;

  /** What Porter's steps take off, alone and one after another. */
  private static final List<String> ENDINGS =
      List.of(
          """
          e y es ies ed ied ing ying ings edly ingly al ally ality alism alize alized alizing
          alization ance ancy ence ency er ered ering ic ical ically icity icate icated icating
          ication able ably ability ible ibility ility ant antly ent ently ement ment mental mented
          menting mentation ion ions ional ionally ioned ioning ism ate ated ating ately ation
          ational ator ative atively ity ities ous ously ousness ive ively ivity iveness ize ized
          izing izer ization ful fulness iful ness iness ely"""
              .split("\\s", -1));

  @Override
  public void split(String text, Sink sink) {
    STEMMED.split(text, sink);
  }

  @Override
  public Analysis withStopWords() {
    return ALL_STEMMED;
  }

  @Override
  public boolean stems() {
    return true;
  }

  @Override
  public boolean splitsCodes() {
    return false;
  }

  @Override
  public Finished finish(String term, String typed) {
    String start = PLAIN.words(typed).stream().map(Token::term).findFirst().orElse(term);
    var words = new LinkedHashSet<String>();
    for (String ending : start.length() < SHORTEST ? List.<String>of() : ENDINGS) {
      for (int had = 0; had < ending.length(); had++) {
        if (start.endsWith(ending.substring(0, had))) {
          words.add(start + ending.substring(had));
        }
      }
    }
    return new Finished(
        start,
        STEMMED.words(String.join(" ", words)).stream()
            .map(Token::term)
            .filter(stem -> !stem.startsWith(start))
            .distinct()
            .toList());
  }
}
