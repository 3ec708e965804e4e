package dev.tidemark.coordinator.log.files;

import dev.tidemark.coordinator.group.LogEnd;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What can be trusted of a log's files: the newest sound snapshot, and the unbroken run of sound
 * entries after it. Taking it changes nothing.
 *
 * <p>Entries that the snapshot covers are passed over, whatever state they are in. Entries after it
 * with an earlier term than its own are a deposed leader's, as are all that follow them.
 */
final class LogSurvey {
  /** The entries to keep of one file. */
  record Run(LogFile file, LogFile.Entry oldest, LogFile.Entry newest) {}

  private final List<Run> runs = new ArrayList<>();
  private Optional<SnapshotFile> snapshot = Optional.empty();
  private LogEnd end = LogEnd.EMPTY;
  private long synced = LogEnd.EMPTY.index();
  private long lastSeen = LogEnd.EMPTY.index();
  private boolean endsInDoubt;
  private boolean flawed;

  static LogSurvey of(List<SnapshotFile> snapshots, List<LogFile> files) throws IOException {
    var survey = new LogSurvey();
    survey.chooseAmong(snapshots);
    long covered = survey.end.index();
    for (LogFile file : files.stream().sorted(Comparator.comparingLong(LogFile::first)).toList()) {
      if (!survey.follow(file, covered)) {
        break;
      }
    }
    return survey;
  }

  private void chooseAmong(List<SnapshotFile> snapshots) throws IOException {
    for (SnapshotFile each :
        snapshots.stream().sorted(Comparator.comparing(SnapshotFile::at).reversed()).toList()) {
      synced = Math.max(synced, each.at().index());
      if (SnapshotFile.isSound(each.path())) {
        snapshot = Optional.of(each);
        end = each.at();
        return;
      }
      flawed = true;
    }
  }

  /** Says whether later files can still be of this history. */
  private boolean follow(LogFile file, long covered) throws IOException {
    // Ratis syncs a file before it starts the next.
    synced = Math.max(synced, file.first() - 1);
    LogFile.Content content = file.read();
    endsInDoubt = content.endsInDoubt();
    flawed |= content.hasHole();
    Run run = null;
    boolean sameHistory = true;
    for (LogFile.Entry entry : content.entries()) {
      LogEnd at = entry.at();
      if (at.index() <= end.index()) {
        continue;
      }
      if (at.term() < end.term() && end.index() == covered) {
        sameHistory = false;
        break;
      }
      lastSeen = Math.max(lastSeen, at.index());
      boolean adjoins = run == null || run.newest().to() == entry.from();
      if (at.index() == end.index() + 1 && at.term() >= end.term() && adjoins) {
        run = new Run(file, run == null ? entry : run.oldest(), entry);
        end = at;
      }
    }
    if (run != null) {
      runs.add(run);
    }
    return sameHistory;
  }

  Optional<SnapshotFile> snapshot() {
    return snapshot;
  }

  List<Run> runs() {
    return runs;
  }

  /** Of the snapshot and the runs together. */
  LogEnd end() {
    return end;
  }

  /** The last index that the files' names prove to have been synced. */
  long synced() {
    return synced;
  }

  /** The last index of any sound entry, even one beyond a break. */
  long lastSeen() {
    return lastSeen;
  }

  /** Whether any file is bad other than at its end, even where that costs nothing. */
  boolean isFlawed() {
    return flawed;
  }

  /** Whether more follows {@link #end} than the start of one entry, which was never synced. */
  boolean isInDoubt() {
    return endsInDoubt || lastSeen > end.index();
  }
}
