package dev.tidemark.cli.imports;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.Map;

/** Names the files that are no text at all, whose users would else be told to try an encoding. */
final class OtherFormats {
  private static final String EXPORT = ": export its rows as CSV or JSON Lines";
  private static final String UNPACK = ": unpack it first, or use gzip";

  /** By their first bytes, one to a character. No table, JSON or XML starts with any of these. */
  private static final Map<String, String> ADVICE =
      Map.of(
          "PK\3\4", "a workbook or a zip archive: save the sheet as CSV",
          "\320\317\021\340", "a workbook: save the sheet as CSV",
          "PAR1\025", "a Parquet file" + EXPORT,
          "ARROW1\0", "an Arrow file" + EXPORT,
          "Obj\1", "an Avro file" + EXPORT,
          "SQLite format 3\0", "an SQLite database" + EXPORT,
          "(\265/\375", "compressed with Zstandard" + UNPACK,
          "\3757zXZ\0", "compressed with xz" + UNPACK,
          "BZh91AY&SY", "compressed with bzip2" + UNPACK);

  private OtherFormats() {}

  static void refuse(BufferedInputStream stream) throws IOException {
    for (var format : ADVICE.entrySet()) {
      if (startsWith(stream, format.getKey())) {
        throw new ImportException("this is " + format.getValue());
      }
    }
  }

  /** It reads no further than the first difference, since a pipe's next byte may be long away. */
  static boolean startsWith(BufferedInputStream stream, String magic) throws IOException {
    stream.mark(magic.length());
    int same = 0;
    while (same < magic.length() && stream.read() == magic.charAt(same)) {
      same++;
    }
    stream.reset();
    return same == magic.length();
  }
}
