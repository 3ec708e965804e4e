package dev.tidemark.engine.flat;

import static dev.tidemark.engine.InvalidObjectException.requireIntact;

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
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Builds {@link TermCounts} by adding up the counts that indexes and keyword columns already hold.
 * Rows that were replaced count until they are compacted away, and a term counts as in the field of
 * a segment that has it most.
 */
final class TermCountsWriter {
  /** Of a large collection it reads this much. Ids are hashed, so any shards are a fair sample. */
  private static final long SAMPLE_BYTES = 48 << 20;

  /** Bounds the worker's heap. A term that first appears after this many is rare. */
  private static final int MOST_SEEN = 1 << 19;

  /** Every node of the collection holds the table, so it lists one term for every two rows. */
  private static final int FEWEST_LISTED = 1 << 12;

  private static final int MOST_LISTED = 1 << 16;

  /** A keyword with more values in a segment is a code or an address, whose words are all rare. */
  private static final int MOST_KEYWORDS = 4_096;

  private final CollectionSpec spec;
  private final ObjectSource source;
  private final Distinct terms = new Distinct();

  /** By term: in earlier segments, and in the present one. */
  private long[] counts = {};

  private int[] inSegment = {};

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
          addKeywords(rows.column(place));
        }
      }
    }
    for (int term = 0; term < terms.size(); term++) {
      counts[term] += inSegment[term];
      inSegment[term] = 0;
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
      note(index.term(t), index.count(t));
    }
    long[] sums = lengths.computeIfAbsent(field, _ -> new long[2]);
    for (int row = 0; row < index.rows(); row++) {
      int length = index.length(row, recount);
      sums[0] += length;
      sums[1] += Math.min(1, length);
    }
  }

  private void addKeywords(Column column) {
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
      note(words.term(t), count);
    }
  }

  private void note(byte[] text, int count) {
    int term = terms.size() < MOST_SEEN ? terms.numberOf(text, 0, text.length) : terms.find(text);
    if (term >= 0) {
      counts = ArrayUtil.grow(counts, term + 1);
      inSegment = ArrayUtil.grow(inSegment, term + 1);
      inSegment[term] = Math.max(inSegment[term], count);
    }
  }

  private byte[] finish(long rows, double scale) {
    int size = terms.size();
    int most = Math.clamp(rows / 2, FEWEST_LISTED, MOST_LISTED);
    long[] sorted = Arrays.stream(counts, 0, size).sorted().toArray();
    long tooFew = size <= most ? 0 : sorted[size - most - 1];
    int[] listed = IntStream.of(terms.sorted()).filter(t -> counts[t] > tooFew).toArray();
    var texts = new ArrayList<byte[]>(listed.length);
    var scaled = new long[listed.length];
    for (int term : listed) {
      scaled[texts.size()] = Math.round(counts[term] * scale);
      texts.add(BytesRef.deepCopyOf(terms.get(term, new BytesRef())).bytes);
    }
    var means = new TreeMap<String, Double>();
    lengths.forEach((field, sums) -> means.put(field, sums[0] / (double) Math.max(1, sums[1])));
    return TermCounts.write(new TermCounts.Head(rows, means), texts, scaled);
  }
}
