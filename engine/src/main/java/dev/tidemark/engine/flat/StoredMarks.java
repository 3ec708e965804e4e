package dev.tidemark.engine.flat;

import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.engine.history.RepeatedSteps;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Each row's {@link RowMark} and steps. It takes no bytes in a segment whose rows are all plain.
 *
 * <p>From format 4 on, if the first row's steps are one delete, any other row whose steps are the
 * same but for its id may store none. In format 7 these arrays call every row plain, and so take no
 * room, and {@link ListedMarks} come before them.
 */
final class StoredMarks {
  final long newestEditEpoch;
  private final Numbers kinds;
  private final Numbers revisions;
  private final Numbers epochs;
  private final Strings steps;
  private final @Nullable RepeatedSteps repeated;
  private final @Nullable ListedMarks listed;

  /** {@code firstId} is null before format 4. */
  StoredMarks(ByteBuffer bytes, int at, int rows, byte @Nullable [] firstId, boolean format7) {
    newestEditEpoch = bytes.getLong(at);
    listed = format7 ? new ListedMarks(bytes, at + Long.BYTES) : null;
    kinds = Numbers.readWithWidth(bytes, listed == null ? at + Long.BYTES : listed.end());
    revisions = Numbers.readWithWidth(bytes, kinds.end(rows));
    epochs = Numbers.readWithWidth(bytes, revisions.end(rows));
    steps = new Strings(bytes, epochs.end(rows));
    repeated = firstId == null ? null : RepeatedSteps.of(firstId, steps.slice(0)).orElse(null);
  }

  /** What the rows can share, if they are all of steps and the first is a delete. */
  static @Nullable RepeatedSteps repeatedIn(List<SealedRow> rows) {
    return rows.size() > 1 && rows.stream().allMatch(row -> row.mark().kind() == RowMark.Kind.STEPS)
        ? RepeatedSteps.of(rows.getFirst().id(), ByteBuffer.wrap(rows.getFirst().steps()))
            .orElse(null)
        : null;
  }

  static void write(
      SpillOutput out,
      List<SealedRow> rows,
      @Nullable RepeatedSteps repeated,
      boolean roomy,
      boolean format7) {
    if (rows.stream().allMatch(row -> row.mark().kind() == RowMark.Kind.PLAIN)) {
      return;
    }
    long newestEditEpoch = 0;
    for (SealedRow row : rows) {
      newestEditEpoch = Math.max(newestEditEpoch, row.mark().isEdit() ? row.mark().epoch() : 0);
    }
    out.writeLong(newestEditEpoch);
    if (format7) {
      ListedMarks.write(out, rows);
    }
    List<SealedRow> unlisted = format7 ? List.of() : rows;
    Numbers.writeWithWidth(out, ofEach(unlisted, mark -> mark.kind().code()));
    Numbers.writeWithWidth(out, ofEach(unlisted, mark -> mark.revision() + 1));
    Numbers.writeWithWidth(out, ofEach(unlisted, RowMark::epoch), roomy);
    var steps = new ArrayList<byte[]>(rows.size());
    for (SealedRow row : rows) {
      boolean repeats =
          repeated != null
              && !steps.isEmpty()
              && Arrays.equals(row.steps(), repeated.forId(row.id()));
      steps.add(repeats ? new byte[0] : row.steps());
    }
    Strings.write(out, steps);
  }

  private static long[] ofEach(List<SealedRow> rows, ToLongFunction<RowMark> number) {
    var numbers = new long[rows.size()];
    for (int at = 0; at < numbers.length; at++) {
      numbers[at] = number.applyAsLong(rows.get(at).mark());
    }
    return numbers;
  }

  boolean hasRoomyEpochs() {
    return epochs.isRoomy();
  }

  RowMark mark(int row) {
    if (listed != null) {
      return listed.mark(row);
    }
    RowMark.Kind kind = RowMark.Kind.ofCode(kinds.get(row));
    return kind == RowMark.Kind.PLAIN
        ? RowMark.PLAIN
        : new RowMark(kind, revisions.getLong(row) - 1, epochs.getLong(row));
  }

  ByteBuffer stepsInPlace(int row, IntFunction<byte[]> ids) {
    return steps.length(row) > 0 ? steps.slice(row) : ByteBuffer.wrap(steps(row, ids));
  }

  byte[] steps(int row, IntFunction<byte[]> ids) {
    byte[] own = steps.get(row);
    return repeated != null && own.length == 0 && kinds.get(row) == RowMark.Kind.STEPS.code()
        ? repeated.forId(ids.apply(row))
        : own;
  }
}
