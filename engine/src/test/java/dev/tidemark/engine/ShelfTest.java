package dev.tidemark.engine;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an empty collection of four shards. */
abstract class ShelfTest {
  @TempDir Path folder;
  Shelf shelf;

  @BeforeEach
  void createShelf() {
    shelf = new Shelf(Engine.configured(), Samples.rules(4), folder);
  }

  @AfterEach
  void closeShelf() throws IOException {
    shelf.close();
  }

  /** Rows from lines of JSON, written with single quotes. */
  List<Row> rows(String... lines) {
    byte[] body = String.join("\n", lines).replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    return new RowParser(shelf.spec()).parseLines(body);
  }

  List<Row> samples(int count) {
    return new Samples(new SplittableRandom(count), shelf.spec(), Integer.MAX_VALUE).batch(count);
  }

  List<String> find(String text) {
    SearchRequest request = SearchRequest.builder().text(text).build();
    return shelf.search(shelf.slice(), request).hits().stream().map(Hit::id).sorted().toList();
  }
}
