package dev.tidemark.cli.imports;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A Shopify export, which gives a product a line for each variant and image, and its title only on
 * the first. A product becomes one row, whose fields hold every value of its lines. If the id is a
 * variant's column, each variant becomes a row, with all that its product says.
 */
final class ShopifyRows implements RowReader {
  private static final Pattern HANDLE = Pattern.compile("(url_)?handle");
  private static final Pattern OF_VARIANT =
      Pattern.compile(
          "variant_.*|option\\d_value|sku|barcode|price|compare_at_price|cost_per_item|inventory_.*|weight_.*");
  private static final Pattern OF_MARKET = Pattern.compile("(?i)(compare.at )?price */.*");
  private static final Pattern OF_PRODUCT =
      Pattern.compile(
          "(product_)?image_.*|title|body_html|description|vendor|product_category|type|tags|published|status");
  private static final int MAX_LINES = 10_000;

  private final RowReader lines;
  private final ReadOptions options;
  private final Consumer<String> doubts;
  private final @Nullable String title;
  private final List<String> ofVariant;
  private final List<String> ofProduct;
  private final String handle;
  private final String id;
  private final boolean hasId;
  private final Deque<RawRow> ready = new ArrayDeque<>();
  private @Nullable RawRow ahead;
  private boolean doubtedHandle;

  private ShopifyRows(CsvRows lines, String handle, ReadOptions options, Consumer<String> doubts) {
    this.options = options;
    this.doubts = doubts;
    this.lines = lines;
    List<String> columns = lines.columns();
    this.ofVariant =
        columns.stream().filter(is(OF_VARIANT).or(OF_MARKET.asMatchPredicate())).toList();
    this.handle = handle;
    this.title =
        columns.stream().filter(c -> Columns.key(c).equals("title")).findFirst().orElse(null);
    this.ofProduct = columns.stream().filter(is(OF_PRODUCT)).toList();
    String named = NameFit.best(options.id, columns).stream().findFirst().orElse(null);
    this.hasId = named != null;
    this.id = Objects.requireNonNullElse(named, options.id);
  }

  /** The table as products, if it is such an export, or else as it is. */
  static RowReader ifExport(CsvRows table, ReadOptions options, Consumer<String> doubts) {
    String handle = handleOf(table.columns());
    return handle == null ? table : new ShopifyRows(table, handle, options, doubts);
  }

  /** The column that names each line's product, if these are the columns of an export. */
  static @Nullable String handleOf(List<String> names) {
    return names.stream()
            .map(Columns::key)
            .anyMatch(key -> key.matches("variant_(sku|price)|option1_value"))
        ? names.stream().filter(is(HANDLE)).findFirst().orElse(null)
        : null;
  }

  @Override
  public @Nullable RawRow next() throws IOException {
    if (ready.isEmpty()) {
      List<RawRow> product = readProduct();
      List<RawRow> variants =
          product.stream()
              .filter(line -> ofVariant.stream().anyMatch(c -> line.values().get(c) != null))
              .toList();
      if (ofVariant.contains(id) && !variants.isEmpty()) {
        Set<String> own = ownColumns(variants);
        variants.forEach(variant -> ready.add(join(product, List.of(variant), own)));
      } else if (!product.isEmpty()) {
        requireOneEdit(product);
        if (variants.size() > 1) {
          doubts.accept(
              "A product is one row, so a filter cannot ask for a pair of values in one of its variants. For that, name a variant's column with --id.");
        }
        ready.add(join(product, product, Set.of()));
      }
    }
    return ready.poll();
  }

  private List<RawRow> readProduct() throws IOException {
    var product = new ArrayList<RawRow>();
    RawRow line = ahead != null ? ahead : lines.next();
    Object name = line == null ? null : line.values().get(handle);
    while (line != null
        && (product.isEmpty() || (name != null && name.equals(line.values().get(handle))))) {
      if (product.size() == MAX_LINES) {
        throw new ImportException(line.line(), "a product has at most " + MAX_LINES + " lines");
      }
      product.add(line);
      line = lines.next();
    }
    ahead = line;
    if (line != null && title != null && line.values().get(title) == null && !doubtedHandle) {
      doubtedHandle = true;
      doubts.accept(
          "Line %d has no title, but another handle than the line above, so it starts a product."
              .formatted(line.line()));
    }
    return product;
  }

  /** To delete one variant must not delete the product's whole row. */
  private void requireOneEdit(List<RawRow> product) {
    for (RawRow line : product) {
      for (String key : Columns.KEYS) {
        Object value = line.values().get(key);
        if (value != null
            && options.obeys(key)
            && !value.equals(product.getFirst().values().get(key))) {
          throw new ImportException(
              line.line(),
              "\"%s\" differs from the product's first line, and a product is one row. For a row for each variant, name a variant's column with --id"
                  .formatted(key));
        }
      }
    }
  }

  /**
   * The columns in which each variant has its own value. What a product says is on its first line,
   * so that is any column that a later variant fills, unless it is known to be the product's. In a
   * patch an empty cell leaves its field alone, so there it is all but those ({@code
   * MisreadsTest}).
   */
  private Set<String> ownColumns(List<RawRow> variants) {
    var own = new HashSet<>(ofVariant);
    own.addAll(Columns.KEYS);
    if (options.keepsOtherFields() || variants.stream().anyMatch(this::isPatch)) {
      variants.getFirst().values().keySet().stream()
          .filter(Predicate.not(ofProduct::contains))
          .forEach(own::add);
    }
    for (RawRow later : variants.subList(1, variants.size())) {
      later.values().keySet().stream()
          .filter(column -> later.values().get(column) != null && !ofProduct.contains(column))
          .forEach(own::add);
    }
    return own;
  }

  private boolean isPatch(RawRow line) {
    return isSet(line, Columns.PATCH) || isSet(line, Columns.UPSERT);
  }

  private boolean isSet(RawRow line, String key) {
    return options.obeys(key)
        && line.values().get(key) instanceof Cell cell
        && Objects.equals(cell.truth(), true);
  }

  private RawRow join(List<RawRow> product, List<RawRow> variants, Set<String> own) {
    var row = new RowBuilder();
    if (!hasId) {
      row.add(id, product.getFirst().values().get(handle));
    }
    for (String column : product.getFirst().values().keySet()) {
      (own.contains(column) ? variants : product)
          .stream()
              .map(line -> line.values().get(column))
              .distinct()
              .forEach(value -> row.add(column, value));
    }
    return row.build(variants.getFirst().line(), false);
  }

  private static Predicate<String> is(Pattern key) {
    return column -> key.matcher(Columns.key(column)).matches();
  }
}
