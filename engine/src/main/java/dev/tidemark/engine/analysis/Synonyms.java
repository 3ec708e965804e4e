package dev.tidemark.engine.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Groups of phrases that mean the same, looked up by their folded words in any English form. */
public final class Synonyms {
  private final Map<List<String>, Set<String>> others = new HashMap<>();
  private final Dictionary words;
  private int longest;

  public Synonyms(List<List<String>> groups) {
    var all = new TreeSet<byte[]>(Arrays::compareUnsigned);
    for (List<String> group : groups) {
      for (String phrase : group) {
        List<String> terms =
            Analysis.FOLDED.words(phrase).stream().map(Analysis.Token::term).toList();
        terms.forEach(term -> all.add(term.getBytes(UTF_8)));
        longest = Math.max(longest, terms.size());
        Set<String> found = others.computeIfAbsent(keyOf(terms), _ -> new LinkedHashSet<>());
        group.stream().filter(other -> !other.equals(phrase)).forEach(found::add);
      }
    }
    words = Dictionary.of(List.copyOf(all));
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
    return terms.size() > longest ? Set.of() : others.getOrDefault(keyOf(terms), Set.of());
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
