package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.output.OutputBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The files that the catalog has stopped using, each of which waits until that is archived. Older
 * disks, or the archive, could otherwise name deleted segments ({@code OldCopyTest}, {@code
 * ArchiveFaultsTest}).
 */
final class UndeletedFiles {
  /** Bounds the list while the store takes no deletes. A sweep finds the files beyond it. */
  private static final int MAX_FILES = 100_000;

  private record Unused(String file, long position) {}

  private final OutputBuffer output;
  private final Queue<Unused> waiting = new ArrayDeque<>();

  UndeletedFiles(OutputBuffer output) {
    this.output = output;
  }

  void addAll(List<String> files) {
    files.stream()
        .limit(MAX_FILES - waiting.size())
        .forEach(file -> waiting.add(new Unused(file, output.position())));
  }

  boolean hasDeletable() {
    Unused oldest = waiting.peek();
    return oldest != null && output.isWitnessed(oldest.position());
  }

  List<String> takeDeletable(int limit) {
    var files = new ArrayList<String>();
    while (files.size() < limit && hasDeletable()) {
      files.add(waiting.remove().file());
    }
    files.removeIf(output.keptStates()::needs); // A sweep finds them once their time is over.
    return files;
  }
}
