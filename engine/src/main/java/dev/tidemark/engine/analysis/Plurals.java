package dev.tidemark.engine.analysis;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** English singulars and plurals, for where a stemmer cannot join them. */
public final class Plurals {
  /** These end compounds too, as in bookshelves and penknife. */
  private static final String ENDINGS =
      """
      knife knives, shelf shelves, scarf scarves, leaf leaves, loaf loaves, half halves,
      calf calves, wolf wolves, wife wives, hoof hooves, thief thieves, dwarf dwarves,
      sheaf sheaves, wharf wharves, mouse mice, foot feet, tooth teeth, goose geese,
      child children, woman women, person people, cactus cacti, fungus fungi, lens lenses,
      canvas canvases, atlas atlases, thermos thermoses, quiz quizzes""";

  /**
   * These do not: olives are no olife, nor is ramen a plural. The stemmer leaves the s on
   * abbreviations.
   */
  private static final String WORDS =
      """
      life lives, elf elves, man men, snowman snowmen, fireman firemen, gentleman gentlemen,
      fisherman fishermen, ox oxen, louse lice, bus buses, gas gases, iris irises,
      index indices, matrix matrices, antenna antennae, formula formulae, radius radii,
      octopus octopi, gateau gateaux, tv tvs, pc pcs, cd cds, dvd dvds, lp lps, ssd ssds,
      hdd hdds, cpu cpus, gpu gpus""";

  private static final int SHORTEST_ENDING = 4;
  private static final int SHORTEST_FIRST_PART = 3;
  private static final Pattern SIBILANT = Pattern.compile("(s|x|z|ch|sh)$");

  private static final Map<String, String> BY_ENDING = bothWays(ENDINGS);
  private static final Map<String, String> BY_WORD = bothWays(WORDS);

  /** Every irregular singular and plural. */
  public static final Dictionary IRREGULAR =
      Dictionary.of(
          Stream.concat(BY_ENDING.keySet().stream(), BY_WORD.keySet().stream())
              .sorted()
              .map(word -> word.getBytes(StandardCharsets.UTF_8))
              .toList());

  private Plurals() {}

  /** The plural of an irregular singular, or the singular of an irregular plural. */
  public static @Nullable String irregular(String word) {
    String other = BY_WORD.getOrDefault(word, BY_ENDING.get(word));
    for (int cut = SHORTEST_FIRST_PART;
        other == null && cut <= word.length() - SHORTEST_ENDING;
        cut++) {
      String ending = BY_ENDING.get(word.substring(cut));
      other = ending == null ? null : word.substring(0, cut) + ending;
    }
    return other;
  }

  /**
   * What the word would be in the other number, by its ending alone. That works for a misspelt word
   * too: {@code bateries} gives {@code batery}, which is one typo from {@code battery}.
   */
  public static List<String> otherNumber(String word) {
    if (word.endsWith("ies")) {
      return List.of(cut(word, 3) + "y", cut(word, 1));
    } else if (word.endsWith("ves")) {
      return List.of(cut(word, 3) + "f", cut(word, 3) + "fe", cut(word, 1));
    } else if (word.endsWith("es")
        && (word.endsWith("oes") || SIBILANT.matcher(cut(word, 2)).find())) {
      return List.of(cut(word, 2), cut(word, 1));
    } else if (word.endsWith("s") && !word.endsWith("ss")) {
      return List.of(cut(word, 1));
    } else if (word.endsWith("f") || word.endsWith("fe")) {
      return List.of(word.substring(0, word.lastIndexOf('f')) + "ves", word + "s");
    } else if (word.length() > 1
        && word.endsWith("y")
        && "aeou".indexOf(word.charAt(word.length() - 2)) < 0) {
      return List.of(cut(word, 1) + "ies");
    }
    return List.of(word + (SIBILANT.matcher(word).find() ? "es" : "s"));
  }

  private static String cut(String word, int letters) {
    return word.substring(0, word.length() - letters);
  }

  private static Map<String, String> bothWays(String pairs) {
    var others = new HashMap<String, String>();
    Stream.of(pairs.split(",\\s", -1))
        .map(pair -> pair.split(" ", 2))
        .forEach(pair -> others.putAll(Map.of(pair[0], pair[1], pair[1], pair[0])));
    return others;
  }
}
