package dev.tidemark.wire;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import org.jspecify.annotations.Nullable;

/** What query nodes ask of workers. */
public final class WorkerProtocol {
  /** Parses, builds, uploads and submits a batch of rows. */
  public static final Method<Seal, Call.Saved> SEAL = Method.cbor(20, Seal.class, Call.Saved.class);

  /** Verifies the objects that a user's pipeline built, and submits its change. */
  public static final Method<External, Call.Saved> SUBMIT =
      Method.cbor(21, External.class, Call.Saved.class);

  /**
   * A batch of rows.
   *
   * @param key makes a repeat, to any worker, the same change. A node that retries a request that
   *     came without one must make one up first.
   * @param body JSON Lines
   * @param epoch the {@link KnownEpoch#stamp} of the node that took it from the client. It is
   *     refused once that epoch has closed. Null stands for the epoch in which the worker reads it.
   */
  @SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
  public record Seal(String collection, @Nullable String key, byte[] body, @Nullable Long epoch) {}

  /** A change whose objects are already in the store. */
  public record External(String collection, @Nullable String key, Change change) {}

  private WorkerProtocol() {}
}
