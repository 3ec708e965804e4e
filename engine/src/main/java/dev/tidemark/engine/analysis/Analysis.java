package dev.tidemark.engine.analysis;

import dev.tidemark.api.Checks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An analyzer. A stored index names the one that built it, so <b>a name's terms never change</b>:
 * new behaviour takes a new revision, as in {@code folded@2}. {@code FrozenAnalyzersTest} fails if
 * an edit or an upgrade of a library changes any.
 */
public interface Analysis {
  Analysis FOLDED = WordSplitter::split;

  /** What a term is to the text that it came from. A row is indexed under terms of every role. */
  enum Role {
    /** A search needs it, or a {@link #JOINED} term around it. Words make up a text's length. */
    WORD,
    /** Neighbouring words written as one, such as {@code kxt450} for {@code KX-T450}. */
    JOINED,
    /** A part of a word, such as the {@code 18} of {@code 18V}, which no search needs. */
    PART,
    /** One more stem of the term with the same characters. It is not stemmed again. */
    STEM
  }

  /** Some characters of a text. */
  record Span(int start, int end) {}

  /**
   * A term, and the characters of the text that it came from.
   *
   * @param folded the same in the folded text, if its analyzer folds
   */
  record Token(String term, Role role, int start, int end, @Nullable Span folded) {
    /** One character may fold to several words. The 2 inch of ½ inch does not span its 1. */
    public boolean spans(Token other) {
      if (folded != null && other.folded != null) {
        return folded.start <= other.folded.start && other.folded.end <= folded.end;
      }
      return start <= other.start && other.end <= end;
    }

    /** The {@link Role#STEM} that it has among a text's tokens, if any. */
    public @Nullable String stemIn(List<Token> tokens) {
      for (Token other : tokens) {
        if (other.role == Role.STEM && other.start == start && other.end == end) {
          return other.term;
        }
      }
      return null;
    }
  }

  /** Takes the terms of a text, in no particular order. */
  interface Sink {
    /** {@code term} may be overwritten once this returns. */
    void add(CharSequence term, Role role, int start, int end);

    /** For an analyzer that folds. */
    default void add(CharSequence term, Role role, int start, int end, Span folded) {
      add(term, role, start, end);
    }
  }

  static Analysis named(String name) {
    Analysis found = Analyzers.BY_NAME.get(name);
    if (found == null) {
      throw Checks.bad("there is no analyzer " + Checks.quote(name));
    }
    return found;
  }

  void split(String text, Sink sink);

  /** The same, but that it drops no word. */
  default Analysis withStopWords() {
    return this;
  }

  /** The term that all forms of a word share. A row is indexed under it too. */
  default String stem(String term) {
    return term;
  }

  /** Whether all forms of a word have a term in common. */
  default boolean stems() {
    return false;
  }

  /** Whether its terms are words, whose other number is found as in English. */
  default boolean takesEnglishPlurals() {
    return !stems();
  }

  /** Whether a row that has {@code milk12} as a term has {@code milk} too. */
  default boolean splitsCodes() {
    return true;
  }

  /**
   * The terms that a word may come to have once it is finished.
   *
   * @param start what most of them begin with
   * @param others those that may not
   */
  record Finished(String start, List<String> others) {}

  /** {@code typed} is the text that {@code term} came from. */
  default Finished finish(String term, String typed) {
    return new Finished(term, List.of());
  }

  /** Whether the terms of a {@link Phrases#isOfWords phrase of words} are those in lower case. */
  default boolean keepsWords() {
    return false;
  }

  /** Whether it makes one word of a size. */
  default boolean joinsSizes() {
    return false;
  }

  /**
   * Whether a term such as {@code 4x} also stands for the sizes that start with it. The model in
   * {@code redmi 4 x 32gb} is indexed as a size, and its row has no other term for it.
   */
  default boolean startsSizes(String term) {
    return joinsSizes() && Sizes.isStart(term);
  }

  /** The tokens that are words, in order. */
  default List<Token> words(String text) {
    return tokens(text).stream()
        .filter(token -> token.role == Role.WORD)
        .sorted(Comparator.comparingInt(Token::start))
        .toList();
  }

  default List<Token> tokens(String text) {
    var tokens = new ArrayList<Token>();
    split(
        text,
        new Sink() {
          @Override
          public void add(CharSequence term, Role role, int start, int end) {
            tokens.add(new Token(term.toString(), role, start, end, null));
          }

          @Override
          public void add(CharSequence term, Role role, int start, int end, Span folded) {
            tokens.add(new Token(term.toString(), role, start, end, folded));
          }
        });
    return tokens;
  }
}
