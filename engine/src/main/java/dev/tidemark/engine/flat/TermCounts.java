package dev.tidemark.engine.flat;

import static dev.tidemark.engine.InvalidObjectException.require;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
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
import java.util.TreeMap;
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
      new TermCounts(ByteBuffer.wrap(write(new Head(0, Map.of()), new TreeMap<>(), List.of())));

  /** The small part, stored as JSON. */
  record Head(long rows, Map<String, Double> meanLengths) {}

  /** A term, with its count in each field that lists it, by that field's number. */
  @SuppressWarnings("ArrayRecordComponent")
  record Listed(byte[] term, SortedMap<Integer, Long> counts) {}

  /**
   * Which fields have the terms. Most are listed in one, so a term has only the number of the field
   * with its highest count. Its other counts stand apart, in order of their terms.
   *
   * @param unlisted by field, the usual count of a word that it does not list
   */
  private record ByField(
      List<String> names,
      Numbers unlisted,
      Numbers highest,
      int others,
      Numbers otherTerms,
      Numbers otherFields,
      Numbers otherCounts) {
    static ByField read(List<String> names, ByteBuffer bytes, int at, int terms) {
      Numbers unlisted = Numbers.readWithWidth(bytes, at);
      Numbers highest = Numbers.readWithWidth(bytes, unlisted.end(names.size()));
      int others = bytes.getInt(highest.end(terms));
      Numbers otherTerms = Numbers.readWithWidth(bytes, highest.end(terms) + Integer.BYTES);
      Numbers fields = Numbers.readWithWidth(bytes, otherTerms.end(others));
      Numbers counts = Numbers.readWithWidth(bytes, fields.end(others));
      return new ByField(names, unlisted, highest, others, otherTerms, fields, counts);
    }

    long highestOther(int term, BitSet searched) {
      long most = 0;
      for (int at = Dictionary.firstNot(0, others, other -> otherTerms.get(other) < term);
          at < others && otherTerms.get(at) == term;
          at++) {
        if (searched.get(otherFields.get(at))) {
          most = Math.max(most, otherCounts.getLong(at));
        }
      }
      return most;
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

  /** What a word that is not listed counts as. Taking it for the rarest would overrate it. */
  private final long leastCount;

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
    leastCount = 0;
  }

  private TermCounts(TermCounts all, @Nullable BitSet searched, long leastCount) {
    head = all.head;
    terms = all.terms;
    counts = all.counts;
    norms = all.norms;
    byField = all.byField;
    this.searched = searched;
    this.leastCount = leastCount;
    leastRarity = LEAST_RARITY;
  }

  /** The same, where a term counts as in the one of these fields that has it most. */
  TermCounts in(List<Searched> fields) {
    if (byField == null) {
      return new TermCounts(this, null, 0);
    }
    var numbers = new BitSet();
    long unlisted = 0;
    for (Searched each : fields) {
      int number = byField.names.indexOf(each.field().name());
      if (number >= 0) {
        numbers.set(number);
        unlisted = Math.max(unlisted, byField.unlisted.getLong(number));
      }
    }
    boolean all = numbers.cardinality() == byField.names.size();
    return new TermCounts(this, all ? null : numbers, unlisted);
  }

  static boolean isAtStartOf(ByteBuffer object) {
    return object.remaining() >= Integer.BYTES
        && object.slice().order(ByteOrder.LITTLE_ENDIAN).getInt(0) == MAGIC;
  }

  /**
   * {@code terms} are in order, and name their fields by their places in {@code unlisted}, which
   * has each field's usual count of the other words.
   */
  static byte[] write(Head head, SortedMap<String, Long> unlisted, List<Listed> terms) {
    var counts = new long[terms.size()];
    var highest = new int[terms.size()];
    var otherTerms = new IntArrayList();
    var otherFields = new IntArrayList();
    var otherCounts = new LongArrayList();
    for (int t = 0; t < terms.size(); t++) {
      SortedMap<Integer, Long> byField = terms.get(t).counts;
      highest[t] = Collections.max(byField.entrySet(), Map.Entry.comparingByValue()).getKey();
      for (var each : byField.entrySet()) {
        if (each.getKey() == highest[t]) {
          counts[t] = each.getValue();
        } else {
          otherTerms.add(t);
          otherFields.add(each.getKey());
          otherCounts.add(each.getValue());
        }
      }
    }
    var out = Scratch.HEAP.newOutput();
    out.writeInt(MAGIC);
    out.writeInt(FORMAT);
    Strings.write(out, List.of(Json.write(head), Json.write(List.copyOf(unlisted.keySet()))));
    Strings.write(out, terms.stream().map(Listed::term).toList());
    Numbers.writeWithWidth(out, counts);
    Numbers.writeWithWidth(out, unlisted.values().stream().mapToLong(count -> count).toArray());
    Numbers.writeWithWidth(out, highest);
    out.writeInt(otherTerms.size());
    Numbers.writeWithWidth(out, otherTerms.toArray());
    Numbers.writeWithWidth(out, otherFields.toArray());
    Numbers.writeWithWidth(out, otherCounts.toArray());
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
    return searched == null || byField == null || searched.get(byField.highest.get(number))
        ? counts.getLong(number)
        : byField.highestOther(number, searched);
  }

  /** Nothing for a term that is too rare or too new to be listed. */
  long count(byte[] term) {
    int number = terms.find(0, size(), term);
    return number < 0 ? 0 : count(number);
  }

  float rarity(long count) {
    return Math.max(leastRarity, Census.rarity(Math.max(leastCount, count), head.rows));
  }

  LengthNorms norms(String field) {
    return norms.computeIfAbsent(
        field, _ -> new LengthNorms(head.meanLengths.getOrDefault(field, 0.0)));
  }
}
