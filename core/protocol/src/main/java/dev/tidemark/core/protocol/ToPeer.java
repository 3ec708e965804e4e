package dev.tidemark.core.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.WriteToken;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the leading coordinator sends. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface ToPeer {
  /**
   * Says that the sender leads. A peer sends everything to the coordinator with the highest term
   * that it has heard of. It goes to every peer on connection and on election, and is repeated.
   *
   * @param now what calls that come without a token will bear
   * @param ancestor with {@code replaces}, which service a restore has made this cluster part of
   */
  record Leading(long term, WriteToken now, long epochMs, long ancestor, List<Long> replaces)
      implements ToPeer {
    public Leading(long term, WriteToken now, long epochMs) {
      this(term, now, epochMs, 0, List.of());
    }
  }

  /**
   * Opens a session. A node takes it only if it names this incarnation and is later than the
   * session it last took. It then ignores all earlier ones, keeps all that it holds, and sends
   * report 0.
   */
  record Open(Session session, long incarnation) implements ToPeer {}

  /**
   * What a node should hold. Command 0 lists every collection, and the node lets go of all others.
   * Later commands list those that changed. A node ignores a repeat, and after a gap it ignores the
   * rest of the session and says {@link FromPeer.Hello}. An empty one is a heartbeat.
   *
   * @param released collections of which the node should now hold nothing
   * @param restore objects that the store has lost, for the node to put back
   * @param directory news of the cluster, if there is any
   * @param oldTails what a leader of 0.6.0 says of tails. To that leader this copy then lags, until
   *     the tail is flushed.
   * @param stayUnready whether a node that is starting must not say yet that it is ready
   */
  record Command(
      Session session,
      long sequence,
      List<Assignment> assignments,
      List<String> released,
      List<StoredObject> restore,
      @Nullable DirectoryUpdate directory,
      @Nullable Unread oldTails,
      boolean stayUnready,
      List<TailNews> tails)
      implements ToPeer {
    public Command(
        Session session,
        long sequence,
        List<Assignment> assignments,
        List<String> released,
        List<StoredObject> restore,
        @Nullable DirectoryUpdate directory,
        List<TailNews> tails,
        boolean stayUnready) {
      this(session, sequence, assignments, released, restore, directory, null, stayUnready, tails);
    }

    /** One that lets its node be ready. */
    public Command(
        Session session,
        long sequence,
        List<Assignment> assignments,
        List<String> released,
        List<StoredObject> restore,
        @Nullable DirectoryUpdate directory,
        List<TailNews> tails) {
      this(session, sequence, assignments, released, restore, directory, tails, false);
    }

    /** One with no news of tails. */
    public Command(
        Session session,
        long sequence,
        List<Assignment> assignments,
        List<String> released,
        List<StoredObject> restore,
        @Nullable DirectoryUpdate directory) {
      this(session, sequence, assignments, released, restore, directory, List.of());
    }
  }

  /** Gives a worker a job. It ignores one that it has been given already. */
  record Work(long term, long id, Job job) implements ToPeer {}

  /**
   * Names objects that a node will be told to load once it has the room, in that order. It may
   * download them meanwhile. It is only a hint, and is repeated while they wait.
   */
  record Prefetch(List<StoredObject> objects) implements ToPeer {
    public static final long LASTS_MS = 30_000;
  }
}
