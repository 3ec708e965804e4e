package dev.tidemark.cli.imports;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.LongBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.LongStream;

/** The ids that several lines of a file may have, by their hashes. */
final class Repeats {
  static final Repeats NONE = new Repeats(new long[0]);

  private final long[] hashes;

  private Repeats(long[] hashes) {
    this.hashes = hashes;
  }

  int listed() {
    return hashes.length;
  }

  /** Negative if it is not listed. */
  int indexOf(String id) {
    return Arrays.binarySearch(hashes, RepeatedIds.hash(id));
  }

  /** Finds them by an external merge sort, so that a file may have any number of lines. */
  static final class Finder {
    private final Queue<LongBuffer> runs =
        new PriorityQueue<>(Comparator.comparingLong(run -> run.get(run.position())));
    private final int runLength;
    private long[] latest = new long[1];
    private int count;

    Finder(int runLength) {
      this.runLength = runLength;
    }

    void add(String id) {
      if (count == runLength) {
        spill();
      } else if (count == latest.length) {
        latest = Arrays.copyOf(latest, 2 * count);
      }
      latest[count++] = RepeatedIds.hash(id);
    }

    /** The mapping outlives the file's name, so an import that is killed leaves nothing behind. */
    private void spill() {
      Arrays.sort(latest, 0, count);
      try (var file =
          FileChannel.open(
              Files.createTempFile("tidemark", ".ids"), READ, WRITE, DELETE_ON_CLOSE)) {
        var out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
        for (int at = 0; at < count; at++) {
          out.writeLong(latest[at]);
        }
        out.flush();
        runs.add(file.map(FileChannel.MapMode.READ_ONLY, 0, file.size()).asLongBuffer());
      } catch (IOException e) {
        throw new ImportException(
            "checking a file this long takes 8 bytes for each line in %s, and writing there failed: %s"
                .formatted(System.getProperty("java.io.tmpdir"), e.getMessage()),
            e);
      }
      count = 0;
    }

    /** To be called once, after at least one id. */
    Repeats finish() {
      Arrays.sort(latest, 0, count);
      runs.add(LongBuffer.wrap(latest, 0, count));
      LongStream.Builder repeated = LongStream.builder();
      long previous = 0;
      long times = 0;
      while (!runs.isEmpty()) {
        LongBuffer run = runs.remove();
        long hash = run.get();
        times = hash == previous ? times + 1 : 1;
        previous = hash;
        if (times == 2) {
          repeated.add(hash);
        }
        if (run.hasRemaining()) {
          runs.add(run);
        }
      }
      return new Repeats(repeated.build().toArray());
    }
  }
}
