package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntArrayList;
import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.analysis.Phrases;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Turns the texts of one index into the numbers of their terms. It analyses each distinct {@link
 * Phrases phrase} once, and stems each distinct term once.
 */
final class TextTerms implements Analysis.Sink {
  /** A longer phrase seldom comes again. */
  private static final int LONGEST_KEPT = 24;

  /** Few of a segment's rows may be read, so room is made for no more of its words than this. */
  private static final int MOST_EXPECTED = 1 << 15;

  /** Takes each term of a text, as often as the text has it. */
  interface Counter {
    void count(int term);
  }

  /** What is known of the {@link Texts#words} of one stored field, by their numbers. */
  private static final class KnownWords {
    final Strings words;

    /** Its {@link Phrases#edgesOf edges} plus one, or 0 until it has come. */
    final byte[] edges;

    /** Its place in {@link #kept} plus one, or 0 until it has come as a phrase by itself. */
    final int[] places;

    KnownWords(Texts texts) {
      words = Objects.requireNonNull(texts.words());
      edges = new byte[words.size()];
      places = new int[words.size()];
    }
  }

  final Distinct terms = new Distinct();

  private final Analysis analysis;
  private final Counter counter;
  private final BytesRefBuilder encoded = new BytesRefBuilder();
  private final Distinct phrases = new Distinct();
  private final IdentityHashMap<Texts, KnownWords> knownWords = new IdentityHashMap<>(0);
  private final IntArrayList rowWords = new IntArrayList(0);
  private final byte[] lower = new byte[Phrases.MOST_PLAIN_BYTES + Long.BYTES];
  private final BytesRefBuilder spelt = new BytesRefBuilder();

  /** By phrase: where it stands in {@link #kept}, which has its words, its term count and terms. */
  private int[] places = new int[8];

  private int[] kept = new int[16];
  private int keptSize;

  /** By term: its stem's number plus one, or 0 if that is not known yet. */
  private int[] stems = {};

  private String analysed = "";
  private int words;

  TextTerms(Analysis analysis, Counter counter) {
    this.analysis = analysis;
    this.counter = counter;
  }

  /** How many terms or phrases it keeps, whichever are more. */
  int size() {
    return Math.max(terms.size(), phrases.size());
  }

  /** The bytes of both. */
  long totalLength() {
    return (long) terms.totalLength() + phrases.totalLength();
  }

  /** Counts the terms of a row's text or array of texts, and returns how many words it has. */
  int count(BytesRefBuilder text) {
    byte[] bytes = text.bytes();
    int length = 0;
    for (int from = 0, to; from < text.length(); from = to + 1) {
      to = from;
      while (to < text.length() && bytes[to] != Texts.END_OF_ITEM) {
        to++;
      }
      length += count(bytes, from, to);
    }
    return length;
  }

  /**
   * The same for a row that is stored as the numbers of its words. A word that is a phrase by
   * itself goes from its number to its terms, and is spelt out only the first time.
   */
  int count(Texts texts, int row) {
    KnownWords known = knownWords.computeIfAbsent(texts, this::expect);
    rowWords.elementsCount = 0;
    texts.forEachWord(row, rowWords::add);
    int length = 0;
    for (int from = 0, to; from < rowWords.size(); from = to) {
      to = from + 1;
      while (to < rowWords.size() && !Phrases.parts(edgesOf(known, to - 1), edgesOf(known, to))) {
        to++;
      }
      boolean isPlainWord = to == from + 1 && edgesOf(known, from) != 0;
      length += isPlainWord ? countKept(placeOf(known, from)) : count(spell(known, from, to));
    }
    return length;
  }

  private KnownWords expect(Texts texts) {
    var known = new KnownWords(texts);
    terms.expect(Math.min(known.words.size(), MOST_EXPECTED));
    return known;
  }

  private int count(byte[] utf8, int from, int to) {
    int length = 0;
    for (int start = from, end; start < to; start = end + 1) {
      end = Phrases.end(utf8, start, to);
      if (analysis.keepsWords() && Phrases.isOfWords(utf8, start, end)) {
        length += countWords(utf8, start, end);
        continue;
      }
      int at = keptSize;
      if (end - start > LONGEST_KEPT) {
        analyse(utf8, start, end);
        keptSize = at;
      } else {
        at = placeOf(utf8, start, end);
      }
      length += countKept(at);
    }
    return length;
  }

  /** Most phrases need no analyzer, which costs five times as much for a word that is new. */
  private int countWords(byte[] utf8, int from, int to) {
    int count = 0;
    for (int at = from; at < to; at++) {
      int length = 0;
      for (; at < to && utf8[at] != ' '; at++) {
        lower[length++] = (byte) (utf8[at] | ' ');
      }
      if (length > 0) {
        int term = terms.numberOf(lower, 0, length);
        counter.count(term);
        if (analysis.stems() && stemOf(term) != term) {
          counter.count(stemOf(term));
        }
        count++;
      }
    }
    return count;
  }

  private int stemOf(int term) {
    stems = term < stems.length ? stems : Arrays.copyOf(stems, 2 * term + 8);
    if (stems[term] == 0) {
      stems[term] = numberOf(analysis.stem(terms.get(term, new BytesRef()).utf8ToString())) + 1;
    }
    return stems[term] - 1;
  }

  private int countKept(int at) {
    for (int i = at + 2, last = i + kept[at + 1]; i < last; i++) {
      counter.count(kept[i]);
    }
    return kept[at];
  }

  /** The text of some of {@link #rowWords}. */
  private BytesRefBuilder spell(KnownWords known, int from, int to) {
    spelt.clear();
    for (int at = from; at < to; at++) {
      known.words.append(rowWords.get(at), spelt);
      spelt.append((byte) ' ');
    }
    spelt.setLength(spelt.length() - 1);
    return spelt;
  }

  private int edgesOf(KnownWords known, int at) {
    int word = rowWords.get(at);
    if (known.edges[word] == 0) {
      BytesRefBuilder text = spell(known, at, at + 1);
      known.edges[word] = (byte) (Phrases.edgesOf(text.bytes(), 0, text.length()) + 1);
    }
    return known.edges[word] - 1;
  }

  private int placeOf(KnownWords known, int at) {
    int word = rowWords.get(at);
    if (known.places[word] == 0) {
      BytesRefBuilder text = spell(known, at, at + 1);
      known.places[word] = keptSize + 1;
      analyse(text.bytes(), 0, text.length());
    }
    return known.places[word] - 1;
  }

  private int placeOf(byte[] utf8, int from, int to) {
    int known = phrases.size();
    int phrase = phrases.numberOf(utf8, from, to - from);
    if (phrase == known) {
      places = phrase < places.length ? places : Arrays.copyOf(places, 2 * phrase);
      places[phrase] = keptSize;
      analyse(utf8, from, to);
    }
    return places[phrase];
  }

  private void analyse(byte[] utf8, int from, int to) {
    int at = keptSize;
    keep(0);
    keep(0);
    words = 0;
    analysed = new String(utf8, from, to - from, StandardCharsets.UTF_8);
    analysis.split(analysed, this);
    kept[at] = words;
    kept[at + 1] = keptSize - at - 2;
  }

  @Override
  public void add(CharSequence text, Analysis.Role role, int start, int end) {
    words += role == Analysis.Role.WORD ? wordsWritten(start, end) : 0;
    int term = numberOf(text);
    keep(term);
    if (analysis.stems() && role != Analysis.Role.STEM && stemOf(term) != term) {
      keep(stemOf(term));
    }
  }

  /**
   * A size such as 4 x 3 is one term, but takes the room of three words. Counted as one, it would
   * lift its row above others in searches that have nothing to do with sizes.
   */
  private int wordsWritten(int start, int end) {
    int written = 1;
    for (int at = start + 1; at < end; at++) {
      written += analysed.charAt(at - 1) == ' ' && analysed.charAt(at) != ' ' ? 1 : 0;
    }
    return written;
  }

  private int numberOf(CharSequence text) {
    encoded.copyChars(text);
    return terms.numberOf(encoded.get());
  }

  private void keep(int number) {
    kept = keptSize < kept.length ? kept : Arrays.copyOf(kept, 2 * keptSize);
    kept[keptSize++] = number;
  }
}
