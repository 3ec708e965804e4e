package dev.tidemark.engine.flat;

import static dev.tidemark.engine.InvalidObjectException.require;

import dev.tidemark.api.Json;
import dev.tidemark.engine.Census;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.engine.analysis.Dictionary;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A collection's summary: about how many rows have each of its commonest terms, and each text
 * field's mean length. A version names one, so every shard ranks by the same figures. They are
 * frozen when it is built, and decide no match: see {@link dev.tidemark.engine.Loosening}.
 */
final class TermCounts implements Dictionary {
  private static final int MAGIC = 'T' | 'D' << 8 | 'M' << 16 | 'S' << 24;
  private static final int FORMAT = 3;

  /** Until the first is built, all words are equally rare. */
  static final TermCounts NONE =
      new TermCounts(ByteBuffer.wrap(write(new Head(0, Map.of()), List.of(), new long[0])));

  /** The small part, stored as JSON. */
  record Head(long rows, Map<String, Double> meanLengths) {}

  private final Head head;
  private final Strings terms;
  private final Numbers counts;
  private final Map<String, LengthNorms> norms = new ConcurrentHashMap<>();

  TermCounts(ByteBuffer object) {
    require(isAtStartOf(object), "not a summary");
    ByteBuffer bytes = object.slice().order(ByteOrder.LITTLE_ENDIAN);
    try {
      int format = bytes.getInt(Integer.BYTES);
      require(
          format == FORMAT, "a summary has format %d, and this release reads %d", format, FORMAT);
      var json = new Strings(bytes, 2 * Integer.BYTES);
      head = Json.REPLIES.readValue(json.get(0), Head.class);
      terms = new Strings(bytes, json.end());
      counts = Numbers.readWithWidth(bytes, terms.end());
    } catch (IndexOutOfBoundsException e) {
      throw new InvalidObjectException("a summary is malformed", e);
    }
  }

  static boolean isAtStartOf(ByteBuffer object) {
    return object.remaining() >= Integer.BYTES
        && object.slice().order(ByteOrder.LITTLE_ENDIAN).getInt(0) == MAGIC;
  }

  /** {@code terms} are in order, and {@code counts} go with them. */
  static byte[] write(Head head, List<byte[]> terms, long[] counts) {
    var out = Scratch.HEAP.newOutput();
    out.writeInt(MAGIC);
    out.writeInt(FORMAT);
    Strings.write(out, List.of(Json.write(head), Json.write(List.of()))); // The second is unused.
    Strings.write(out, terms);
    Numbers.writeWithWidth(out, counts);
    return SpillOutput.arrayOf(out.read());
  }

  @Override
  public int size() {
    return terms.size();
  }

  @Override
  public byte[] term(int number) {
    return terms.get(number);
  }

  @Override
  public int compare(int number, byte[] other) {
    return terms.compare(number, other);
  }

  @Override
  public int byteAt(int number, int offset) {
    return offset < terms.length(number) ? terms.byteAt(number, offset) : ENDED;
  }

  long count(int number) {
    return counts.getLong(number);
  }

  /** Nothing for a term that is too rare or too new to be listed. */
  long count(byte[] term) {
    int number = terms.find(0, size(), term);
    return number < 0 ? 0 : count(number);
  }

  float rarity(long count) {
    return Census.rarity(count, head.rows);
  }

  LengthNorms norms(String field) {
    return norms.computeIfAbsent(
        field, _ -> new LengthNorms(head.meanLengths.getOrDefault(field, 0.0)));
  }
}
