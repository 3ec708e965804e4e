package dev.tidemark.bench.workload;

import dev.tidemark.api.RawJson;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One collection of a workload. Its ids are fixed: all {@code rows} of them are loaded, and later
 * writes replace, delete and bring back the same ones, so that its size stays steady.
 *
 * @param number its place among the workload's collections
 * @param dimensions of its vectors, or 0 if it has none
 * @param countsStock whether rows have a number in {@code stock}, in place of {@code in_stock}
 */
public record Dataset(
    String name,
    int number,
    long seed,
    int shards,
    int copies,
    int rows,
    int dimensions,
    int paddingBytes,
    int descriptionWords,
    boolean countsStock) {
  public static final String TITLE = "title";
  public static final String BRAND = "brand";
  public static final String CATEGORY = "category";
  public static final String PRICE = "price";
  public static final String RATING = "rating";
  public static final String IN_STOCK = "in_stock";
  public static final String STOCK = "stock";
  public static final String REV = "rev";
  public static final String EMBEDDING = "embedding";
  private static final String PADDING = "padding";
  public static final String DESCRIPTION = "description";

  /** Vectors are a linear image of this many random bytes, as embeddings have few real degrees. */
  private static final int LATENT_DIMENSIONS = 16;

  public Dataset(
      String name,
      int number,
      long seed,
      int shards,
      int copies,
      int rows,
      int dimensions,
      int paddingBytes,
      int descriptionWords) {
    this(
        name,
        number,
        seed,
        shards,
        copies,
        rows,
        dimensions,
        paddingBytes,
        descriptionWords,
        false);
  }

  /** Every collection of a workload, in order. */
  public static List<Dataset> allOf(Workload workload, long seed) {
    return allOf(workload, seed, Objects.requireNonNullElse(workload.data().rowsTimes(), 1.0));
  }

  /** The same with another {@link Workload.Data#rowsTimes}. */
  static List<Dataset> allOf(Workload workload, long seed, double rowsTimes) {
    return IntStream.range(0, workload.data().collections())
        .mapToObj(number -> of(workload, seed, number, rowsTimes))
        .toList();
  }

  private static Dataset of(Workload workload, long runSeed, int number, double rowsTimes) {
    Workload.Data data = workload.data();
    long seed = Hash.of(runSeed, number);
    var random = new SplittableRandom(seed);
    int shards = random.nextInt(data.minShards(), data.maxShards() + 1);
    int rowsPerShard = random.nextInt(data.minRowsPerShard(), data.maxRowsPerShard() + 1);
    int times =
        data.largeEvery() > 0 && number % data.largeEvery() == data.largeEvery() / 2 ? 10 : 1;
    boolean vectors = data.vectorsEvery() > 0 && (number + 1) % data.vectorsEvery() == 0;
    long rows = Math.max(1, Math.round(rowsTimes * shards * times * rowsPerShard));
    if (rows > Product.IDS) {
      throw new IllegalArgumentException(
          "a collection would have %d rows, and there are only %d ids: use more collections"
              .formatted(rows, Product.IDS));
    }
    return new Dataset(
        "bench-" + workload.name() + "-" + number,
        number,
        random.nextLong(),
        shards,
        data.copies(),
        (int) rows,
        vectors ? data.dimensions() : 0,
        data.paddingBytes(),
        data.descriptionWords(),
        workload.prices() != null);
  }

  public List<Field> fields() {
    var fields = new ArrayList<Field>();
    fields.add(Field.of(TITLE, FieldType.TEXT));
    fields.add(Field.of(BRAND, FieldType.KEYWORD));
    fields.add(Field.of(CATEGORY, FieldType.KEYWORD));
    fields.add(Field.of(PRICE, FieldType.DOUBLE));
    fields.add(Field.of(RATING, FieldType.DOUBLE));
    fields.add(
        countsStock ? Field.of(STOCK, FieldType.LONG) : Field.of(IN_STOCK, FieldType.BOOLEAN));
    fields.add(Field.of(REV, FieldType.LONG));
    if (dimensions > 0) {
      fields.add(new Field(EMBEDDING, FieldType.VECTOR, dimensions));
    }
    if (paddingBytes > 0) {
      fields.add(Field.of(PADDING, FieldType.KEYWORD));
    }
    if (descriptionWords > 0) {
      fields.add(Field.of(DESCRIPTION, FieldType.TEXT));
    }
    return fields;
  }

  public Product product(int row, int rev) {
    return new Product(row, rev, Hash.of(seed, (long) rev << 32 | row));
  }

  public int shardOf(int row) {
    return ShardHash.shard(Product.idBytes(row), shards);
  }

  /** The rows of each shard, in order. This takes a pass over all ids, and isn't kept. */
  public int[][] rowsByShard() {
    var builders = Stream.generate(IntStream::builder).limit(shards).toList();
    for (int row = 0; row < rows; row++) {
      builders.get(shardOf(row)).add(row);
    }
    return builders.stream().map(builder -> builder.build().toArray()).toArray(int[][]::new);
  }

  /** Fills {@code into} with a product's vector, whose values are small whole numbers. */
  public static void embed(Product product, float[] into) {
    long low = Hash.of(product.key(), -2);
    long high = Hash.of(product.key(), -3);
    for (int i = 0; i < into.length; i++) {
      int round = i / LATENT_DIMENSIONS;
      int other = round == 0 ? 0 : latent(low, high, i + round);
      into[i] = latent(low, high, i) + (i % 2 == 0 ? other : -other);
    }
  }

  private static int latent(long low, long high, int index) {
    return (byte) (((index & 8) == 0 ? low : high) >>> (8 * (index & 7)));
  }

  /** The JSON Lines that write one revision of some rows. */
  public byte[] upserts(IntStream someRows, int rev) {
    var lines = new StringBuilder();
    someRows.forEach(row -> appendUpsert(lines, product(row, rev)));
    return lines.toString().getBytes(StandardCharsets.UTF_8);
  }

  /** Appends the JSON line that writes {@code product}. */
  public void appendUpsert(StringBuilder out, Product product) {
    out.append("{\"id\":\"").append(Product.id(product.row())).append("\",");
    appendFields(out, product, product.cents(), product.stock());
    out.append("}\n");
  }

  public static void appendDelete(StringBuilder out, int row) {
    out.append("{\"id\":\"").append(Product.id(row)).append("\",\"_delete\":true}\n");
  }

  /** The row as a hit returns it. */
  public RawJson json(Product product) {
    return json(product, product.cents(), product.stock());
  }

  /** The same after patches have left it with this price and stock. */
  public RawJson json(Product product, int cents, int stock) {
    var out = new StringBuilder(256 + paddingBytes + 4 * descriptionWords).append('{');
    appendFields(out, product, cents, stock);
    return new RawJson(out.append('}').toString().getBytes(StandardCharsets.UTF_8));
  }

  /** No generated value needs escaping, and a load writes hundreds of millions of these. */
  private void appendFields(StringBuilder out, Product product, int cents, int stock) {
    out.append("\"title\":\"").append(product.title());
    out.append("\",\"brand\":\"").append(Product.brandName(product.brand()));
    out.append("\",\"category\":\"").append(Product.categoryName(product.category()));
    out.append("\",\"price\":").append(cents / 100.0);
    if (product.rating() != Product.NO_RATING) {
      out.append(",\"rating\":").append(product.rating() / 10.0);
    }
    if (countsStock) {
      out.append(",\"stock\":").append(stock);
    } else {
      out.append(",\"in_stock\":").append(stock > 0);
    }
    out.append(",\"rev\":").append(product.rev());
    if (dimensions > 0) {
      var vector = new float[dimensions];
      embed(product, vector);
      out.append(",\"embedding\":");
      for (int i = 0; i < dimensions; i++) {
        out.append(i == 0 ? '[' : ',').append((int) vector[i]).append(".0");
      }
      out.append(']');
    }
    if (paddingBytes > 0) {
      var letters = new char[paddingBytes];
      for (int i = 0; i < paddingBytes; i++) {
        letters[i] = (char) ('a' + Math.floorMod(Hash.of(~product.key(), i), 26));
      }
      out.append(",\"padding\":\"").append(letters).append('"');
    }
    if (descriptionWords > 0) {
      appendDescription(out, product);
    }
  }

  /** A description's words. Most are short, and the mean is a quarter of the longest. */
  public int[] descriptionOf(Product product) {
    double share = (Hash.of(product.key(), -4) >>> 40) / (double) (1 << 24);
    var words =
        new int[descriptionWords == 0 ? 0 : 1 + (int) (descriptionWords * share * share * share)];
    Arrays.setAll(words, i -> Vocabulary.draw(Hash.of(product.key() + 1, i)));
    return words;
  }

  /** Each word gets a further letter, so that no title has it. */
  private void appendDescription(StringBuilder out, Product product) {
    out.append(",\"description\":\"");
    Vocabulary.spell(descriptionOf(product), 'x', out);
    out.append('"');
  }
}
