package dev.tidemark.engine.merge;

import com.carrotsearch.hppc.IntArrayList;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.RowTable;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.values.StoredFields;
import dev.tidemark.model.CollectionSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a segment that is yet to be built. As objects, a row takes 120 bytes of the heap,
 * where a small one takes 15 of its segment. So once there are many, stored rows and deletes are
 * packed, and are made again whenever they are asked for.
 *
 * <p>Rows are added at the end and removed from the start. Between changes any thread may read.
 */
public final class RowBuffer extends AbstractList<SealedRow> implements RandomAccess {
  public static final int UNPACKED_ROWS = 1 << 16;

  private static final int PAGE_BYTES = 1 << 16;

  /** The most that a packed row takes beside its id. */
  private static final int MOST_NUMBERS_BYTES = 48;

  private final CollectionSpec spec;

  /** Made with the first packed row, since most segments have a few rows. */
  private @Nullable RowParser parser;

  /** By row: itself, or if it is packed the table that has its values, and null for a delete. */
  private final List<@Nullable Object> owners = new ArrayList<>();

  /** By row: where it is in the pages, or would be. */
  private final IntArrayList places = new IntArrayList();

  private final List<byte[]> pages = new ArrayList<>();
  private final ByteArrayDataOutput lastPage = new ByteArrayDataOutput();

  public RowBuffer(CollectionSpec spec) {
    this.spec = spec;
  }

  @Override
  public int size() {
    return owners.size();
  }

  @Override
  public boolean add(SealedRow row) {
    StoredFields stored = row.fields() instanceof StoredFields its ? its : null;
    if (size() < UNPACKED_ROWS || row.steps().length > 0 || (stored == null && !row.isDelete())) {
      places.add(end());
      return owners.add(row);
    }
    if (pages.isEmpty()
        || lastPage.getPosition() + MOST_NUMBERS_BYTES + row.id().length >= PAGE_BYTES) {
      parser = parser == null ? new RowParser(spec) : parser;
      pages.add(new byte[PAGE_BYTES]);
      lastPage.reset(pages.getLast());
    }
    places.add(end());
    pack(row, stored == null ? 0 : stored.row());
    return owners.add(stored == null ? null : stored.table());
  }

  private int end() {
    return Math.multiplyExact(Math.max(0, pages.size() - 1), PAGE_BYTES) + lastPage.getPosition();
  }

  private void pack(SealedRow row, int storedRow) {
    try {
      lastPage.writeVInt(row.id().length);
      lastPage.writeBytes(row.id(), row.id().length);
      lastPage.writeVInt(row.shard());
      lastPage.writeVLong(row.seal());
      lastPage.writeInt(storedRow);
      lastPage.writeVInt(row.mark().kind().code());
      if (row.mark().kind() != RowMark.Kind.PLAIN) {
        lastPage.writeLong(row.mark().revision());
        lastPage.writeVLong(row.mark().epoch());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public SealedRow get(int index) {
    Object owner = owners.get(index);
    if (owner instanceof SealedRow whole) {
      return whole;
    }
    var in = new ByteArrayDataInput(pages.get(places.get(index) / PAGE_BYTES));
    in.setPosition(places.get(index) % PAGE_BYTES);
    var id = new byte[in.readVInt()];
    in.readBytes(id, 0, id.length);
    int shard = in.readVInt();
    long seal = in.readVLong();
    int storedRow = in.readInt();
    RowMark.Kind kind = RowMark.Kind.ofCode(in.readVInt());
    return new SealedRow(
        shard,
        id,
        seal,
        owner instanceof RowTable table
            ? table.fields(storedRow, Objects.requireNonNull(parser))
            : null,
        kind == RowMark.Kind.PLAIN
            ? RowMark.PLAIN
            : new RowMark(kind, in.readLong(), in.readVLong()),
        SealedRow.NOTHING);
  }

  public void dropFirst(int count) {
    int unusedPages = (count < size() ? places.get(count) : end()) / PAGE_BYTES;
    owners.subList(0, count).clear();
    places.removeRange(0, count);
    pages.subList(0, unusedPages).clear();
    for (int row = 0; unusedPages > 0 && row < size(); row++) {
      places.buffer[row] -= unusedPages * PAGE_BYTES;
    }
  }
}
