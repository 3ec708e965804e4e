package dev.tidemark.engine.lucene;

import java.util.List;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.TermFrequencyAttribute;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexableField;

/**
 * Gives Lucene each distinct term of a text with its <em>weight</em> in place of its frequency. A
 * weight is BM25's term-frequency part with a fixed average length, in thousandths. It depends on
 * the row alone, so a score is a sum of whole numbers that no split of the rows can change.
 */
final class WeightedTerms extends TokenStream {
  private static final int UNIT = 1000;
  private static final double AVERAGE_LENGTH = 10;
  private static final FieldType TYPE = new FieldType();

  static {
    TYPE.setIndexOptions(IndexOptions.DOCS_AND_FREQS);
    TYPE.setOmitNorms(true);
    TYPE.freeze();
  }

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final TermFrequencyAttribute weight = addAttribute(TermFrequencyAttribute.class);
  private final Analysis analysis;
  private List<String> sorted = List.of();
  private int next;

  WeightedTerms(String analyzer) {
    analysis = Analysis.named(analyzer);
  }

  static float score(int weights) {
    return (float) (weights / (double) UNIT);
  }

  /** The field for one row's text. It must be indexed before this is called again. */
  IndexableField field(Object text) {
    sorted = analysis.terms((String) text);
    sorted.sort(null);
    next = 0;
    return new Field(IndexObject.FIELD, this, TYPE);
  }

  @Override
  public boolean incrementToken() {
    if (next == sorted.size()) {
      return false;
    }
    String text = sorted.get(next);
    int count = 0;
    for (; next < sorted.size() && sorted.get(next).equals(text); next++) {
      count++;
    }
    double saturation = 1.2 * (0.25 + 0.75 * sorted.size() / AVERAGE_LENGTH);
    clearAttributes();
    term.append(text);
    weight.setTermFrequency(
        (int) Math.max(1, Math.round(UNIT * count * 2.2 / (count + saturation))));
    return true;
  }
}
