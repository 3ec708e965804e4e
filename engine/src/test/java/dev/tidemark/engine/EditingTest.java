package dev.tidemark.engine;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** Gives tests of edits a short way to write, compact and read. */
abstract class EditingTest extends ShelfTest {
  static final ShardSet ALL = ShardSet.all(4);

  static String[] lines(int count, String fields) {
    return IntStream.range(0, count)
        .mapToObj(n -> "{'id':'" + n + "'," + fields + "}")
        .toArray(String[]::new);
  }

  void write(String... lines) {
    shelf.seal(rows(lines));
  }

  void inEpoch(long epoch) {
    shelf.rules = shelf.rules.inEpoch(epoch);
  }

  void compactAll() throws IOException {
    shelf.compact(_ -> true, ALL, true);
  }

  List<String> all(Slice slice) {
    return shelf.search(slice, SearchRequest.builder().build()).hits().stream()
        .map(hit -> hit.id() + " " + hit.row().toString().replace('"', '\''))
        .toList();
  }
}
