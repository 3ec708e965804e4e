package dev.tidemark.engine.flat;

import static dev.tidemark.engine.InvalidObjectException.require;

import dev.tidemark.api.Json;
import dev.tidemark.engine.Census;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.engine.analysis.Dictionary;
import dev.tidemark.engine.flat.SearchedFields.Searched;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A collection's summary: about how many rows have each of a field's commonest terms, and each text
 * field's mean length. A version names one, so every shard ranks by the same figures. They are
 * frozen when it is built, and decide no match: see {@link dev.tidemark.engine.Loosening}.
 */
final class TermCounts implements Dictionary {
  private static final int MAGIC = 'T' | 'D' << 8 | 'M' << 16 | 'S' << 24;
  private static final int FORMAT = 3;

  /**
   * Scores are added as whole numbers. A word that every row has would add nothing to them, and
   * leave no order by weights or boosts ({@code SearchedFieldsTest}).
   */
  private static final float LEAST_RARITY = 0.05f;

  /** Until the first is built, all words are equally rare. */
  static final TermCounts NONE =
      new TermCounts(ByteBuffer.wrap(write(new Head(0, Map.of()), List.of(), List.of())));

  /** The small part, stored as JSON. */
  record Head(long rows, Map<String, Double> meanLengths) {}

  /** A term, with its count in each field that lists it, by that field's number. */
  @SuppressWarnings("ArrayRecordComponent")
  record Listed(byte[] term, SortedMap<Integer, Long> counts) {}

  /** A term's entries in {@code fields} and {@code counts} are those from its start to the next. */
  private record ByField(List<String> names, Numbers starts, Numbers fields, Numbers counts) {
    static ByField read(List<String> names, ByteBuffer bytes, int at, int terms) {
      Numbers starts = Numbers.readWithWidth(bytes, at);
      Numbers fields = Numbers.readWithWidth(bytes, starts.end(terms + 1));
      Numbers counts = Numbers.readWithWidth(bytes, fields.end(starts.get(terms)));
      return new ByField(names, starts, fields, counts);
    }
  }

  private final Head head;
  private final Strings terms;
  private final Numbers counts;
  private final Map<String, LengthNorms> norms;

  /** Null in a summary of release 0.6.0 or before, which has only the highest of all fields. */
  private final @Nullable ByField byField;

  /** The numbers of the fields that count, or null for all. */
  private final @Nullable BitSet searched;

  private final float leastRarity;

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
      List<String> names = List.of(Json.REPLIES.readValue(json.get(1), String[].class));
      byField = names.isEmpty() ? null : ByField.read(names, bytes, counts.end(size()), size());
    } catch (IndexOutOfBoundsException e) {
      throw new InvalidObjectException("a summary is malformed", e);
    }
    norms = new ConcurrentHashMap<>();
    searched = null;
    leastRarity = 0;
  }

  private TermCounts(TermCounts all, @Nullable BitSet searched) {
    head = all.head;
    terms = all.terms;
    counts = all.counts;
    norms = all.norms;
    byField = all.byField;
    this.searched = searched;
    leastRarity = LEAST_RARITY;
  }

  /** The same, where a term counts as in the one of these fields that has it most. */
  TermCounts in(List<Searched> fields) {
    List<String> names = byField == null ? List.of() : byField.names;
    var numbers = new BitSet();
    for (Searched each : fields) {
      int number = names.indexOf(each.field().name());
      if (number >= 0) {
        numbers.set(number);
      }
    }
    return new TermCounts(this, numbers.cardinality() == names.size() ? null : numbers);
  }

  static boolean isAtStartOf(ByteBuffer object) {
    return object.remaining() >= Integer.BYTES
        && object.slice().order(ByteOrder.LITTLE_ENDIAN).getInt(0) == MAGIC;
  }

  /** {@code terms} are in order, and name their fields by their places in {@code fields}. */
  static byte[] write(Head head, List<String> fields, List<Listed> terms) {
    var out = Scratch.HEAP.newOutput();
    out.writeInt(MAGIC);
    out.writeInt(FORMAT);
    Strings.write(out, List.of(Json.write(head), Json.write(fields)));
    Strings.write(out, terms.stream().map(Listed::term).toList());
    Numbers.writeWithWidth(
        out, terms.stream().mapToLong(each -> Collections.max(each.counts.values())).toArray());
    var starts = new long[terms.size() + 1];
    for (int t = 0; t < terms.size(); t++) {
      starts[t + 1] = starts[t] + terms.get(t).counts.size();
    }
    List<Map.Entry<Integer, Long>> entries =
        terms.stream().flatMap(each -> each.counts.entrySet().stream()).toList();
    Numbers.writeWithWidth(out, starts);
    Numbers.writeWithWidth(out, entries.stream().mapToLong(Map.Entry::getKey).toArray());
    Numbers.writeWithWidth(out, entries.stream().mapToLong(Map.Entry::getValue).toArray());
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

  /** Whether {@link #count} is over a number, which is quick to rule out. */
  boolean exceeds(int number, long count) {
    return counts.getLong(number) > count && count(number) > count;
  }

  long count(int number) {
    if (searched == null || byField == null) {
      return counts.getLong(number);
    }
    long most = 0;
    for (int at = byField.starts.get(number); at < byField.starts.get(number + 1); at++) {
      if (searched.get(byField.fields.get(at))) {
        most = Math.max(most, byField.counts.getLong(at));
      }
    }
    return most;
  }

  /** Nothing for a term that is too rare or too new to be listed. */
  long count(byte[] term) {
    int number = terms.find(0, size(), term);
    return number < 0 ? 0 : count(number);
  }

  float rarity(long count) {
    return Math.max(leastRarity, Census.rarity(count, head.rows));
  }

  LengthNorms norms(String field) {
    return norms.computeIfAbsent(
        field, _ -> new LengthNorms(head.meanLengths.getOrDefault(field, 0.0)));
  }
}
