package dev.tidemark.wire;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Sha256;
import dev.tidemark.model.SourcePosition;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The JSON Lines of a write, on their way to a worker.
 *
 * @param request what the client sent, if a node worked the lines out from that. Another attempt
 *     may then have other lines, and is still the same write.
 * @param matched null unless it is a delete by filter
 * @param receiveMicros how long the node that it came to took to have them, for the trace
 * @param ahead where the body has been sent already, if anywhere
 * @param findsRows as in {@link Call.Write}
 */
@SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
public record Lines(
    byte[] body,
    byte @Nullable [] request,
    @Nullable SourcePosition source,
    Call.@Nullable Matched matched,
    long receiveMicros,
    @Nullable Ahead ahead,
    boolean findsRows) {
  /** Names the {@link WorkerProtocol.Part parts} that a worker has been sent of one body. */
  public record Ahead(String worker, long body) {}

  public Lines(
      byte[] body,
      byte @Nullable [] request,
      @Nullable SourcePosition source,
      Call.@Nullable Matched matched,
      long receiveMicros,
      @Nullable Ahead ahead) {
    this(body, request, source, matched, receiveMicros, ahead, false);
  }

  public Lines(byte[] body, byte @Nullable [] request, @Nullable SourcePosition source) {
    this(body, request, source, null, 0, null);
  }

  /** Lines as the client sent them. */
  public static Lines of(byte[] body) {
    return new Lines(body, null, null);
  }

  public Lines withBody(byte[] other) {
    return new Lines(other, request, source, matched, receiveMicros, ahead, findsRows);
  }

  /** For another attempt, which brings its body along. */
  public Lines findingRows() {
    return new Lines(body, request, source, matched, receiveMicros, null, true);
  }

  /** What all attempts with one key must have in common. */
  public long digest() {
    long digest = Sha256.first64Bits(request == null ? body : request);
    return source == null
        ? digest
        : digest ^ Sha256.first64Bits(source.toString().getBytes(StandardCharsets.UTF_8));
  }
}
