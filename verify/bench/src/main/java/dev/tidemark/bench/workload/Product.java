package dev.tidemark.bench.workload;

import java.nio.charset.StandardCharsets;
import java.util.StringJoiner;

/**
 * One revision of one row. Each value is computed from {@code key} when it is asked for, in a few
 * nanoseconds, which lets the checker scan a whole collection without holding any of it.
 *
 * @param rev 0 as loaded, and otherwise the number of the batch that wrote it
 */
public record Product(int row, int rev, long key) {
  public static final int BRANDS = 200;
  public static final int CATEGORIES = 32;
  public static final int MAX_CENTS = 50_000;
  public static final int NO_RATING = 0;

  private static final short[] BRAND_OF_BITS = new Zipf(BRANDS, 1, 4).table(12);
  private static final int ID_DIGITS = 8;

  /** How many ids there are. */
  static final int IDS = (int) Math.pow(10, ID_DIGITS);

  private static final int WORDS_PER_HASH = 3;
  private static final int MOST_WORDS = 9;
  private static final int WORD_BITS = 18;

  /** The id of a row. Ids sort as their rows' numbers do. */
  public static String id(int row) {
    return new String(idBytes(row), StandardCharsets.US_ASCII);
  }

  /** A bulk batch is drawn by hashing every id of a collection, while its time runs out. */
  static byte[] idBytes(int row) {
    var id = new byte[1 + ID_DIGITS];
    id[0] = 'p';
    int rest = row;
    for (int at = ID_DIGITS; at > 0; at--, rest /= 10) {
      id[at] = (byte) ('0' + rest % 10);
    }
    if (rest != 0) {
      throw new IllegalArgumentException("row " + row + " is past the last id");
    }
    return id;
  }

  /** The row that {@code id} names, or -1 if no row has such an id. */
  public static int rowOf(String id) {
    boolean valid =
        id.length() == 1 + ID_DIGITS
            && id.charAt(0) == 'p'
            && id.chars().skip(1).allMatch(c -> c >= '0' && c <= '9');
    return valid ? Integer.parseInt(id, 1, id.length(), 10) : -1;
  }

  public static String brandName(int brand) {
    return "Brand-" + Vocabulary.spell(2 * brand);
  }

  public static String categoryName(int category) {
    return "aisle/" + Vocabulary.spell(2 * category + 1);
  }

  public int cents() {
    return 1 + (int) (key & 0xffffff) % MAX_CENTS;
  }

  public int brand() {
    return BRAND_OF_BITS[(int) (key >>> 24) & 0xfff];
  }

  public int category() {
    return (int) (key >>> 36) & (CATEGORIES - 1);
  }

  public boolean inStock() {
    return (key >>> 41 & 7) != 0;
  }

  /** How many are in stock, up to 512. */
  public int stock() {
    return inStock() ? 1 + (int) (Hash.of(key, -5) & 511) : 0;
  }

  /** Tenths of a star from 10 to 50, or {@link #NO_RATING} for one row in eight. */
  public int rating() {
    return (key >>> 44 & 7) == 0 ? NO_RATING : 10 + (int) (key >>> 47 & 0x3ff) % 41;
  }

  /** How many words the title has, from 3 to 9. */
  public int length() {
    return 3 + (int) (key >>> 57) % 7;
  }

  public int word(int position) {
    long bits = Hash.of(key, position / WORDS_PER_HASH);
    return Vocabulary.draw(bits >>> (position % WORDS_PER_HASH * WORD_BITS));
  }

  /**
   * False only if the title has neither form of a word. It looks at all nine words that a title
   * could have, without a branch, and so spares a scan most of its work.
   */
  public boolean mayHave(int word) {
    int stem = Vocabulary.stem(word);
    int found = 0;
    for (int hash = 0; hash < MOST_WORDS / WORDS_PER_HASH; hash++) {
      long bits = Hash.of(key, hash);
      for (int each = 0; each < WORDS_PER_HASH; each++) {
        found |= Vocabulary.drawsStem(bits >>> (each * WORD_BITS), stem);
      }
    }
    return found < 0;
  }

  public String title() {
    var title = new StringJoiner(" ");
    for (int position = 0; position < length(); position++) {
      title.add(Vocabulary.spell(word(position)));
    }
    return title.toString();
  }
}
