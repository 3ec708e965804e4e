package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;

/** A grocer's catalogue and its purchases, as two gzipped CSV files. */
record GroceryFiles(Path products, Path purchases) {
  /** The files that {@code e2e/grocery} was given, or else small ones of the same shape. */
  static GroceryFiles givenOrMadeIn(Path dir) throws IOException {
    String given = System.getProperty("grocery.products");
    if (given != null) {
      return new GroceryFiles(Path.of(given), Path.of(System.getProperty("grocery.purchases")));
    }
    var random = new SplittableRandom(1);
    var products =
        new StringBuilder(
            "product_id,manufacturer_id,department,brand,product_category,product_type,package_size\n");
    for (int id = 0; id < 2_000; id++) {
      products.append(
          "%d,%d,%s,%s,%s,%s,%s\n"
              .formatted(
                  id,
                  random.nextInt(1 + id),
                  pick(random, "GROCERY", "GROCERY", "PASTRY", "DRUG GM"),
                  pick(random, "National", "National", "Private"),
                  pick(random, "BREAD", "\"NUTS, DRIED\"", "CHEESE", ""),
                  pick(random, "CHEESE BREAD", "NATURAL CHEESES", "ICE - CRUSHED", ""),
                  pick(random, "22 LB", "\"9\"\" PIE\"", "12 OZ", "")));
    }
    var purchases = new StringBuilder("product_id,quantity,sales_value,timestamp\n");
    for (int time = 0; time < 3_000; time++) {
      purchases.append(
          "%d,%d,%s,%d\n"
              .formatted(
                  random.nextInt(1 + random.nextInt(2_100)),
                  random.nextInt(4),
                  random.nextInt(900) / 100.0,
                  time));
    }
    return new GroceryFiles(
        write(dir.resolve("products.gz"), products), write(dir.resolve("purchases.gz"), purchases));
  }

  /** Each line's cells by column, without the empty ones. */
  static List<Map<String, String>> read(Path file) throws IOException {
    CSVFormat format = CSVFormat.RFC4180.builder().setHeader().setSkipHeaderRecord(true).get();
    try (Reader text =
        new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8)) {
      List<Map<String, String>> lines = format.parse(text).stream().map(CSVRecord::toMap).toList();
      lines.forEach(line -> line.values().removeIf(String::isEmpty));
      return lines;
    }
  }

  private static String pick(SplittableRandom random, String... values) {
    return values[random.nextInt(values.length)];
  }

  private static Path write(Path file, CharSequence text) throws IOException {
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write(text.toString().getBytes(UTF_8));
    }
    return file;
  }
}
