package dev.tidemark.worker;

import dev.tidemark.api.RowParser;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.WorkerProtocol;
import java.io.IOException;
import java.util.Objects;
import java.util.UUID;

/** Saves a batch of rows: parse, build, upload, submit. */
final class Sealer {
  private final CatalogClient catalog;
  private final ChangeBuilder builder;

  Sealer(CatalogClient catalog, ChangeBuilder builder) {
    this.catalog = catalog;
    this.builder = builder;
  }

  Call.Saved seal(WorkerProtocol.Seal request) throws IOException {
    // With a key, the second try below cannot save the batch twice.
    String key = Objects.requireNonNullElseGet(request.key(), () -> UUID.randomUUID().toString());
    BuildRules rules = catalog.rules(request.collection());
    try {
      return seal(rules, key, request.body());
    } catch (TidemarkException refusal) {
      if (refusal.code().retryable()) {
        throw refusal;
      }
      // The rules may be those of a dropped collection, or of a closed upload epoch.
      BuildRules fresh = catalog.freshRules(request.collection());
      if (fresh.spec().equals(rules.spec()) && fresh.uploadEpoch() == rules.uploadEpoch()) {
        throw refusal;
      }
      return seal(fresh, key, request.body());
    }
  }

  private Call.Saved seal(BuildRules rules, String key, byte[] body) throws IOException {
    CollectionSpec spec = rules.spec();
    Change change = builder.seal(rules, new RowParser(spec).parseLines(body));
    var submit = new Call.Submit(spec.name(), spec.id(), key, Digests.of(body), change, false);
    return catalog.submit(submit, () -> builder.discard(change));
  }
}
