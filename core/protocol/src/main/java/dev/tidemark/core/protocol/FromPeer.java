package dev.tidemark.core.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.Memory;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What nodes and workers send to the leading coordinator. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface FromPeer {
  /**
   * Asks for a session. A node repeats it at every heartbeat while it has none: at start, after a
   * gap, and on hearing of a later term.
   *
   * @param incarnation differs for every start of the process
   * @param last the session that it last took, so that the planner can tell a late Hello from a new
   *     request
   * @param stillOpen whether nothing is wrong with that session but that no command has come
   */
  record Hello(NodeInfo node, long incarnation, Session last, boolean stillOpen)
      implements FromPeer {}

  /**
   * What a node holds. Report 0 lists every collection, and later ones those that changed. One goes
   * out after every command that assigned or released something, as soon as anything changes, and
   * at every heartbeat.
   *
   * @param applied the last command of this session that it reflects, or -1
   * @param emptied collections of which it now holds nothing at all, not even an unfreed object
   * @param directoryRevision the {@link DirectoryUpdate#revision} that it has, or 0
   * @param heat about once a second, the CPU microseconds per second that each collection's
   *     searches ask for here, as if the node got all its cores, and leaving out idle ones. It may
   *     be more than the node has. It comes sooner from a node that is hot.
   * @param warming whether it is still compiling the code that its work runs on
   * @param catchingUp whether it has yet to load the copies that it was given when it started
   * @param pinnedLineBytes what the lines of flushed tail entries take, which only a superseded
   *     version still needs
   */
  record Report(
      Session session,
      long sequence,
      long applied,
      Memory memory,
      List<ReplicaReport> holdings,
      List<String> emptied,
      long directoryRevision,
      @Nullable Map<String, Long> heat,
      boolean warming,
      boolean catchingUp,
      Phase phase,
      long pinnedLineBytes)
      implements FromPeer {
    /** A node is hot when searches ask for this share of its cores. */
    public static final double HOT_SHARE = 0.4;

    /** One of a node that is in service. */
    public Report(
        Session session,
        long sequence,
        long applied,
        Memory memory,
        List<ReplicaReport> holdings,
        List<String> emptied,
        long directoryRevision,
        @Nullable Map<String, Long> heat,
        boolean warming,
        boolean catchingUp) {
      this(
          session,
          sequence,
          applied,
          memory,
          holdings,
          emptied,
          directoryRevision,
          heat,
          warming,
          catchingUp,
          Phase.SERVING,
          0);
    }
  }

  /** Where a node's process is in its life. */
  enum Phase {
    SERVING,
    /** It has not been ready yet. */
    STARTING,
    /** It has been told to stop, and serves only until its work has gone elsewhere. */
    STOPPING
  }

  /**
   * How far a node has got with its tails. It takes a place in the sequence of its {@link Report}s.
   *
   * @param tails the copies for which its position does not say that
   * @param position the last command that it has obeyed. Each copy can read all the entries up to
   *     there, unless it was last listed as lagging.
   */
  record TailReport(
      Session session,
      long sequence,
      @Nullable Unread oldTails,
      List<TailProgress> tails,
      long position)
      implements FromPeer {
    public TailReport(Session session, long sequence, long position, List<TailProgress> tails) {
      this(session, sequence, null, tails, position);
    }
  }

  /**
   * A worker's heartbeat.
   *
   * @param slots how many long jobs it runs at once. Quick ones run beside them.
   * @param running its unfinished jobs of {@code term}
   * @param maxSegmentBytes the largest segment that its heap can build, or null for no limit
   */
  record WorkerBeat(
      String address, int slots, long term, List<Long> running, @Nullable Long maxSegmentBytes)
      implements FromPeer {}

  /**
   * A job has ended, and its change, if any, has been submitted.
   *
   * @param failure why it failed, if it did
   * @param lost the input that is missing or corrupt in the store, if that is why
   * @param misfit whether it is because of a value that a draft's field does not take
   * @param file the one that a {@link Job.Spill} has written
   */
  record JobEnded(
      long term,
      long id,
      @Nullable String failure,
      @Nullable StoredObject lost,
      boolean misfit,
      @Nullable String file)
      implements FromPeer {
    public JobEnded(long term, long id, @Nullable String failure, @Nullable StoredObject lost) {
      this(term, id, failure, lost, false);
    }

    public JobEnded(
        long term, long id, @Nullable String failure, @Nullable StoredObject lost, boolean misfit) {
      this(term, id, failure, lost, misfit, null);
    }

    /** Whether it failed for its inputs, so that no other worker or later try would do better. */
    public boolean failedForGood() {
      return misfit || lost != null;
    }
  }
}
