package dev.tidemark.engine.flat;

import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.engine.buffer.BufferedRows;
import dev.tidemark.model.Field;
import dev.tidemark.model.IndexSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes one field's vectors for each run of a write buffer, with an index that has no graph. */
final class RunVectors extends RunReader<RunVectors.Indexed> {
  private static final int READER_BYTES = 1 << 10;

  record Indexed(Vectors vectors, VectorIndex index) {}

  private final Field field;
  private final IndexSettings settings;

  RunVectors(
      BufferedRows buffer,
      BufferReaders readers,
      BufferReaders.Key key,
      Field field,
      IndexSettings settings) {
    super(buffer, readers, key);
    this.field = field;
    this.settings = settings;
  }

  @Override
  Piece<Indexed> make(RunOrder order, List<Piece<Indexed>> known) {
    BufferWork.needs(3L * Float.BYTES * field.dimensions() * order.size());
    var values = new ArrayList<@Nullable Object>(order.size());
    for (int row = 0; row < order.size(); row++) {
      int arrival = order.arrivalOf(row);
      int source = indexOf(arrival, known);
      values.add(source < 0 ? read(arrival) : vectorIn(known.get(source), arrival));
    }
    SpillOutput out = Scratch.HEAP.newOutput();
    out.writeInt(0); // A number is read as the four bytes that end with it.
    Vectors.write(out, order.size(), row -> values.get(row) != null, values::get, field);
    ByteBuffer bytes = out.finish();
    var label = new IndexLabel(field, settings, 0, 0, order.size(), false);
    byte[] index = IndexObject.write(label, values, true, IndexObject.FORMAT);
    var made =
        new Indexed(
            new Vectors(bytes, Integer.BYTES, order.size(), field),
            (VectorIndex) IndexObject.read(ByteBuffer.wrap(index)));
    return new Piece<>(order, made, (long) READER_BYTES + bytes.limit() + index.length);
  }

  private float @Nullable [] vectorIn(Piece<Indexed> piece, int arrival) {
    Vectors vectors = piece.reader().vectors;
    int row = piece.order().rowOf(arrival);
    return vectors.has(row) ? vectors.read(row, new float[field.dimensions()]) : null;
  }
}
