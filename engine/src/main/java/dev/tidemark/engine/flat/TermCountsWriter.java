package dev.tidemark.engine.flat;

import static dev.tidemark.engine.InvalidObjectException.requireIntact;

import com.carrotsearch.hppc.IntLongHashMap;
import dev.tidemark.engine.ObjectSource;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Builds {@link TermCounts} by adding up the counts that indexes and keyword columns already hold.
 * Rows that were replaced count until they are compacted away.
 */
final class TermCountsWriter {
  /** Of a large collection it reads this much. Ids are hashed, so any shards are a fair sample. */
  private static final long SAMPLE_BYTES = 48 << 20;

  /** Bounds the worker's heap. A term that first appears after this many is rare. */
  private static final int MOST_SEEN = 1 << 19;

  /**
   * Every node of the collection holds the table, so a field lists one term for so many rows.
   * Fields share no places, or one that is not searched would shape scores. journal/summary-size.md
   * has what more places gain.
   */
  private static final int ROWS_A_PLACE = 4;

  private static final int FEWEST_LISTED = 1 << 10;
  private static final int MOST_LISTED = 1 << 15;

  /**
   * A longer term takes the places of several. A field of long, unique keywords otherwise made its
   * collection a fifth larger ({@code SearchedFieldsTest}).
   */
  private static final int BYTES_A_PLACE = 16;

  /** A keyword with more values in a segment is a code or an address, whose words are all rare. */
  private static final int MOST_KEYWORDS = 4_096;

  private final CollectionSpec spec;
  private final ObjectSource source;
  private final Distinct terms = new Distinct();

  /** By field, and then by the number of a term. */
  private final SortedMap<String, IntLongHashMap> counts = new TreeMap<>();

  /** By field: the sum of its lengths, and how many rows have one. */
  private final Map<String, long[]> lengths = new HashMap<>();

  private TermCountsWriter(CollectionSpec spec, ObjectSource source) {
    this.spec = spec;
    this.source = source;
  }

  static byte[] write(CollectionSpec spec, List<Content> segments, ObjectSource source)
      throws IOException {
    var writer = new TermCountsWriter(spec, source);
    var byShard = new ArrayList<>(segments);
    byShard.sort(Comparator.comparingInt(content -> content.shards().first()));
    long rows = 0;
    long sampled = 0;
    long bytes = 0;
    var sample = new ArrayList<Content>();
    for (Content content : byShard) {
      rows += content.rowCount() - content.deleteCount();
      if (bytes < SAMPLE_BYTES) {
        sampled += content.rowCount() - content.deleteCount();
        bytes += writer.objectsOf(content).mapToLong(StoredObject::length).sum();
        sample.add(content);
      }
    }
    source.prefetch(sample.stream().flatMap(writer::objectsOf).toList());
    for (Content content : sample) {
      writer.add(content);
    }
    return writer.finish(rows, rows / (double) Math.max(1, sampled));
  }

  private Stream<StoredObject> objectsOf(Content content) {
    return Stream.concat(
        textIndexesOf(content).stream().map(Index::object),
        readsKeywords() ? Stream.of(content.rows()) : Stream.empty());
  }

  private static List<Index> textIndexesOf(Content content) {
    return content.indexes().stream()
        .filter(index -> index.settings() instanceof IndexSettings.Text)
        .toList();
  }

  /** With vectors in it, a rows object is too much to fetch for its keywords. */
  private boolean readsKeywords() {
    return spec.fields().stream().noneMatch(field -> field.type() == FieldType.VECTOR)
        && spec.fields().stream().anyMatch(field -> field.type() == FieldType.KEYWORD);
  }

  private void add(Content content) throws IOException {
    for (Index each : textIndexesOf(content)) {
      var index = (TextIndex) IndexObject.read(read(each.object()));
      addText(each.field(), index, index.hasLengths() ? null : recountOf(content, index));
    }
    if (readsKeywords()) {
      var rows = new RowsObject(spec, read(content.rows()));
      for (int place = 0; place < spec.fields().size(); place++) {
        if (spec.fields().get(place).type() == FieldType.KEYWORD) {
          addKeywords(spec.fields().get(place).name(), rows.column(place));
        }
      }
    }
  }

  private ByteBuffer read(StoredObject object) throws IOException {
    return requireIntact(object, source.read(object));
  }

  private Recount recountOf(Content content, TextIndex index) throws IOException {
    var rows = new RowsObject(spec, read(content.rows()));
    return new Recount(spec, rows, index, new int[0], () -> {});
  }

  private void addText(String field, TextIndex index, @Nullable Recount recount) {
    for (int t = 0; t < index.size(); t++) {
      note(field, index.term(t), index.count(t));
    }
    long[] sums = lengths.computeIfAbsent(field, _ -> new long[2]);
    for (int row = 0; row < index.rows(); row++) {
      int length = index.length(row, recount);
      sums[0] += length;
      sums[1] += Math.min(1, length);
    }
  }

  private void addKeywords(String field, Column column) {
    if (column.distinct() > MOST_KEYWORDS) {
      return;
    }
    TextIndex words = TextIndexWriter.ofValues(column, _ -> true);
    for (int t = 0; t < words.size(); t++) {
      TextMatcher values = words.rowsOf(t);
      int count = 0;
      for (int v = values.seek(0); v != CandidateSource.END; v = values.seek(v + 1)) {
        count += column.start(v + 2) - column.start(v + 1);
      }
      note(field, words.term(t), count);
    }
  }

  private void note(String field, byte[] text, int count) {
    int term = terms.size() < MOST_SEEN ? terms.numberOf(text, 0, text.length) : terms.find(text);
    if (term >= 0) {
      counts.computeIfAbsent(field, _ -> new IntLongHashMap()).addTo(term, count);
    }
  }

  /** The highest count among the terms of a field that do not get one of so many places. */
  private long highestUnlisted(IntLongHashMap inField, int places) {
    var placesByCount = new TreeMap<Long, Long>(Comparator.reverseOrder());
    var text = new BytesRef();
    for (var each : inField) {
      long taken = Math.max(1, Math.ceilDiv(terms.get(each.key, text).length, BYTES_A_PLACE));
      placesByCount.merge(each.value, taken, Long::sum);
    }
    long left = places;
    for (var each : placesByCount.entrySet()) {
      left -= each.getValue();
      if (left < 0) {
        return each.getKey();
      }
    }
    return 0;
  }

  /** The mean of the counts up to {@code most}, where a term is typed as often as rows have it. */
  private static double usualCount(IntLongHashMap inField, long most) {
    double sum = 0;
    long weight = 0;
    for (var each : inField) {
      if (each.value <= most) {
        sum += (double) each.value * each.value;
        weight += each.value;
      }
    }
    return sum / Math.max(1, weight);
  }

  private byte[] finish(long rows, double scale) {
    int most = Math.clamp(rows / ROWS_A_PLACE, FEWEST_LISTED, MOST_LISTED);
    var kept = new HashMap<Integer, SortedMap<Integer, Long>>();
    var unlisted = new TreeMap<String, Long>();
    counts.forEach(
        (name, inField) -> {
          int field = unlisted.size();
          // A term that one row has is as rare as one that none has.
          long tooFew = Math.max(1, highestUnlisted(inField, most));
          for (var each : inField) {
            if (each.value > tooFew) {
              kept.computeIfAbsent(each.key, _ -> new TreeMap<>())
                  .put(field, Math.round(each.value * scale));
            }
          }
          unlisted.put(name, Math.round(usualCount(inField, tooFew) * scale));
        });
    var listed = new ArrayList<TermCounts.Listed>(kept.size());
    for (int term : terms.sorted()) {
      SortedMap<Integer, Long> byField = kept.get(term);
      if (byField != null) {
        byte[] text = BytesRef.deepCopyOf(terms.get(term, new BytesRef())).bytes;
        listed.add(new TermCounts.Listed(text, byField));
      }
    }
    var means = new TreeMap<String, Double>();
    lengths.forEach((name, sums) -> means.put(name, sums[0] / (double) Math.max(1, sums[1])));
    return TermCounts.write(new TermCounts.Head(rows, means), unlisted, listed);
  }
}
