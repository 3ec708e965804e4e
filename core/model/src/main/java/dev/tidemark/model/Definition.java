package dev.tidemark.model;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/**
 * All that shapes an answer, beside the segments: the part of a {@link CollectionSpec} that a
 * {@link Version} names. Searches are checked and run by their version's, and rows are patched by
 * it, so another definition takes another version.
 */
public record Definition(
    List<Field> fields, Map<String, IndexSettings> indexes, List<List<String>> synonyms) {
  public Definition {
    synonyms = SynonymGroups.of(synonyms);
  }

  /** A strong digest of the index settings, by which a summary names those that it counted by. */
  public long indexesDigest() {
    return Sha256.first64Bits(indexes.toString().getBytes(StandardCharsets.UTF_8));
  }
}
