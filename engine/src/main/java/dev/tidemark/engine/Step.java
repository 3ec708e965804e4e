package dev.tidemark.engine;

import dev.tidemark.api.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;

/**
 * One write of an id that is kept as its line, because what it does is not known yet.
 *
 * @param asWritten whether it has a condition, and that is as its caller wrote it. Earlier releases
 *     rounded its fractions for a whole field, and a bare day that they saved means midnight.
 * @param line as {@link Row#line}
 */
@SuppressWarnings("ArrayRecordComponent")
record Step(long seal, RowMark mark, boolean deletes, Bound bound, boolean asWritten, byte[] line) {
  private static final int DELETES = 1;
  private static final int AS_WRITTEN = 4;

  /**
   * How a patch's row is measured against the limit. A saved patch keeps the rule of its release,
   * or an upgrade would change rows that have been served ({@code PatchWorkTest}).
   */
  enum Bound {
    /** Not at all: a patch of 0.3.0, or no patch. */
    NONE(0),
    /** As it is printed, with 1.0 for 1: a patch of 0.4.0. */
    PRINTED(2),
    /** By the shortest JSON that says the same. */
    SHORTEST(8);

    private final int flag;

    Bound(int flag) {
      this.flag = flag;
    }

    static Bound in(int flags) {
      return (flags & SHORTEST.flag) != 0 ? SHORTEST : (flags & PRINTED.flag) != 0 ? PRINTED : NONE;
    }
  }

  Step(long seal, RowMark mark, Row row) {
    this(
        seal,
        mark,
        row.delete(),
        row.edit().patch() ? Bound.SHORTEST : Bound.NONE,
        !row.edit().condition().isEmpty(),
        row.line());
  }

  /** The same write under another number, or in other words. */
  Step as(long newSeal, byte[] newLine) {
    return new Step(newSeal, mark, deletes, bound, asWritten, newLine);
  }

  /** The row that holds {@code steps}, which are in order. */
  static SealedRow pack(int shard, byte[] id, List<Step> steps) {
    var out = new ByteBuffersDataOutput();
    long epoch = 0;
    try {
      for (Step step : steps) {
        out.writeVLong(step.seal);
        out.writeVInt(step.mark.kind().code());
        out.writeVInt(
            (step.deletes ? DELETES : 0) | step.bound.flag | (step.asWritten ? AS_WRITTEN : 0));
        out.writeZLong(step.mark.revision());
        out.writeVLong(step.mark.epoch());
        out.writeVInt(step.line.length);
        out.writeBytes(step.line);
        epoch = Math.max(epoch, step.mark.isEdit() ? step.mark.epoch() : 0);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var mark = new RowMark(RowMark.Kind.STEPS, RowMark.PLAIN.revision(), epoch);
    return new SealedRow(shard, id, steps.getLast().seal, null, mark, out.toArrayCopy());
  }

  /** The steps of a row with that seal number, which those that have none take. */
  static List<Step> unpack(byte[] packed, long rowSeal) {
    var steps = new ArrayList<Step>(1);
    read(ByteBuffer.wrap(packed), rowSeal).forEachRemaining(steps::add);
    return steps;
  }

  /** As {@link #unpack}, one at a time. */
  static Iterator<Step> read(ByteBuffer packed, long rowSeal) {
    var in = new ByteBuffersDataInput(List.of(packed));
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return in.position() < in.length();
      }

      @Override
      public Step next() {
        try {
          return readOne(in, rowSeal);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  private static Step readOne(ByteBuffersDataInput in, long rowSeal) throws IOException {
    long seal = in.readVLong();
    RowMark.Kind kind = RowMark.Kind.ofCode(in.readVInt());
    int flag = in.readVInt();
    var mark = new RowMark(kind, in.readZLong(), in.readVLong());
    var line = new byte[(int) Objects.checkIndex(in.readVInt(), in.length())];
    in.readBytes(line, 0, line.length);
    return new Step(
        seal == SealedRow.UNNUMBERED ? rowSeal : seal,
        mark,
        (flag & DELETES) != 0,
        Bound.in(flag),
        (flag & AS_WRITTEN) != 0,
        line);
  }
}
