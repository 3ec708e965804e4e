package dev.tidemark.engine.history;

import dev.tidemark.api.Row;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.SealedRow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.util.BitUtil;

/**
 * One write of an id that is kept as its line, because what it does is not known yet.
 *
 * @param asWritten whether it has a condition, and that is as its caller wrote it. Earlier releases
 *     rounded its fractions for a whole field, and a bare day that they saved means midnight.
 * @param leavesRevision whether it is a patch that leaves its revision even where there is no row
 * @param line as {@link Row#line}
 */
@SuppressWarnings("ArrayRecordComponent")
public record WriteStep(
    long seal,
    RowMark mark,
    boolean deletes,
    Bound bound,
    boolean asWritten,
    boolean leavesRevision,
    byte[] line) {
  private static final int DELETES = 1;
  private static final int AS_WRITTEN = 4;
  private static final int LEAVES_REVISION = 32;

  /**
   * What a packed step has before its line: three longs and an int of varying length, and two
   * bytes.
   */
  private static final int MOST_HEAD_BYTES = 37;

  /**
   * How a patch's row is measured against the limit of 1 MiB that rows once had. A saved patch
   * keeps the rule of its release, or an upgrade would change rows that have been served ({@code
   * PatchWorkTest}).
   */
  public enum Bound {
    /** Not at all: a patch of 0.3.0, one that has been {@link #judged}, or no patch. */
    NONE(0),
    /** As it is printed, with 1.0 for 1: a patch of 0.4.0. */
    PRINTED(2),
    /** By the shortest JSON that says the same: a patch from below feature level 3. */
    SHORTEST(8),
    /** Not at all: any later patch. Release 0.6.0 reads it as {@link #NONE}, to the same effect. */
    UNLIMITED(16);

    private static final List<Bound> ALL = List.of(values());

    private final int flag;

    Bound(int flag) {
      this.flag = flag;
    }

    static Bound in(int flags) {
      for (Bound bound : ALL) {
        if ((flags & bound.flag) != 0) {
          return bound;
        }
      }
      return NONE;
    }

    public boolean limits() {
      return this == PRINTED || this == SHORTEST;
    }
  }

  public WriteStep(long seal, RowMark mark, Row row) {
    this(seal, mark, row, row.line());
  }

  /** {@code line} is any text that reads as the row. */
  public WriteStep(long seal, RowMark mark, Row row, byte[] line) {
    this(
        seal,
        mark,
        row.delete(),
        row.edit().patch() ? Bound.UNLIMITED : Bound.NONE,
        !row.edit().condition().isEmpty(),
        false,
        line);
  }

  /** The same write as it is saved below feature level 3, unless its row is {@code unlimited}. */
  public WriteStep limitedUnless(boolean unlimited) {
    return unlimited || bound != Bound.UNLIMITED
        ? this
        : new WriteStep(seal, mark, deletes, Bound.SHORTEST, asWritten, leavesRevision, line);
  }

  /** The same write under another number, or in other words. */
  public WriteStep as(long newSeal, byte[] newLine) {
    return new WriteStep(newSeal, mark, deletes, bound, asWritten, leavesRevision, newLine);
  }

  /**
   * The same write once it is known to take effect. Its condition and the limit on a row's size
   * have been judged, and judged again on another row they dropped a patch that had been served
   * ({@code CarriedPatchesTest}).
   *
   * @param parsed its line
   */
  public WriteStep judged(long newSeal, Row parsed) {
    byte[] text =
        parsed.edit().condition().isEmpty()
            ? line
            : parsed.with(parsed.edit().withoutCondition()).line();
    return new WriteStep(newSeal, mark, deletes, Bound.NONE, false, leavesRevision, text);
  }

  /**
   * The same patch for a draft, which may lack the row that took it. Release 0.6.0 would misread
   * it, so there is none below feature level 3.
   */
  public WriteStep leavingRevision() {
    return new WriteStep(seal, mark, deletes, bound, asWritten, true, line);
  }

  /** The row that holds {@code steps}, which are in order. */
  public static SealedRow pack(int shard, byte[] id, List<WriteStep> steps) {
    int most = 0;
    for (WriteStep step : steps) {
      most = Math.addExact(most, MOST_HEAD_BYTES + step.line.length);
    }
    var packed = new byte[most];
    var out = new ByteArrayDataOutput(packed);
    long epoch = 0;
    try {
      for (WriteStep step : steps) {
        out.writeVLong(step.seal);
        out.writeVInt(step.mark.kind().code());
        out.writeVInt(
            (step.deletes ? DELETES : 0)
                | step.bound.flag
                | (step.asWritten ? AS_WRITTEN : 0)
                | (step.leavesRevision ? LEAVES_REVISION : 0));
        out.writeZLong(step.mark.revision());
        out.writeVLong(step.mark.epoch());
        out.writeVInt(step.line.length);
        out.writeBytes(step.line, step.line.length);
        epoch = Math.max(epoch, step.mark.isEdit() ? step.mark.epoch() : 0);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var mark = new RowMark(RowMark.Kind.STEPS, RowMark.PLAIN.revision(), epoch);
    return new SealedRow(
        shard, id, steps.getLast().seal, null, mark, Arrays.copyOf(packed, out.getPosition()));
  }

  /** The steps of a row with that seal number, which those that have none take. */
  public static List<WriteStep> unpack(byte[] packed, long rowSeal) {
    var steps = new ArrayList<WriteStep>(1);
    for (ByteBuffer in = ByteBuffer.wrap(packed); in.hasRemaining(); ) {
      steps.add(readOne(in, rowSeal));
    }
    return steps;
  }

  /** Whether packed steps are nothing but deletes. */
  public static boolean allDelete(byte[] packed) {
    boolean all = true;
    for (ByteBuffer in = ByteBuffer.wrap(packed); all && in.hasRemaining(); ) {
      all = readOne(in, SealedRow.UNNUMBERED).deletes;
    }
    return all;
  }

  /** As {@link #unpack}, one at a time. */
  static Iterator<WriteStep> read(ByteBuffer packed, long rowSeal) {
    ByteBuffer in = packed.duplicate();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return in.hasRemaining();
      }

      @Override
      public WriteStep next() {
        return readOne(in, rowSeal);
      }
    };
  }

  private static WriteStep readOne(ByteBuffer in, long rowSeal) {
    long seal = readVLong(in);
    RowMark.Kind kind = RowMark.Kind.ofCode((int) readVLong(in));
    int flag = (int) readVLong(in);
    var mark = new RowMark(kind, BitUtil.zigZagDecode(readVLong(in)), readVLong(in));
    var line = new byte[(int) Objects.checkIndex(readVLong(in), in.limit())];
    in.get(in.position(), line).position(in.position() + line.length);
    return new WriteStep(
        seal == SealedRow.UNNUMBERED ? rowSeal : seal,
        mark,
        (flag & DELETES) != 0,
        Bound.in(flag),
        (flag & AS_WRITTEN) != 0,
        (flag & LEAVES_REVISION) != 0,
        line);
  }

  /** It reads by index, so that steps which end early fail as any malformed object does. */
  private static long readVLong(ByteBuffer in) {
    long number = 0;
    for (int at = in.position(), shift = 0; ; shift += 7) {
      byte next = in.get(at++);
      number |= (next & 0x7FL) << shift;
      if (next >= 0) {
        in.position(at);
        return number;
      }
    }
  }
}
