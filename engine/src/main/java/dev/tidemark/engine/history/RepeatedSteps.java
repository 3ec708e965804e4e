package dev.tidemark.engine.history;

import dev.tidemark.api.Row;
import dev.tidemark.engine.SealedRow;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * The steps of a conditional delete, as they would be for any other id. A delete by filter is one
 * such line for each match, and an engine that stores them once takes a fraction of the bytes.
 */
public final class RepeatedSteps {
  private final WriteStep step;

  /** What follows the id in its line. */
  private final byte[] tail;

  private RepeatedSteps(WriteStep step, byte[] tail) {
    this.step = step;
    this.tail = tail;
  }

  /** Empty unless the {@link SealedRow#steps} of this id are one delete. */
  public static Optional<RepeatedSteps> of(byte[] id, ByteBuffer steps) {
    Iterator<WriteStep> all = WriteStep.read(steps, SealedRow.UNNUMBERED);
    WriteStep first = all.hasNext() ? all.next() : null;
    if (first == null || all.hasNext() || !first.deletes()) {
      return Optional.empty();
    }
    byte[] head = headOf(id);
    byte[] line = first.line();
    return Arrays.mismatch(head, line) == head.length
        ? Optional.of(new RepeatedSteps(first, Arrays.copyOfRange(line, head.length, line.length)))
        : Optional.empty();
  }

  /** Whether these rows are all the same delete but for their ids. */
  public static boolean areAll(List<SealedRow> rows) {
    return !rows.isEmpty()
        && of(rows.getFirst().id(), ByteBuffer.wrap(rows.getFirst().steps()))
            .filter(
                it -> rows.stream().allMatch(row -> Arrays.equals(row.steps(), it.forId(row.id()))))
            .isPresent();
  }

  public byte[] forId(byte[] id) {
    byte[] head = headOf(id);
    byte[] line = Arrays.copyOf(head, head.length + tail.length);
    System.arraycopy(tail, 0, line, head.length, tail.length);
    return WriteStep.pack(0, id, List.of(step.as(step.seal(), line))).steps();
  }

  /** The line of a plain delete, without its closing brace. */
  private static byte[] headOf(byte[] id) {
    byte[] line = Row.deleteOf(new String(id, StandardCharsets.UTF_8)).line();
    return Arrays.copyOf(line, line.length - 1);
  }
}
