package dev.tidemark.worker;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Failures;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/** A worker's blocking calls to the catalog, and the build rules that it last gave. */
final class CatalogClient {
  /** Long enough to ride out a failover. */
  private static final long CALL_MS = 10_000;

  private static final long RULES_MS = 10_000;

  private record Known(BuildRules rules, long askedAtMs) {}

  private final CoordinatorLink link;
  private final LongSupplier clock;
  private final Map<String, Known> known = new ConcurrentHashMap<>();

  CatalogClient(CoordinatorLink link, LongSupplier clock) {
    this.link = link;
    this.clock = clock;
  }

  <R> R call(Call<R> call) {
    return Failures.await(link.call(call, CALL_MS));
  }

  /** Rules that are at most ten seconds old. */
  BuildRules rules(String collection) {
    Known last = known.get(collection);
    return last == null || isOld(last) ? freshRules(collection) : last.rules();
  }

  BuildRules freshRules(String collection) {
    known.remove(collection);
    long askedAtMs = clock.getAsLong();
    BuildRules rules = call(new Call.Describe(collection));
    known.put(collection, new Known(rules, askedAtMs));
    return rules;
  }

  /** Rules under which to name the files that were built with {@code used}. */
  BuildRules forUpload(BuildRules used) {
    BuildRules recent = rules(used.spec().name());
    boolean behind =
        recent.spec().id() != used.spec().id() || recent.uploadEpoch() < used.uploadEpoch();
    return sameCollection(used, behind ? freshRules(used.spec().name()) : recent);
  }

  static BuildRules sameCollection(BuildRules used, BuildRules now) {
    if (now.spec().id() != used.spec().id()) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "collection " + used.spec().name() + " was dropped and created again");
    }
    return now;
  }

  /**
   * Submits a change that this worker uploaded.
   *
   * @param unused runs only if the catalog has certainly not taken these objects and never will. An
   *     attempt whose outcome is unknown may be the very one that won, or may still arrive.
   */
  Call.Saved submit(Call.Submit submit, Runnable unused) {
    var inDoubt = new AtomicBoolean();
    boolean taken = false;
    try {
      Call.Saved saved = link.call(submit, CALL_MS, () -> inDoubt.set(true)).join();
      taken = !saved.repeated();
      return saved;
    } catch (CompletionException e) {
      throw Failures.refusal(e);
    } finally {
      if (!taken && !inDoubt.get()) {
        unused.run();
      }
    }
  }

  void forgetOldRules() {
    known.values().removeIf(this::isOld);
  }

  private boolean isOld(Known last) {
    return clock.getAsLong() - last.askedAtMs() > RULES_MS;
  }
}
