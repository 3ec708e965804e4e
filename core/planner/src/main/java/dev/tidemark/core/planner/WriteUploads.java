package dev.tidemark.core.planner;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.WriteToken;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The requests whose writes are on their way to the store. A client that hangs up on each slow
 * attempt has each fenced, and with a slow store none would ever be saved. But while its latest
 * attempt may be saved, so may the same rows that an earlier one has finished ({@code
 * WriteUploadsTest}).
 *
 * <p>A request that is noted here must not end with a 429 that the planner has not seen. Its caller
 * would go on, and the earlier attempt be saved in its name. So a write that rides in the log is
 * not noted, and the seal of any other waits its turn.
 *
 * <p>To forget a request only costs that help, so no image has them.
 */
final class WriteUploads {
  private static final int MAX_KEPT = 16_384;

  /**
   * What the requests that would save the same rows have in common.
   *
   * @param call for a delete by filter, whose matches depend on when its call began
   */
  private record Attempts(
      String collection,
      String key,
      long digest,
      @Nullable SourcePosition source,
      @Nullable WriteToken call) {}

  private final SequencedMap<Attempts, WriteToken> latest = new LinkedHashMap<>();

  void begun(String collection, Call.Write write) {
    WriteToken token = write.token();
    if (token != null) {
      latest.putLast(attempts(collection, write, token), token);
      if (latest.size() > MAX_KEPT) {
        latest.pollFirstEntry();
      }
    }
  }

  /** Each of its writes has the token of its call's latest request, if that is still under way. */
  Call.Submit asLatest(Call.Submit call) {
    return call.with(
        call.writes().stream().map(write -> asLatest(call.collection(), write)).toList(),
        call.change());
  }

  private Call.Write asLatest(String collection, Call.Write write) {
    WriteToken token = write.token();
    return token == null
        ? write
        : new Call.Write(
            write.key(),
            write.digest(),
            latest.getOrDefault(attempts(collection, write, token), token),
            write.source(),
            write.matched(),
            write.findsRows(),
            write.lines(),
            write.unrevised());
  }

  void ended(String collection, Call.Write write) {
    WriteToken token = write.token();
    if (token != null && !latest.isEmpty()) {
      latest.remove(attempts(collection, write, token), token);
    }
  }

  private static Attempts attempts(String collection, Call.Write write, WriteToken token) {
    WriteToken call = token.lent() ? token : token.forRequest(0);
    return new Attempts(
        collection, write.key(), write.digest(), write.source(), write.byFilter() ? call : null);
  }
}
