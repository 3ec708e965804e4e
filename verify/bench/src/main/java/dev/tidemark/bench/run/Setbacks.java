package dev.tidemark.bench.run;

import dev.tidemark.client.Setback;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The attempts that came to nothing on one search's or batch's way. They are all counted. */
final class Setbacks {
  private static final ScopedValue<Setbacks> OF_THIS_CALL = ScopedValue.newInstance();
  private static final int KEPT = 12;

  private record Ended(Setback setback, double atMs) {}

  private final Tally tally;
  private final String call;
  private final long due;
  private final List<Ended> kept = new ArrayList<>(0);

  Setbacks(Tally tally, String call, long due) {
    this.tally = tally;
    this.call = call;
    this.due = due;
  }

  /** The clients' listener. */
  static void hear(Setback setback) {
    if (OF_THIS_CALL.isBound()) {
      OF_THIS_CALL.get().add(setback);
    }
  }

  <T> T during(Supplier<T> calls) {
    return ScopedValue.where(OF_THIS_CALL, this).call(calls::get);
  }

  private synchronized void add(Setback setback) {
    tally.count(call + " attempts: " + outcome(setback));
    if (kept.size() == KEPT) {
      kept.remove(KEPT / 2);
    }
    kept.add(new Ended(setback, 1e3 * Clock.secondsSince(due)));
  }

  private static String outcome(Setback setback) {
    TidemarkException failure = setback.failure();
    return failure == null ? "no reply" : failure.code().code();
  }

  /** The first few and the last few, in words. */
  synchronized List<String> kept() {
    return kept.stream().map(each -> describe(each.setback(), each.atMs())).toList();
  }

  private String describe(Setback setback, double endMs) {
    TidemarkException failure = setback.failure();
    return "%s at %s from %.0f to %.0f ms: %s%s"
        .formatted(
            call,
            setback.node().getAuthority(),
            endMs - setback.took().toMillis(),
            endMs,
            outcome(setback),
            failure == null ? "" : ", " + failure.getMessage());
  }
}
