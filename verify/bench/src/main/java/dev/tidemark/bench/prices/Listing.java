package dev.tidemark.bench.prices;

import dev.tidemark.api.Hit;
import dev.tidemark.api.RawJson;
import dev.tidemark.bench.check.Violation;
import dev.tidemark.bench.check.Violation.Breach;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Product;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * All that can differ between two states of one row. Its other fields follow from {@code rev}.
 *
 * @param rev of the write that last sent the row whole, or 0 as it was loaded
 */
record Listing(int row, int rev, int cents, int stock) {
  /** The packed form of a row that does not exist. */
  static final long ABSENT = -1;

  static Listing of(Product product) {
    return new Listing(product.row(), product.rev(), product.cents(), product.stock());
  }

  /** A generator keeps millions of rows, at eight bytes each. */
  static long pack(@Nullable Listing listing) {
    return listing == null
        ? ABSENT
        : (long) listing.rev << 32 | (long) listing.cents << 16 | listing.stock;
  }

  static @Nullable Listing unpack(int row, long packed) {
    return packed == ABSENT
        ? null
        : new Listing(row, (int) (packed >> 32), (char) (packed >> 16), (char) packed);
  }

  /**
   * What a hit says of its row.
   *
   * @throws Violation unless all its fields are those of some state of that row
   */
  static Listing read(Hit hit, Dataset dataset) {
    JsonNode fields = hit.row().tree();
    var listing =
        new Listing(
            Product.rowOf(hit.id()),
            fields.path(Dataset.REV).asInt(0),
            (int) Math.round(100 * fields.path(Dataset.PRICE).asDouble(0)),
            fields.path(Dataset.STOCK).asInt(0));
    if (listing.row < 0 || listing.row >= dataset.rows()) {
      throw new Violation(Breach.HIT, "no write had the id " + hit.id());
    }
    RawJson written = dataset.json(listing.product(dataset), listing.cents, listing.stock);
    // A patch may move its field within the row.
    if (!written.equals(hit.row()) && !written.tree().equals(fields)) {
      throw new Violation(Breach.HIT, "%s is %s, not %s".formatted(hit.id(), hit.row(), written));
    }
    return listing;
  }

  Product product(Dataset dataset) {
    return dataset.product(row, rev);
  }
}
