package dev.tidemark.engine.flat;

import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.buffer.BufferedRows;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes one text field's index for each run of a write buffer. Its texts are numbered as arrivals.
 */
final class RunTerms extends RunReader<BufferedIndex> {
  private static final int READER_BYTES = 160;

  private final Analysis analysis;

  RunTerms(BufferedRows buffer, BufferReaders readers, BufferReaders.Key key, Analysis analysis) {
    super(buffer, readers, key);
    this.analysis = analysis;
  }

  @Override
  Piece<BufferedIndex> make(RunOrder order, List<Piece<BufferedIndex>> known) {
    var parts = new ArrayList<BufferedTerms>();
    int next = order.from;
    for (Piece<BufferedIndex> piece : known) {
      analyse(next, piece.order().from, parts);
      parts.add(piece.reader().terms);
      next = piece.order().to;
    }
    analyse(next, order.to, parts);
    BufferedTerms terms = BufferedTerms.join(parts);
    var lengths = ByteBuffer.allocate(Integer.BYTES * order.size()).order(ByteOrder.LITTLE_ENDIAN);
    for (int row = 0; row < order.size(); row++) {
      lengths.putInt(terms.lengthOf(order.arrivalOf(row)));
    }
    var index =
        new BufferedIndex(
            terms, order::rowOf, order.size(), new Numbers(lengths, 0, Integer.BYTES));
    return new Piece<>(order, index, READER_BYTES + terms.bytes() + lengths.limit());
  }

  private void analyse(int from, int to, List<BufferedTerms> into) {
    if (from < to) {
      into.add(BufferedTerms.of(analysis, from, to, this::read));
    }
  }
}
