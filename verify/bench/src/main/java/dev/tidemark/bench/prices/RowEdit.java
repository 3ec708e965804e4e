package dev.tidemark.bench.prices;

import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Product;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of a write. */
sealed interface RowEdit {
  int row();

  record Replace(int row, int rev) implements RowEdit {}

  record SetPrice(int row, int cents) implements RowEdit {}

  record SetStock(int row, int stock) implements RowEdit {}

  record Delete(int row) implements RowEdit {}

  /** The row after this line, where null stands for no row. A patch of no row is ignored. */
  default @Nullable Listing applyTo(@Nullable Listing old, Dataset dataset) {
    return switch (this) {
      case Replace(int row, int rev) -> Listing.of(dataset.product(row, rev));
      case SetPrice(int row, int cents) ->
          old == null ? null : new Listing(row, old.rev(), cents, old.stock());
      case SetStock(int row, int stock) ->
          old == null ? null : new Listing(row, old.rev(), old.cents(), stock);
      case Delete _ -> null;
    };
  }

  /** The JSON Lines of a write. */
  static String body(List<RowEdit> edits, Dataset dataset) {
    var out = new StringBuilder(256);
    for (RowEdit edit : edits) {
      switch (edit) {
        case Replace(int row, int rev) -> dataset.appendUpsert(out, dataset.product(row, rev));
        case SetPrice(int row, int cents) -> appendPatch(out, row, Dataset.PRICE, cents / 100.0);
        case SetStock(int row, int stock) -> appendPatch(out, row, Dataset.STOCK, stock);
        case Delete(int row) -> Dataset.appendDelete(out, row);
      }
    }
    return out.toString();
  }

  private static void appendPatch(StringBuilder out, int row, String field, Number value) {
    out.append("{\"id\":\"").append(Product.id(row)).append("\",\"_patch\":true,\"");
    out.append(field).append("\":").append(value).append("}\n");
  }
}
