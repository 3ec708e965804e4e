package dev.tidemark.engine.buffer;

import dev.tidemark.api.Edit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.engine.history.LayerSizes;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import org.apache.lucene.util.UnicodeUtil;

/**
 * The most heap that a write buffer holds for a line. It follows from what the line names, and so
 * depends on no other line, no stored row, no analyzer and no field that is added later.
 *
 * <p>It has three parts: the line itself, the writer's record of it, and room for the columns and
 * indexes that searches make of it. A buffer keeps those readers only as far as its lines have paid
 * for them. Any more go to the node's cache for searches, which has a fixed size.
 */
public final class BufferCharge {
  /** No line is charged more than this for each of its bytes, and {@link #MOST_PER_LINE}. */
  public static final int MOST_PER_BYTE = 20;

  public static final int MOST_PER_LINE = 200;

  /** A buffer with no lines. */
  private static final int EMPTY_BYTES = 2 << 10;

  /** Room for the objects around a few small readers, which no one line could pay for. */
  private static final int FIRST_READERS_BYTES = 14 << 10;

  private static final int SEGMENT_BYTES = 128;

  /** A {@link RowState}, and its places in the table of ids and in one list. */
  private static final int STATE_BYTES = 48 + 11 + 6;

  /** A patch's share of the next summary of its row. */
  static final int SUMMARY_BYTES = 10;

  private static final int MARK_BYTES = 32;

  /** A place in the {@link Tally}. */
  private static final int COUNTED_BYTES = 24;

  /** A row's places among the arrivals and in a run, beside its id. */
  private static final int ARRIVAL_BYTES = 6 + 12;

  /** A run, beside its rows and four bytes for each shard and field. */
  private static final int RUN_BYTES = 1 << 10;

  /** So many runs can be too short for their rows to pay for them. */
  private static final int SHORT_RUNS = 3;

  /** The same goes for a run that ends early because its lines are so long. */
  private static final int LINE_BYTES_PER_RUN_BYTE = 1 << 10;

  /** A field's place in a parser. */
  private static final int FIELD_BYTES = 48;

  /** A value's places in a column, and in a layer. */
  private static final int VALUE_BYTES = 10;

  private static final int CELL_BYTES = 20;

  /** A longer keyword, such as an address, is seldom filtered or sorted by. */
  private static final int LONG_KEYWORD_BYTES = 64;

  /** Beside its letters. A term that no other row has takes seven, and any other only two. */
  private static final int WORD_BYTES = 4;

  /** A number is also joined with its neighbours, into terms that are seldom shared. */
  private static final int NUMBER_BYTES = 32;

  /** A script without spaces has a term for each character and each pair. */
  private static final int WIDE_CHARACTER_BYTES = 10;

  private BufferCharge() {}

  /** What a buffer holds beside its lines, on a base of so many segments. */
  public static long fixed(int segments) {
    return EMPTY_BYTES + FIRST_READERS_BYTES + (long) SEGMENT_BYTES * segments;
  }

  /**
   * All three parts. It leaves out the objects that carry the line, such as its entry.
   *
   * @param lineBytes with its line end
   */
  public static long of(Row line, int lineBytes) {
    return lineBytes + ofState(line) + ofArrival(line, lineBytes) + ofReaders(line);
  }

  private static int ofState(Row line) {
    Edit edit = line.edit();
    boolean onlyChanges = edit.patch() && !edit.upsert();
    return STATE_BYTES
        + (edit.patch() ? SUMMARY_BYTES : 0)
        + (onlyChanges && edit.revision() == Edit.NO_REVISION ? 0 : MARK_BYTES)
        + (onlyChanges ? 0 : COUNTED_BYTES);
  }

  /** A patch of a text or a vector may move its row. */
  private static int ofArrival(Row line, int lineBytes) {
    boolean stays = line.delete() || LayerSizes.isColumnPatch(line);
    return stays ? 0 : ARRIVAL_BYTES + utf8Length(line.id()) + lineBytes / LINE_BYTES_PER_RUN_BYTE;
  }

  /** What is left of {@link #FIRST_READERS_BYTES} beside the objects that a buffer cannot drop. */
  static long ofFirstReaders(CollectionSpec spec) {
    int fields = spec.fields().size();
    int run = RUN_BYTES + Integer.BYTES * (spec.shards() + fields);
    long tally = 2L * Integer.BYTES * spec.shards();
    return FIRST_READERS_BYTES - tally - (long) FIELD_BYTES * fields - (long) SHORT_RUNS * run;
  }

  static long ofReaders(Row line) {
    Edit edit = line.edit();
    long bytes = 0;
    int perValue = edit.patch() ? CELL_BYTES : VALUE_BYTES;
    for (byte each : line.values().shape()) {
      int place = RowFields.placeOf(each);
      Field field = line.values().fields().get(place);
      for (Object item : RowFields.itemsOf(line.values().at(place))) {
        bytes += perValue + ofValue(field, item);
      }
    }
    return bytes + (long) CELL_BYTES * edit.removed().size();
  }

  private static long ofValue(Field field, Object value) {
    if (value instanceof String text) {
      return field.type() == FieldType.TEXT
          ? ofText(text)
          : Math.min(LONG_KEYWORD_BYTES, utf8Length(text));
    }
    int perDimension = field.quantize() == null ? Float.BYTES : Byte.BYTES;
    return Long.BYTES + (long) perDimension * field.dimensions();
  }

  private static long ofText(String text) {
    long bytes = (long) text.length() + WORD_BYTES;
    boolean inNumber = false;
    for (int at = 0; at < text.length(); at++) {
      char c = text.charAt(at);
      boolean digit = c >= '0' && c <= '9';
      if (digit) {
        bytes += inNumber ? 0 : NUMBER_BYTES;
      } else if (c < 'A' || c > 'z') {
        bytes += c < 0x80 ? WORD_BYTES : c < 0x800 ? 1 : WIDE_CHARACTER_BYTES;
      }
      inNumber = digit;
    }
    return bytes;
  }

  private static int utf8Length(String text) {
    return UnicodeUtil.calcUTF16toUTF8Length(text, 0, text.length());
  }
}
