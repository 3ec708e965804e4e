package dev.tidemark.engine.flat;

import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One dictionary for a slice's large text indexes, in which a search looks for a word's typos once,
 * and not in each index. Slices that differ only in small segments share it.
 *
 * <p>It has every term of those indexes that a word of the letters a to z can be a misspelling of.
 * It may also have terms of indexes that have gone, which do no harm.
 *
 * <p>It lives in the heap that the indexes are charged for. That is enough where a few dozen have
 * much the same words. An index whose terms do not fit is searched by itself, more slowly.
 */
final class SharedTerms {
  static final SharedTerms NONE = new SharedTerms(List.of(), Set.of(), PackedTerms.EMPTY, 0);

  private static final int LEAST_ROWS = 1_024;

  final PackedTerms terms;
  private final List<TextIndex> large;
  private final Set<TextIndex> covered;

  /** How many indexes have gone, and may have left terms behind. */
  private final int gone;

  private SharedTerms(List<TextIndex> large, Set<TextIndex> covered, PackedTerms terms, int gone) {
    this.large = large;
    this.covered = covered;
    this.terms = terms;
    this.gone = gone;
  }

  boolean covers(TermIndex index) {
    return index instanceof TextIndex stored && covered.contains(stored);
  }

  static List<TextIndex> largeIndexesOf(List<OpenSegment> segments) {
    var now = new ArrayList<TextIndex>();
    for (OpenSegment segment : segments) {
      for (TextIndex index : segment.texts) {
        if (index != null && index.rows() >= LEAST_ROWS && index.hasLengths()) {
          now.add(index);
        }
      }
    }
    return now;
  }

  /** The one for the slice that follows. */
  SharedTerms of(List<TextIndex> now) {
    if (now.equals(large)) {
      return this;
    }
    long room = now.stream().mapToLong(TextIndex::byteSize).sum() / StoredObject.BYTES_PER_MARK;
    if (terms.bytes() > room) {
      return NONE.of(now); // Indexes that paid for it have gone.
    }
    var still = new HashSet<>(now);
    still.retainAll(covered);
    int left = gone + covered.size() - still.size();
    PackedTerms all = terms;
    for (TextIndex index : now) {
      PackedTerms more = still.contains(index) ? all : with(all, index, room);
      if (more == null) {
        // Starting again costs as much as all the indexes, so it waits until as many have gone.
        return left >= now.size() ? NONE.of(now) : new SharedTerms(now, still, all, left);
      }
      all = more;
      still.add(index);
    }
    return new SharedTerms(now, still, all, left);
  }

  /** Numbers and codes are most of a catalogue's terms, and no word is a misspelling of one. */
  private static @Nullable PackedTerms with(PackedTerms known, TextIndex index, long room) {
    String analyzer = ((IndexSettings.Text) index.label().settings()).fullName();
    boolean skipsCodes = Analysis.named(analyzer).splitsCodes();
    return known.with(
        index,
        t ->
            !(Character.isDigit(index.byteAt(t, 0)) && Character.isDigit(index.byteAt(t, 1)))
                && !(skipsCodes && Completions.lettersOfCode(index, t, 0) > 0),
        room);
  }
}
