package dev.tidemark.node.relay;

import dev.tidemark.wire.Connection;
import dev.tidemark.wire.Lines;
import dev.tidemark.wire.WorkerProtocol;
import java.util.Arrays;

/**
 * Passes a large write's body on to a worker while it arrives, so that its two hops take the time
 * of one. That is all that it does: nothing is parsed or saved until the whole call follows.
 */
public final class BodyRelay {
  /** A body of up to this much goes in one piece. */
  static final int PART_BYTES = 128 << 10;

  private final Connection worker;
  private final String collection;
  private final Lines.Ahead ahead;
  private int sent;

  BodyRelay(Connection worker, String collection, Lines.Ahead ahead) {
    this.worker = worker;
    this.collection = collection;
    this.ahead = ahead;
  }

  /** The first {@code length} bytes of the whole {@code body} have arrived. */
  public void arrived(byte[] body, int length) {
    while (length - sent >= PART_BYTES || (length == body.length && sent < length)) {
      int end = Math.min(length, sent + PART_BYTES);
      // The worker notices a part that is lost.
      worker.send(
          WorkerProtocol.PART,
          new WorkerProtocol.Part(
              collection, ahead.body(), body.length, sent, Arrays.copyOfRange(body, sent, end)));
      sent = end;
    }
  }

  public Lines.Ahead ahead() {
    return ahead;
  }
}
