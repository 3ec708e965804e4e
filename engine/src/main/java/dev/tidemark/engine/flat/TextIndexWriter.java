package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntArrayList;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.RowTable;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.analysis.EnglishForms;
import dev.tidemark.engine.values.FieldValues;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Writes the body of a {@link TextIndex}. A stored row's terms are taken from its old index, since
 * analysing a text again costs more than all else that a compaction does with the row. Other texts
 * are analysed into a {@link PostingsBuffer}, which is written out as a <em>run</em> whenever it is
 * full. The old indexes and the runs are then merged. Every way gives the same bytes.
 */
final class TextIndexWriter {
  private static final int FEWEST_GUIDED_ROWS = 1_024;
  private static final int FEWEST_URGENT_GUIDED_ROWS = 16_384;

  /** What the guides of format 6 aim to add to the size in format 3 at most, and what they may. */
  private static final double USUAL_GUIDES_SHARE = 0.22;

  private static final double MOST_GUIDES_SHARE = 0.25;

  /** Fewer rows are analysed sooner than their old index is fetched. */
  private static final int LEAST_COPIED_ROWS = 256;

  /** All of an old index is read, which pays only if at least one in this many rows is taken. */
  private static final int LEAST_COPIED_SHARE = 8;

  private static final long RUN_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private final SpillOutput out;
  private final Analysis analysis;
  private final int rowCount;
  private final int format;
  private final BytesRefBuilder text = new BytesRefBuilder();
  private long runHeapBytes = RUN_HEAP_BYTES;

  private PostingsBuffer buffer;
  private final IntArrayList bufferedRows = new IntArrayList();

  /** Null while all rows are in the buffer. */
  private @Nullable PostingsMerge merge;

  private final List<SpillOutput> temporaries = new ArrayList<>();

  /** {@code out} must be empty. */
  TextIndexWriter(SpillOutput out, String analyzer, int rowCount, int format) {
    this.out = out;
    this.analysis = Analysis.named(analyzer);
    this.rowCount = rowCount;
    this.format = format;
    buffer = new PostingsBuffer(analysis, rowCount, format == IndexObject.FORMAT_2);
  }

  TextIndexWriter withRunsOf(long heapBytes) {
    runHeapBytes = heapBytes;
    return this;
  }

  /**
   * Guides pay only among many terms. A writer waits for an urgent build, and unless it is large, a
   * compaction soon replaces it.
   */
  static boolean wantsGuides(IndexLabel label, boolean urgent) {
    return label.rowCount() >= (urgent ? FEWEST_URGENT_GUIDED_ROWS : FEWEST_GUIDED_ROWS);
  }

  /**
   * Returns the format. That is 3 in place of 6 if even the least guides would be too large, as
   * when nearly every term is short, rare and has a stem.
   *
   * @param texts each is a string, a list of them, or null
   */
  int write(List<@Nullable Object> texts, Engine.EarlierIndexes earlier) {
    if (texts instanceof FieldValues field) {
      addRows(new Origins(field), field.place, earlier);
    } else {
      for (int row = 0; row < rowCount; row++) {
        RowTexts.append(texts.get(row), text);
        analyse(row);
      }
    }
    SortedTerms terms = sorted();
    TextIndex index = terms.write(out, format);
    boolean fallsBack = format == IndexObject.FORMAT_6 && !addGuides(index);
    if (fallsBack) {
      out.discard();
      terms.write(out, IndexObject.FORMAT);
    }
    temporaries.forEach(SpillOutput::discard);
    return fallsBack ? IndexObject.FORMAT : format;
  }

  /** An index on the heap of the words of a keyword's values, whose row 0 is ordinal 1. */
  static TextIndex ofValues(Column column, IntPredicate wanted) {
    SpillOutput out = Scratch.HEAP.newOutput();
    int count = column.distinct();
    var writer = new TextIndexWriter(out, OpenSegment.KEYWORD_ANALYZER, count, IndexObject.FORMAT);
    for (int value = 0; value < count; value++) {
      if (wanted.test(value)) {
        column.values().append(value, writer.text);
      }
      writer.analyse(value);
    }
    writer.sorted().write(out, IndexObject.FORMAT);
    return new TextIndex(null, count, out.finish(), 0, IndexObject.FORMAT);
  }

  private void addRows(Origins rows, int place, Engine.EarlierIndexes earlier) {
    @Nullable TextIndex[] old = oldIndexes(rows, earlier);
    var newRows = new int[old.length][];
    for (int source = 0; source < old.length; source++) {
      newRows[source] = new int[old[source] == null ? 0 : rows.sources.get(source).size()];
      Arrays.fill(newRows[source], PostingsMerge.DROPPED);
    }
    var texts = new RowTexts(rows, place);
    for (int row = 0; row < rowCount; row++) {
      int source = rows.sourceOf[row];
      if (source == Origins.NONE || old[source] == null) {
        Texts stored = texts.storedIn(row);
        if (stored != null && stored.words() != null) {
          bufferFor(row).add(stored, rows.rowOf[row]);
        } else {
          texts.append(row, text);
          analyse(row);
        }
      } else {
        newRows[source][rows.rowOf[row]] = row;
      }
    }
    for (int source = 0; source < old.length; source++) {
      TextIndex index = old[source];
      if (index != null) {
        merge().add(index, newRows[source]);
      }
    }
  }

  /** By source of the rows: its index, if that is worth reading and can be had. */
  private static @Nullable TextIndex[] oldIndexes(Origins rows, Engine.EarlierIndexes earlier) {
    var taken = new int[rows.sources.size()];
    for (int source : rows.sourceOf) {
      if (source != Origins.NONE) {
        taken[source]++;
      }
    }
    var worthwhile = new ArrayList<RowTable>();
    for (int source = 0; source < taken.length; source++) {
      RowTable table = rows.sources.get(source);
      if (taken[source] >= Math.max(LEAST_COPIED_ROWS, table.size() / LEAST_COPIED_SHARE)) {
        worthwhile.add(table);
      }
    }
    Map<RowTable, ByteBuffer> indexes = earlier.of(worthwhile);
    @Nullable TextIndex[] found = new TextIndex[taken.length];
    for (int source = 0; source < taken.length; source++) {
      ByteBuffer bytes = indexes.get(rows.sources.get(source));
      if (bytes != null && IndexObject.read(bytes) instanceof TextIndex text && text.hasLengths()) {
        found[source] = text;
      }
    }
    return found;
  }

  /** Adds the row whose text, or array of texts, is in {@link #text}. */
  private void analyse(int row) {
    bufferFor(row).add(text);
    text.clear();
  }

  /** The buffer to which this row is to be added next. */
  private PostingsBuffer bufferFor(int row) {
    // Format 2 stores weights in place of repeats, so it cannot be merged.
    if (buffer.heapBytes() > runHeapBytes && format != IndexObject.FORMAT_2) {
      writeRun();
    }
    bufferedRows.add(row);
    return buffer;
  }

  private void writeRun() {
    TextIndex run = buffer.sorted().write(newTemporary(), IndexObject.FORMAT_6);
    merge().add(run, bufferedRows.toArray());
    buffer = new PostingsBuffer(analysis, 0, false);
    bufferedRows.clear();
  }

  private PostingsMerge merge() {
    if (merge == null) {
      merge = new PostingsMerge(rowCount);
    }
    return merge;
  }

  private SortedTerms sorted() {
    if (merge == null) {
      return buffer.sorted();
    }
    writeRun();
    SortedTerms terms = merge().merge(newTemporary());
    merge = null; // The guides need its heap.
    return terms;
  }

  private SpillOutput newTemporary() {
    temporaries.add(out.newSibling());
    return temporaries.getLast();
  }

  /** Says whether they keep to their share. */
  private boolean addGuides(TextIndex index) {
    int length = index.termsLength();
    long savedByTerm =
        Integer.BYTES + (long) Numbers.widthOf(length) - TextIndex.placeWidth(length, format);
    long inFormat3 = out.size() + savedByTerm * index.size();
    long most = (long) (inFormat3 * (1 + USUAL_GUIDES_SHARE));
    var slots = new TermSlots.Writer();
    for (int t = 0; t < index.size(); t++) {
      byte[] term = index.term(t);
      byte[] stem = analysis.stems() ? null : EnglishForms.stemOf(term);
      int offset = index.placeOf(t) - index.placeOf(0);
      slots.add(term, offset);
      if (stem != null && !Arrays.equals(stem, term)) {
        slots.add(stem, offset);
      }
    }
    slots.write(out, index.termsLength());
    TermTrie.write(out, index, (most - out.size()) * 3 / 4);
    PrefixLists.write(out, index, analysis, most - out.size());
    return out.size() <= inFormat3 * (1 + MOST_GUIDES_SHARE);
  }
}
