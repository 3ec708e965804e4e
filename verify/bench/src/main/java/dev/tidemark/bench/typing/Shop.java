package dev.tidemark.bench.typing;

import dev.tidemark.bench.workload.Zipf;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A made-up catalogue, which may have real titles. Each row is a function of the seed and a number,
 * so none need be kept.
 */
public final class Shop {
  public static final String FIELDS =
      """
      {"title": "text", "body": "text", "brand": "keyword", "category": "keyword",
       "colour": "keyword", "tags": "keyword", "family": "keyword", "price": "double",
       "rating": "double", "stock": "boolean", "popularity": "long"}""";

  static final List<String> FACETS = List.of("brand", "category", "colour", "tags");
  public static final int COLOURS = 24;
  static final int BRANDS = 20_000;
  static final int FAMILY_ROWS = 4;

  private static final int LEAST_TITLE_WORDS = 4;
  private static final Pattern REAL_WORD = Pattern.compile("[a-z]{3,}");
  private static final int WORDS = 150_000;
  private static final int CATEGORIES = 400;
  private static final int TOPIC_WORDS = 200;
  private static final List<String> ONSETS =
      List.of("s c p b t d m r f h l w g n st tr ch sh br pl cr v k j z".split(" ", -1));
  private static final List<String> VOWELS = List.of("a", "e", "i", "o", "u", "ea", "oo", "ai");
  private static final List<String> ENDS =
      List.of("", "", "n", "r", "t", "l", "d", "ck", "m", "nt");

  /**
   * One row. Words and keywords are numbers.
   *
   * @param keywords its distinct values of each of {@link #FACETS}
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Item(
      int[] title,
      int[] body,
      int[][] keywords,
      double price,
      double rating,
      boolean stock,
      long popularity) {
    Item with(double otherPrice, boolean otherStock) {
      return new Item(title, body, keywords, otherPrice, rating, otherStock, popularity);
    }

    int brand() {
      return keywords[0][0];
    }

    public int colour() {
      return keywords[2][0];
    }

    public int category() {
      return keywords[1][0];
    }
  }

  /** The most common first, and last those that only real titles have. */
  public final List<String> words;

  private final long salt;
  private final Zipf anyWord = new Zipf(WORDS, 1, 8);
  private final Zipf topicWord = new Zipf(TOPIC_WORDS, 1, 1);
  private final Zipf category = new Zipf(CATEGORIES, 0.9, 2);
  private final Zipf brand = new Zipf(BRANDS, 1, 5);
  private final Zipf colour = new Zipf(COLOURS, 0.8, 0);
  private final Zipf tag = new Zipf(300, 1, 2);

  /** The words with which each category's titles begin. */
  private final int[] topics;

  private final List<int[]> realTitles = new ArrayList<>();

  public Shop(long seed) {
    this(seed, List.of());
  }

  /**
   * Each row takes one of any {@code titles}, of which it keeps the words of the letters a to z.
   */
  Shop(long seed, List<String> titles) {
    var dice = new SplittableRandom(seed);
    salt = dice.nextLong();
    topics = dice.ints(CATEGORIES * TOPIC_WORDS, 50, 30_000).toArray();
    var onset = new Zipf(ONSETS.size(), 0.7, 2);
    var vowel = new Zipf(VOWELS.size(), 0.9, 1);
    var made = new LinkedHashSet<String>();
    while (made.size() < WORDS) {
      var word = new StringBuilder();
      int syllables = (made.size() > 150 ? 2 : 1) + (dice.nextDouble() < 0.45 ? 1 : 0);
      for (int at = 0; at < syllables; at++) {
        word.append(ONSETS.get(onset.draw(dice)))
            .append(VOWELS.get(vowel.draw(dice)))
            .append(ENDS.get(dice.nextInt(ENDS.size())));
      }
      if (word.length() > 2) {
        made.add(word.toString());
      }
    }
    var numbers = new LinkedHashMap<String, Integer>();
    made.forEach(word -> numbers.put(word, numbers.size()));
    for (String title : titles) {
      List<String> kept =
          REAL_WORD
              .matcher(title.toLowerCase(Locale.ROOT))
              .results()
              .map(MatchResult::group)
              .toList();
      if (kept.size() >= LEAST_TITLE_WORDS) {
        kept.forEach(word -> numbers.putIfAbsent(word, numbers.size()));
        realTitles.add(kept.stream().mapToInt(word -> numbers.getOrDefault(word, 0)).toArray());
      }
    }
    if (realTitles.isEmpty() && !titles.isEmpty()) {
      throw new IllegalArgumentException("no title has four words of three letters or more");
    }
    words = List.copyOf(numbers.keySet());
  }

  public Item item(long number) {
    var dice = new SplittableRandom(new SplittableRandom(salt + number).nextLong());
    int aisle = category.draw(dice);
    int[] title = draw(anyWord, dice, dice.nextInt(LEAST_TITLE_WORDS, 9));
    for (int at = 0; at < 3; at++) {
      title[at] = topics[aisle * TOPIC_WORDS + topicWord.draw(dice)];
    }
    int[] tags = IntStream.of(draw(tag, dice, dice.nextInt(1, 5))).distinct().toArray();
    return new Item(
        realTitles.isEmpty() ? title : realTitles.get(dice.nextInt(realTitles.size())),
        draw(anyWord, dice, dice.nextInt(8, 21)),
        new int[][] {{brand.draw(dice)}, {aisle}, {colour.draw(dice)}, tags},
        price(dice),
        dice.nextInt(10, 51) / 10.0,
        inStock(dice),
        (long) (10 * Math.expm1(dice.nextExponential() / 0.9)) % 10_000_000);
  }

  public static double price(RandomGenerator dice) {
    return Math.rint(100 * Math.exp(dice.nextGaussian(3.4, 1.1))) / 100;
  }

  public static boolean inStock(RandomGenerator dice) {
    return dice.nextDouble() < 0.85;
  }

  private static int[] draw(Zipf from, RandomGenerator dice, int count) {
    var drawn = new int[count];
    for (int at = 0; at < count; at++) {
      drawn[at] = from.draw(dice);
    }
    return drawn;
  }

  public static String id(int row) {
    return "p" + row;
  }

  public static int rowOf(String id) {
    return Integer.parseInt(id.substring(1));
  }

  public static String keyword(int value) {
    return "k" + value;
  }

  String text(int[] numbers) {
    return IntStream.of(numbers).mapToObj(words::get).collect(Collectors.joining(" "));
  }

  public String line(int row, Item item) {
    var parts = new ArrayList<String>();
    parts.add("\"id\":\"" + id(row) + "\",\"family\":\"" + keyword(row / FAMILY_ROWS) + "\"");
    parts.add("\"title\":\"" + text(item.title) + "\",\"body\":\"" + text(item.body) + "\"");
    for (int facet = 0; facet < FACETS.size(); facet++) {
      String values =
          IntStream.of(item.keywords[facet])
              .mapToObj(Shop::keyword)
              .collect(Collectors.joining("\",\"", "\"", "\""));
      boolean several = item.keywords[facet].length > 1;
      parts.add("\"" + FACETS.get(facet) + "\":" + (several ? "[" + values + "]" : values));
    }
    parts.add("\"price\":" + item.price + ",\"rating\":" + item.rating);
    parts.add("\"stock\":" + item.stock + ",\"popularity\":" + item.popularity);
    return "{" + String.join(",", parts) + "}\n";
  }
}
