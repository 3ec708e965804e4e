package dev.tidemark.worker;

import dev.tidemark.model.BuildRules;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.WorkerProtocol;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The large bodies that nodes send ahead of their calls, in a bounded share of the heap. One that
 * finds no room, or loses it, is sent again whole.
 */
final class ArrivingBodies {
  /** A body that has had no part for this long gives its room to another: its client is slow. */
  static final long STALLED_MS = 1_000;

  /** No client is given this long, so the call has been given up. */
  private static final long ABANDONED_MS = 70_000;

  /** {@code rules} were asked for when it began to arrive. */
  @SuppressWarnings("ArrayRecordComponent")
  record Whole(byte[] bytes, CompletableFuture<BuildRules> rules) {}

  private record Key(Object sender, long body) {}

  private record Arriving(Whole whole, int length, long heardAtMs) {}

  private final Function<String, CompletableFuture<BuildRules>> prepare;

  /** The one that was last heard of comes last. */
  private final SequencedMap<Key, Arriving> bodies = new LinkedHashMap<>();

  private long freeBytes;

  /** {@code prepare} is told the collection of each body that begins to arrive. */
  ArrivingBodies(long heapBytes, Function<String, CompletableFuture<BuildRules>> prepare) {
    this.freeBytes = heapBytes;
    this.prepare = prepare;
  }

  synchronized void add(Object sender, WorkerProtocol.Part part, long nowMs) {
    var key = new Key(sender, part.body());
    Arriving body = remove(key);
    if (part.offset() == 0) {
      dropWhile(oldest -> freeBytes < part.length() && nowMs - oldest.heardAtMs() > STALLED_MS);
      body =
          freeBytes < part.length()
              ? null
              : new Arriving(
                  new Whole(new byte[part.length()], prepare.apply(part.collection())), 0, nowMs);
    }
    if (body != null && body.length() == part.offset()) {
      System.arraycopy(part.bytes(), 0, body.whole().bytes(), part.offset(), part.bytes().length);
      bodies.put(key, new Arriving(body.whole(), part.offset() + part.bytes().length, nowMs));
      freeBytes -= body.whole().bytes().length;
    }
  }

  synchronized Whole take(Object sender, long number) {
    Arriving body = remove(new Key(sender, number));
    if (body == null || body.length() < body.whole().bytes().length) {
      throw new TidemarkException(ErrorCode.BEHIND, "the worker has not kept the body's parts");
    }
    return body.whole();
  }

  synchronized void forgetAbandoned(long nowMs) {
    dropWhile(oldest -> nowMs - oldest.heardAtMs() > ABANDONED_MS);
  }

  private void dropWhile(Predicate<Arriving> test) {
    while (!bodies.isEmpty() && test.test(bodies.firstEntry().getValue())) {
      remove(bodies.firstEntry().getKey());
    }
  }

  private @Nullable Arriving remove(Key key) {
    Arriving body = bodies.remove(key);
    freeBytes += body == null ? 0 : body.whole().bytes().length;
    return body;
  }
}
