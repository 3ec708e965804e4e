package dev.tidemark.cli.imports;

import dev.tidemark.model.CollectionSpec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lines that a check made. If all fit in memory, the file need not be read again to save it.
 */
final class CheckedLines {
  private final CollectionSpec spec;
  private @Nullable List<Line> lines = new ArrayList<>();
  private long freeBytes;
  private long jsonBytes;

  CheckedLines(CollectionSpec spec, long heapBytes) {
    this.spec = spec;
    freeBytes = heapBytes;
  }

  void add(Line line) {
    jsonBytes += line.json().length;
    freeBytes -= line.heapBytes();
    if (freeBytes < 0) {
      lines = null;
    } else if (lines != null) {
      lines.add(line);
    }
  }

  long jsonBytes() {
    return jsonBytes;
  }

  /** Null if they did not all fit, or were made for another definition. */
  @Nullable List<Line> allFor(CollectionSpec wanted) {
    return spec.equals(wanted) ? lines : null;
  }
}
