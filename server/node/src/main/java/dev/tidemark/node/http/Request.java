package dev.tidemark.node.http;

import dev.tidemark.api.Checks;
import dev.tidemark.api.DropRequest;
import dev.tidemark.api.Headers;
import dev.tidemark.api.Json;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.Sha256;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.WriteToken;
import dev.tidemark.wire.Lines;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * An admitted request with its whole body.
 *
 * @param endpoint its name
 * @param target its path and query string
 * @param variables the decoded values of the path's variables, in order
 * @param waitedMs how long a search has waited for its turn
 */
@SuppressWarnings("ArrayRecordComponent")
record Request(
    String endpoint,
    String target,
    List<String> variables,
    HttpHeaders headers,
    Grant grant,
    byte[] body,
    Origin origin,
    long waitedMs) {
  /** Where and when it came in, as in {@link Arrival}, and where its body has been sent on to. */
  record Origin(
      long connectedMs,
      long readMs,
      long readNanos,
      ChannelCaller caller,
      Lines.@Nullable Ahead ahead) {}

  /** How long ago its head was read. */
  long ageMicros() {
    return (System.nanoTime() - origin.readNanos()) / 1_000;
  }

  String collection() {
    return variables.getFirst();
  }

  /** The path's last variable: a field, a version or a node. */
  String item() {
    return variables.getLast();
  }

  <T> T json(Class<T> type) {
    return Json.read(body, type);
  }

  Call.Drop asDrop() {
    return new Call.Drop(collection(), true, json(DropRequest.class).discardChanges());
  }

  private record NoKeys() {}

  /** Refuses any key, as of a filter that its caller takes to narrow a drop. */
  Request withoutKeys() {
    json(NoKeys.class);
    return this;
  }

  @Nullable SourcePosition source() {
    List<String> given = headers.getAll(Headers.SOURCE);
    return given.isEmpty() ? null : SourcePosition.parse(String.join(",", given));
  }

  @Nullable WriteToken writeToken() {
    String token = headers.get(Headers.WRITE_TOKEN);
    return token == null ? null : WriteToken.parse(token);
  }

  /** For a call that changes a definition or a node. Its key counts only along with a token. */
  Arrival arrival() {
    return headers.contains(Headers.WRITE_TOKEN) ? keyedArrival() : arrival(null, 0);
  }

  /** For such a call whose key always counts. */
  Arrival keyedArrival() {
    byte[] target = Json.write(List.of(endpoint, variables));
    return arrival(idempotencyKey(), Sha256.first64Bits(target) ^ Sha256.first64Bits(body));
  }

  Arrival writeArrival() {
    return writeArrival(idempotencyKey());
  }

  Arrival writeArrival(@Nullable String key) {
    return arrival(key, 0);
  }

  /** For a write that came without a key, with one that this node has made. */
  Arrival arrivalWithOwnKey(String key) {
    return arrival(key, 0, true);
  }

  /** The node itself may send a call twice, so each needs a key. */
  private Arrival arrival(@Nullable String key, long digest) {
    return arrival(key != null ? key : UUID.randomUUID().toString(), digest, key == null);
  }

  private Arrival arrival(String key, long digest, boolean keyIsPrivate) {
    WriteToken token = writeToken();
    if (token != null && !headers.contains(Headers.IDEMPOTENCY_KEY)) {
      throw Checks.bad(
          "a call with a " + Headers.WRITE_TOKEN + " needs an " + Headers.IDEMPOTENCY_KEY);
    }
    return new Arrival(
        ThreadLocalRandom.current().nextLong() | 1,
        key,
        digest,
        token,
        origin.connectedMs(),
        origin.readMs(),
        origin.caller(),
        keyIsPrivate,
        grant.coversAll() ? List.of() : grant.collections());
  }

  @Nullable String idempotencyKey() {
    String key = headers.get(Headers.IDEMPOTENCY_KEY);
    return key == null ? null : Checks.idempotencyKey(key);
  }
}
