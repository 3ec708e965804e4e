package dev.tidemark.coordinator.group;

import dev.tidemark.wire.Codec;
import dev.tidemark.wire.Method;
import dev.tidemark.wire.Wire;
import java.util.concurrent.CompletableFuture;

/** Carries an encoded {@link GroupRequest} to a coordinator, and its reply back. */
public interface Network {
  Method<byte[], byte[]> METHOD = new Method<>(10, Codec.BYTES, Codec.BYTES);
  long COMMAND_TIMEOUT_MS = 5_000;

  CompletableFuture<byte[]> ask(String address, byte[] request, long timeoutMs);

  static Network over(Wire wire) {
    return (address, request, timeoutMs) -> wire.call(address, METHOD, request, timeoutMs);
  }

  /**
   * For an operator's command. Its first call also pays for its JVM's start, so on a busy machine a
   * member's time limit made it say that no coordinator answers.
   */
  static Network forCommand(Wire wire) {
    return (address, request, timeoutMs) ->
        wire.call(address, METHOD, request, Math.max(timeoutMs, COMMAND_TIMEOUT_MS));
  }

  /**
   * For what keeps a leader in office. Its heartbeats used to queue behind its replies and
   * commands, so a busy leader was deposed, and so was the next. See {@code
   * ReplicatedLogTest#aLeaderWhoseOtherTrafficIsStuckGoesOnCommitting}.
   */
  static Network apart(Wire wire) {
    return (address, request, timeoutMs) -> wire.callApart(address, METHOD, request, timeoutMs);
  }
}
