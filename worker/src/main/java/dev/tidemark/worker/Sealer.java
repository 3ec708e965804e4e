package dev.tidemark.worker;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.WorkerProtocol;
import java.io.IOException;
import java.util.Objects;
import java.util.UUID;

/** Saves a batch of rows: parse, build, upload, submit. */
final class Sealer {
  private static final int MAX_TRIES = 3;

  private final CatalogClient catalog;
  private final Courier courier;
  private final ChangeBuilder builder;

  Sealer(CatalogClient catalog, Courier courier, ChangeBuilder builder) {
    this.catalog = catalog;
    this.courier = courier;
    this.builder = builder;
  }

  Call.Saved seal(WorkerProtocol.Seal request) throws IOException {
    // With a key, a further try below cannot save the batch twice.
    String key = Objects.requireNonNullElseGet(request.key(), () -> UUID.randomUUID().toString());
    BuildRules rules = catalog.rules(request.collection());
    for (int tries = 1; ; tries++) {
      try {
        return seal(rules, key, request.body());
      } catch (TidemarkException refusal) {
        if (refusal.code().retryable()) {
          throw refusal;
        }
        // The rules may have had a dropped collection, old index settings or a closed upload epoch.
        BuildRules used = rules;
        rules = catalog.freshRules(request.collection());
        if (rules.spec().equals(used.spec()) && rules.uploadEpoch() == used.uploadEpoch()) {
          throw refusal;
        }
        if (tries == MAX_TRIES) {
          throw new TidemarkException(ErrorCode.UNAVAILABLE, "the collection keeps changing");
        }
      }
    }
  }

  private Call.Saved seal(BuildRules rules, String key, byte[] body) throws IOException {
    CollectionSpec spec = rules.spec();
    courier.prepare(spec.name());
    Change change = builder.seal(rules, body);
    courier.deliver(spec.name(), change);
    var submit = new Call.Submit(spec.name(), spec.id(), key, Digests.of(body), change, false);
    return catalog.submit(submit, () -> builder.discard(change));
  }
}
