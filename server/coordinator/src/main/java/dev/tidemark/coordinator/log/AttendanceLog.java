package dev.tidemark.coordinator.log;

import dev.tidemark.coordinator.group.Attendance;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Attendance} from the part of a member's log that has not been applied yet. */
final class AttendanceLog {
  private final ReplicaMachine machine;

  /** {@link #latest} is as of this entry, so only those after it need be read. */
  private @Nullable TermIndex readThrough;

  private Attendance latest = Attendance.EVERYONE;

  AttendanceLog(ReplicaMachine machine) {
    this.machine = machine;
  }

  /** The last in the log, committed or not. */
  synchronized Attendance latest() throws IOException {
    TermIndex known = readThrough;
    readThrough = null;
    long from;
    if (known != null && log().contains(known)) {
      from = known.getIndex() + 1;
    } else {
      known = null;
      from = machine.appliedIndex() + 1;
      latest = machine.attendance();
    }
    TermIndex last = read(from, found -> latest = found);
    readThrough = last == null ? known : last;
    return latest;
  }

  /** The members that are absent in the committed log, and that no later entry calls back. */
  Set<String> surelyAbsent() {
    long from = machine.appliedIndex() + 1;
    var absent = new HashSet<>(machine.attendance().absent());
    try {
      if (!absent.isEmpty()) {
        var _ = read(from, later -> absent.retainAll(later.absent()));
      }
      return absent;
    } catch (IOException _) {
      return Set.of(); // The log moved meanwhile, and the next poll will do.
    }
  }

  /**
   * Whether every absence in the log is {@link #surelyAbsent sure}. A member that has restarted
   * does not know what is committed until a leader has told it. If the other living member
   * restarted before that, both waited for the dead one for ever. See {@code AbsenceTest}.
   */
  boolean vouchesForAll() {
    try {
      return surelyAbsent().containsAll(latest().absent());
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns the last entry that it read, if any. */
  private @Nullable TermIndex read(long from, Consumer<Attendance> each) throws IOException {
    RaftLog log = log();
    LogEntryProto entry = null;
    for (long index = from; index < log.getNextIndex(); index++) {
      entry = log.get(index);
      if (entry == null) {
        throw new IOException("entry " + index + " has left the log");
      }
      Parts.attendance(entry.getStateMachineLogEntry().getLogData()).ifPresent(each);
    }
    if (machine.isInstalling()) {
      throw new IOException("still loading a snapshot");
    }
    return entry == null ? null : TermIndex.valueOf(entry);
  }

  private RaftLog log() throws IOException {
    RaftServer server = machine.getServer().join();
    return server.getDivision(machine.getGroupId()).getRaftLog();
  }
}
