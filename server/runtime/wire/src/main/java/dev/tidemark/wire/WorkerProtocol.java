package dev.tidemark.wire;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.WriteToken;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What query nodes ask of workers. */
public final class WorkerProtocol {
  /** Parses, builds, uploads and submits a batch of rows. */
  public static final Method<Seal, Sealed> SEAL =
      Method.of(20, Seal.class, Sealed.class).asWatched();

  /** A large body goes to its worker while it still arrives at the node. */
  public static final Topic<Part> PART = Topic.of(23, Part.class);

  /**
   * Like {@link #SEAL}, with an empty body in place of the one that this connection has sent {@link
   * Lines#ahead}. A worker that has not kept all of that refuses with BEHIND, and does nothing.
   */
  public static final Method<Seal, Sealed> SEAL_PARTS =
      Method.of(24, Seal.class, Sealed.class).asWatched();

  /** Verifies the objects that a user's pipeline built, and submits its change. */
  public static final Method<External, Sealed> SUBMIT =
      Method.of(21, External.class, Sealed.class).asWatched();

  /**
   * Reads the ids in a pipeline's segment, for a node to seek their rows. An older worker refuses
   * it.
   */
  public static final Method<SegmentPage, Ids> REVISED_IDS =
      Method.of(38, SegmentPage.class, Ids.class).asWatched();

  /** Any answer shows that a worker is neither paused nor cut off. */
  public static final Method<Boolean, Boolean> PING = Method.of(28, Boolean.class, Boolean.class);

  /**
   * A batch of rows.
   *
   * @param key makes a repeat, to any worker, the same change. A node that retries a request that
   *     came without one must make one up first.
   */
  public record Seal(String collection, String key, WriteToken token, Lines lines) {
    public Seal withBody(byte[] body) {
      return new Seal(collection, key, token, lines.withBody(body));
    }
  }

  /** The bytes from {@code offset} on, of a body that has {@code length} in all. */
  @SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
  public record Part(String collection, long body, int length, int offset, byte[] bytes) {}

  /**
   * A change whose objects are already in the store.
   *
   * @param key as in {@link Seal}
   * @param findsRows as in {@link Call.Write}
   */
  public record External(
      String collection,
      long collectionId,
      String key,
      WriteToken token,
      Change change,
      @Nullable SourcePosition source,
      boolean findsRows) {
    public External findingRows() {
      return new External(collection, collectionId, key, token, change, source, true);
    }
  }

  /** Up to {@link #ROWS} rows of a segment, from row {@code from} on. */
  public record SegmentPage(String collection, Content segment, int from) {
    public static final int ROWS = 8_000;
  }

  /** The ids of those rows that have a revision. */
  public record Ids(List<String> ids) {}

  /**
   * A saved write.
   *
   * @param held given to the oldest write of a seal, whose node passes it on for the trace
   */
  public record Sealed(Call.Saved saved, TraceNotes.@Nullable Held held) {}

  private WorkerProtocol() {}
}
