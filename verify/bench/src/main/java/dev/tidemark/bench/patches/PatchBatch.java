package dev.tidemark.bench.patches;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bench.typing.Shop;
import java.util.List;

/** One write of patches. */
record PatchBatch(List<Patch> patches) {
  /** Sets a row's price, or if that is 0 its stock. */
  record Patch(int row, double price, boolean stock) {}

  byte[] body() {
    var body = new StringBuilder();
    for (Patch patch : patches) {
      body.append("{\"id\":\"").append(Shop.id(patch.row)).append("\",\"_patch\":true,");
      body.append(patch.price > 0 ? "\"price\":" + patch.price : "\"stock\":" + patch.stock);
      body.append("}\n");
    }
    return body.toString().getBytes(UTF_8);
  }
}
