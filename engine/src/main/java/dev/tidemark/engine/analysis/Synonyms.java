package dev.tidemark.engine.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** Groups of phrases that mean the same, looked up by their folded words in any English form. */
public final class Synonyms {
  /** An array's header, and the reference to it. */
  private static final int WORD_BYTES = 28;

  private final List<List<String>> groups;

  /** For each phrase, the hash of its key above the number of its group, in order. */
  private final long[] entries;

  private final Dictionary words;
  private final long heapBytes;
  private int longest;

  public Synonyms(List<List<String>> groups) {
    this.groups = groups;
    var all = new TreeSet<byte[]>(Arrays::compareUnsigned);
    LongStream.Builder found = LongStream.builder();
    for (int group = 0; group < groups.size(); group++) {
      for (String phrase : groups.get(group)) {
        List<String> terms = termsOf(phrase);
        terms.forEach(term -> all.add(term.getBytes(UTF_8)));
        longest = Math.max(longest, terms.size());
        found.add(firstEntryOf(keyOf(terms)) + group);
      }
    }

    entries = found.build().sorted().distinct().toArray();
    words = Dictionary.of(List.copyOf(all));
    heapBytes =
        (long) Long.BYTES * entries.length
            + all.stream().mapToLong(word -> WORD_BYTES + word.length).sum();
  }

  /** What it takes beside its groups. */
  public long heapBytes() {
    return heapBytes;
  }

  /** How many words the longest phrase has. */
  public int longest() {
    return longest;
  }

  /** The words of all phrases, which a misspelt or unfinished word may be meant for. */
  public Dictionary words() {
    return words;
  }

  /** The phrases that mean the same as these words of {@link Analysis#FOLDED}. */
  public Set<String> of(List<String> terms) {
    if (terms.size() > longest) {
      return Set.of();
    }

    List<String> key = keyOf(terms);
    long first = firstEntryOf(key);
    int at = Arrays.binarySearch(entries, first);
    var others = new LinkedHashSet<String>();
    for (at = at < 0 ? -at - 1 : at;
        at < entries.length && entries[at] >> Integer.SIZE == first >> Integer.SIZE;
        at++) {
      List<String> group = groups.get((int) entries[at]);
      for (String phrase : group) {
        if (keyOf(termsOf(phrase)).equals(key)) {
          group.stream().filter(other -> !other.equals(phrase)).forEach(others::add);
        }
      }
    }
    return others;
  }

  private static long firstEntryOf(List<String> key) {
    return (long) key.hashCode() << Integer.SIZE;
  }

  private static List<String> termsOf(String phrase) {
    return Analysis.FOLDED.words(phrase).stream().map(Analysis.Token::term).toList();
  }

  private static List<String> keyOf(List<String> terms) {
    return terms.stream().map(Synonyms::keyOf).toList();
  }

  /** Of knife and knives, both stand under whichever comes first. */
  private static String keyOf(String term) {
    String other = Plurals.irregular(term);
    return EnglishForms.stemOf(other != null && other.compareTo(term) < 0 ? other : term);
  }
}
