package dev.tidemark.api;

import dev.tidemark.model.CollectionSpec;
import java.util.List;

/**
 * A collection's synonyms, or some to add to them.
 *
 * @param synonyms groups of words or phrases, of which a {@code query} for one finds all
 */
public record SynonymsRequest(List<List<String>> synonyms) {
  public SynonymsRequest {
    synonyms =
        Checks.list("synonyms", Checks.required("synonyms", synonyms), Integer.MAX_VALUE).stream()
            .map(group -> Checks.list("a group of synonyms", group, Limits.MAX_SYNONYM_GROUP))
            .toList();
    for (List<String> group : synonyms) {
      if (group.size() < 2) {
        throw Checks.bad("a group of synonyms needs at least two words or phrases");
      }
      for (String phrase : group) {
        if (phrase.isBlank()) {
          throw Checks.bad("a synonym cannot be blank");
        }
        Checks.text("a synonym", phrase, Limits.MAX_SYNONYM_BYTES);
      }
    }
    CollectionSpec.checkSynonyms(synonyms);
  }
}
