package dev.tidemark.coordinator.log;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where Tidemark departs from Ratis's defaults, and why. */
final class RatisSettings {
  /** A follower that hears nothing for between this and the next calls an election. */
  static final long ELECTION_MIN_MS = 500;

  static final long ELECTION_MAX_MS = 800;

  private static final TimeDuration NEVER = TimeDuration.valueOf(36_500, TimeUnit.DAYS);

  private RatisSettings() {}

  static RaftProperties of(Path directory, int members, int snapshotEvery) {
    RaftProperties p = new RaftProperties();
    RaftConfigKeys.Rpc.setType(p, new Transport.Type());
    RaftServerConfigKeys.setStorageDir(p, List.of(directory.toFile()));

    Rpc.setTimeoutMin(p, millis(ELECTION_MIN_MS));
    Rpc.setTimeoutMax(p, millis(ELECTION_MAX_MS));
    // A member that has just started cannot depose a live leader: it would lose the pre-vote.
    Rpc.setFirstElectionTimeoutMin(p, millis(100));
    Rpc.setFirstElectionTimeoutMax(p, millis(300));
    // A leader that lost its majority would sit out 10 s, though its log may be the only full one.
    // Ratis also steps down after a pause of this length, and does not stand while pauses go on. A
    // lone member on a swapping machine thus never led again (LoneCoordinatorTest).
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        p, members == 1 ? NEVER : millis(ELECTION_MAX_MS));
    // A pause of a minute would close the server, and leave the process running.
    RaftServerConfigKeys.setCloseThreshold(p, NEVER);

    // Recording each commit index would cost a second entry and a second sync.
    Log.setLogMetadataEnabled(p, false);
    // Receiver takes appends one at a time, so Ratis need not hand them to another thread.
    Log.setAppendEntriesComposeEnabled(p, false);
    // A full write queue makes the thread that appends wait. So it is bounded where entries come
    // in: by Receiver on a follower, and by the planner's few entries in flight on a leader.
    Log.setQueueElementLimit(p, Integer.MAX_VALUE);
    Log.setQueueByteLimit(p, SizeInBytes.valueOf(Long.MAX_VALUE));
    Log.Appender.setBufferByteLimit(p, SizeInBytes.valueOf(2L * Parts.MAX_BYTES));
    Log.Appender.setSnapshotChunkSizeMax(p, SizeInBytes.valueOf(Parts.MAX_BYTES));
    Log.setWriteBufferSize(p, SizeInBytes.valueOf(3L * Parts.MAX_BYTES));
    Log.setSegmentSizeMax(p, SizeInBytes.valueOf(4L * Parts.MAX_BYTES));
    Log.setSegmentCacheNumMax(p, 2);
    // Entries are never retried, and the planner has few in flight, however many their parts.
    RaftServerConfigKeys.RetryCache.setExpiryTime(p, millis(1_000));
    RaftServerConfigKeys.Write.setByteLimit(p, SizeInBytes.valueOf("2GB"));

    Snapshot.setAutoTriggerEnabled(p, true);
    // ReplicaMachine decides when one is due.
    Snapshot.setAutoTriggerThreshold(p, Math.min(snapshotEvery, 64));
    Snapshot.setTriggerWhenStopEnabled(p, false);
    // A member that is down must not stop the trimming. One that is only a little behind is spared
    // a snapshot.
    Log.setPurgeUptoSnapshotIndex(p, true);
    Log.setPurgePreservationLogNum(p, snapshotEvery / 10);
    Log.setPurgeGap(p, 1);
    return p;
  }

  private static TimeDuration millis(long ms) {
    return TimeDuration.valueOf(ms, TimeUnit.MILLISECONDS);
  }
}
