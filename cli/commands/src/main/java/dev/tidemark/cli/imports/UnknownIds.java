package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Counts the patches of an import whose ids no row has. The cluster saves such a line and then
 * ignores it, so a file whose ids are spelled otherwise would look like a success.
 */
public final class UnknownIds {
  private final TidemarkClient client;
  private final String collection;
  private final List<String> ids = new ArrayList<>();
  private long saved = -1;
  private long patches;
  private long others;
  private long unknown;
  private @Nullable String example;

  /** Why the ids could not be looked up, once that has happened. */
  private @Nullable String failure;

  public UnknownIds(TidemarkClient client, String collection) {
    this.client = client;
    this.collection = collection;
  }

  void add(Line line) {
    if (line.patch() && !line.upsert()) {
      patches++;
      ids.add(line.id());
      if (ids.size() == Limits.MAX_IDS) {
        lookUp();
      }
    } else {
      others++;
    }
  }

  /** Whether there were patches, and none has a row. */
  public boolean areAll() {
    lookUp();
    return patches > 0 && unknown == patches;
  }

  /** What became of the lines that were sent. */
  public String describe(Saved sent) {
    if (areAll() && others == 0) {
      return String.format(
          Locale.ROOT,
          "No row was patched: %s has none of the %,d ids, such as %s.",
          collection,
          patches,
          example);
    }
    if (unknown > 0) {
      return String.format(
          Locale.ROOT,
          "Sent %,d patches%s, up to change %d. %,d were ignored, since no row has their id, such as %s.",
          patches,
          others == 0 ? "" : String.format(Locale.ROOT, " and saved %,d rows or deletes", others),
          sent.change(),
          unknown,
          example);
    }
    return failure == null
        ? sent.describe()
        : sent.describe()
            + " Any whose id no row has was ignored. Looking for those failed: "
            + failure;
  }

  private void lookUp() {
    try {
      if (failure == null && !ids.isEmpty()) {
        saved = saved < 0 ? client.admin().status(collection).saved() : saved;
        var search =
            SearchRequest.builder().ids(ids).select(List.of()).limit(ids.size()).minChange(saved);
        var found = new HashSet<String>();
        client.search(collection, search.build()).hits().stream().map(Hit::id).forEach(found::add);
        ids.removeIf(found::contains);
        unknown += ids.size();
        example = example == null && !ids.isEmpty() ? Checks.quote(ids.getFirst()) : example;
      }
    } catch (TidemarkException e) {
      failure = e.getMessage();
    }
    ids.clear();
  }
}
