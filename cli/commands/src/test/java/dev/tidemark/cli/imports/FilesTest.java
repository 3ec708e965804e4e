package dev.tidemark.cli.imports;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Row;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Reads files that are written with single quotes for double ones, and backticks for single. */
abstract class FilesTest {
  final List<String> doubts = new ArrayList<>();

  @TempDir Path dir;

  /** The rows that a new collection gets. */
  List<String> read(String file, String... flags) throws IOException {
    try (RowSource source = open(file, flags)) {
      return rowsOf(source, specOf(source));
    }
  }

  static List<String> rowsOf(RowSource source, CollectionSpec spec) {
    var rows = new ArrayList<String>();
    source.check(spec);
    source.forEach(spec, (row, _) -> rows.add(shown(row)), () -> {});
    return rows;
  }

  static String shown(Row row) {
    return (row.id() + " " + row.json()).replace('\'', '`').replace('"', '\'');
  }

  static CollectionSpec specOf(RowSource source) {
    return define(source.inferFields(List.of()));
  }

  static CollectionSpec define(List<Field> fields) {
    return CreateRequest.of(1, 1, fields).toSpec("shop");
  }

  RowSource open(String file, String... flags) throws IOException {
    Path path = Files.writeString(dir.resolve("rows"), file.replace('\'', '"').replace('`', '\''));
    ReadOptions options = CommandLine.populateCommand(new ReadOptions(), flags);
    return new RowSource(path, options, (_, _, _) -> {}, doubts::add);
  }
}
