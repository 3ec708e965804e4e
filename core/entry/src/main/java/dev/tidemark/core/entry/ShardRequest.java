package dev.tidemark.core.entry;

import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One message of a fan-out: all that a search wants of one node. Its outcome may be given on any
 * thread, late, twice or never.
 */
public final class ShardRequest<P> {
  enum State {
    AWAITED,
    /** Its shards are being asked of another copy too. */
    OVERDUE,
    ENDED
  }

  private final Search<P> search;
  final PeerHealth.Peer peer;
  private final List<SliceId> views;
  private final long length;
  private final Lease.@Nullable Id lease;
  final long sentAtMs;
  State state = State.AWAITED;

  ShardRequest(
      Search<P> search,
      PeerHealth.Peer peer,
      List<SliceId> views,
      long length,
      Lease.@Nullable Id lease,
      long sentAtMs) {
    this.length = length;
    this.lease = lease;
    this.search = search;
    this.peer = peer;
    this.views = views;
    this.sentAtMs = sentAtMs;
  }

  public String node() {
    return peer.id;
  }

  /** The views to search, one for each of the node's copies that is needed. */
  public List<SliceId> views() {
    return views;
  }

  /** The length of the tail to search with them. */
  public long length() {
    return length;
  }

  /** For a page of a pinned cursor: the lease under which the node may have parked them. */
  public Lease.@Nullable Id lease() {
    return lease;
  }

  /**
   * The node has answered.
   *
   * @param parts one for each of {@link #views}, in order
   * @param backlog see {@link QueryRouter.Io#backlog}
   */
  public void answered(List<Part<P>> parts, int backlog) {
    search.answered(this, parts, backlog);
  }

  /** The node has refused, or with {@link ErrorCode#UNAVAILABLE}, could not be reached. */
  public void failed(TidemarkException why) {
    search.failed(this, why);
  }
}
