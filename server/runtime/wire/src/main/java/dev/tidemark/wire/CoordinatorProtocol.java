package dev.tidemark.wire;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ToPeer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the core protocol travels. A call's reply is an encoded value of its {@link Call#replyType}.
 */
final class CoordinatorProtocol {
  static final Topic<ToPeer> TO_PEER = Topic.of(1, ToPeer.class);
  static final Topic<FromPeer> FROM_PEER = Topic.of(2, FromPeer.class);
  static final Method<Call<?>, byte[]> CALL =
      new Method<Call<?>, byte[]>(3, Codec.of(Call.class), Codec.BYTES).asWatched();

  static final Topic<Members> MEMBERS = Topic.of(4, Members.class);

  /** Every member sends what its catalog has, ahead of any answer that follows from it. */
  static final Topic<Cells> CELLS = Topic.of(5, Cells.class);

  static final Topic<Admission> ADMISSION = Topic.of(6, Admission.class);

  /** Says that the sender has the store, and so can keep the {@link GroupNotes}. */
  static final Topic<Boolean> KEEPS_NOTES = Topic.of(18, Boolean.class);

  /** The coordinator group. */
  record Members(List<String> addresses) {}

  /** Why the peer must not serve, or null if it may. */
  record Admission(@Nullable String refusal) {}

  private CoordinatorProtocol() {}
}
