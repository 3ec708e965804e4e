package dev.tidemark.node.http;

import dev.tidemark.api.Json;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.relay.BodyRelay;
import dev.tidemark.wire.Lines;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A request's body as it arrives, within its limit and the room taken for it. */
final class Body {
  /** Charged beside the bytes, so that the number of requests is bounded too. */
  private static final int OVERHEAD = 4 << 10;

  /** For all the parsed bodies of one kind of call. */
  static final long PARSED_ROOM = 64 << 20;

  /** About what a short string or half of a list takes once it is parsed. */
  private static final int TOKEN_BYTES = 48;

  private static final byte[] EMPTY = new byte[0];

  private final ByteBudget.Share share;
  private final int limit;
  private byte[] bytes = EMPTY;
  private int length;
  private final List<Runnable> releases = new ArrayList<>(0);
  private @Nullable BodyRelay relay;

  /**
   * Takes room for all that is declared at once, so half-read bodies cannot block each other. A
   * call whose limit is 0 needs no room, so probes are answered however full it is.
   */
  Body(ByteBudget room, int limit, long declaredLength) {
    this.share = room.share();
    this.limit = limit;
    if (limit > 0 || declaredLength > 0) {
      grow(declaredLength, declaredLength);
    }
  }

  void append(ByteBuf chunk) {
    int needed = length + chunk.readableBytes();
    if (needed > bytes.length) {
      grow(needed, Math.max(needed, Math.min(2L * bytes.length, limit)));
    }
    chunk.readBytes(bytes, length, needed - length);
    length = needed;
    if (relay != null) {
      relay.arrived(bytes, length);
    }
  }

  /** Has a body of declared length passed on as it arrives. */
  void relayTo(@Nullable BodyRelay worker) {
    relay = worker;
  }

  Lines.@Nullable Ahead ahead() {
    return relay == null ? null : relay.ahead();
  }

  private void grow(long needed, long capacity) {
    if (needed > limit) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE, "this call's body takes at most " + limit + " bytes");
    }
    share.growTo(OVERHEAD + capacity);
    bytes = Arrays.copyOf(bytes, (int) capacity);
  }

  /** The rest has yet to arrive: see {@link ByteBudget.Share#awaitClient}. */
  void awaitClient(Runnable eviction) {
    share.awaitClient(length, eviction);
  }

  /** It has all arrived. */
  void ended() {
    share.keep();
  }

  /**
   * Takes the room for large JSON once it is parsed, among its collection's and until {@link
   * #release}, if there is any. None takes over half, so one body never shuts all others out.
   */
  boolean takeParsed(Shares room, String collection) {
    return length <= OVERHEAD || take(room, collection, Math.min(parsedBytes(), PARSED_ROOM / 2));
  }

  /** By its length alone, nested lists took five times their charge ({@code LargeBodiesTest}). */
  private long parsedBytes() {
    long tokens = 0;
    for (int at = 0; at < length; at++) {
      switch (bytes[at]) {
        case '[', ']', '{', '}', ',', ':' -> tokens++;
        default -> {}
      }
    }
    return (long) Character.BYTES * length + TOKEN_BYTES * tokens;
  }

  /** Whether a search asks for a change, if it is small enough to skim for next to nothing. */
  boolean hasMinChange() {
    if (length > OVERHEAD) {
      return false;
    }
    try (JsonParser json = Json.MAPPER.createParser(bytes, 0, length)) {
      json.nextToken();
      for (String key; (key = json.nextName()) != null; json.skipChildren()) {
        if (json.nextToken() == JsonToken.VALUE_NUMBER_INT && key.equals("min_change")) {
          return json.getLongValue() > 0;
        }
      }
      return false;
    } catch (JacksonException _) {
      return false; // It is refused when its turn comes.
    }
  }

  /** Counts a write against its collection's share, until {@link #release}, if there is any. */
  boolean takeRelayed(Shares room, String collection) {
    return take(room, collection, (long) OVERHEAD + length);
  }

  private boolean take(Shares room, String collection, long amount) {
    boolean taken = room.tryTakeOrFirst(collection, amount);
    if (taken) {
      releases.add(() -> room.release(collection, amount));
    }
    return taken;
  }

  /** Hands the bytes over. Their room stays taken until {@link #release}. */
  byte[] finish() {
    byte[] whole = length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    bytes = EMPTY;
    return whole;
  }

  void release() {
    share.release();
    releases.forEach(Runnable::run);
    releases.clear();
    bytes = EMPTY;
  }
}
