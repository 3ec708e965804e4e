package dev.tidemark.engine.flat;

import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.engine.buffer.BufferedRows;
import java.nio.ByteBuffer;
import java.util.List;

/** Makes one field's {@link Column} for each run of a write buffer. */
final class RunColumn extends RunReader<Column> {
  /** The objects that read a column. */
  static final int READER_BYTES = 384;

  RunColumn(BufferedRows buffer, BufferReaders readers, BufferReaders.Key key) {
    super(buffer, readers, key);
  }

  @Override
  Piece<Column> make(RunOrder order, List<Piece<Column>> known) {
    var columns = new Column[known.size()];
    for (int at = 0; at < columns.length; at++) {
      columns[at] = known.get(at).reader();
    }
    var writer = new ColumnWriter(columns, order.size(), Scratch.HEAP.newOutput());
    for (int row = 0; row < order.size(); row++) {
      int arrival = order.arrivalOf(row);
      int source = indexOf(arrival, known);
      if (source >= 0) {
        writer.copy(source, known.get(source).order().rowOf(arrival));
      } else {
        writer.add(read(arrival));
      }
      writer.endRow(row);
    }
    SpillOutput out = Scratch.HEAP.newOutput();
    writer.write(out);
    out.writeLong(0); // The last string is read as whole words too.
    ByteBuffer bytes = out.finish();
    return new Piece<>(
        order, new Column(bytes.get(0), bytes, 1, order.size()), READER_BYTES + bytes.limit());
  }
}
