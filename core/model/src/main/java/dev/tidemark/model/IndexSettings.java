package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How a field's index is built. A change of settings rolls through the live segments. */
@JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION)
public sealed interface IndexSettings {
  /** Whether a compaction builds a better index than a seal, whose writer is waiting. */
  default boolean refinedByCompaction() {
    return false;
  }

  /**
   * The terms of one revision of an analyzer never change.
   *
   * @param revision null for the first, which is how releases up to 0.3.0 stored all of them
   */
  record Text(
      String analyzer, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer revision)
      implements IndexSettings {
    private static final Pattern BEFORE_REVISION = Pattern.compile("@(?=\\d{1,9}$)");

    public Text(String analyzer) {
      this(analyzer, null);
    }

    /** Reads a {@link #fullName}. */
    public static Text named(String fullName) {
      String[] parts = BEFORE_REVISION.split(fullName, 2);
      return new Text(parts[0], parts.length == 1 ? null : Integer.valueOf(parts[1]));
    }

    /** The analyzer and its revision as an index object names them, such as {@code folded@2}. */
    public String fullName() {
      return revision == null ? analyzer : analyzer + "@" + revision;
    }
  }

  /** An HNSW graph with {@code m} links a row, compared by cosine similarity. */
  record Vector(int m, int efConstruction) implements IndexSettings {
    @Override
    public boolean refinedByCompaction() {
      return true;
    }
  }

  /** Any JSON value, which only an opaque collection's engine reads. */
  record Opaque(Object opaque) implements IndexSettings {}
}
