package dev.tidemark.engine.patch;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.Layers;
import dev.tidemark.engine.Layers.Outcome;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.history.IdWalk.Entry;
import dev.tidemark.engine.history.RowHistory;
import dev.tidemark.engine.values.DerivedRow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Joins an id's history to the {@link Layers}. What they have for a row counts as a settled write,
 * so a new patch is carried out on that, and no earlier one is read again.
 */
record LayeredRows(Layers.Editor editor) {
  /** An id's entries, with the latest outcome in the layers among them. */
  List<Entry> withOutcome(List<Entry> entries) {
    // An outcome is of no use if a compaction has since put another row in its row's place.
    long replacedAt = Long.MAX_VALUE;
    for (int at = entries.size() - 1; at >= 0; at--) {
      Entry entry = entries.get(at);
      Outcome outcome =
          entry.mark().kind() == RowMark.Kind.STEPS ? null : editor.find(entry.rows(), entry.row());
      if (outcome != null && outcome.seal() < replacedAt) {
        var all = new ArrayList<>(entries);
        all.add(entry.with(outcome));
        all.sort(Entry.ORDER);
        return all;
      }
      if (entry.isSettled()) {
        break;
      }
      replacedAt = entry.mark().isEdit() ? replacedAt : entry.seal();
    }
    return entries;
  }

  /**
   * Records what an id's writes through {@code seal} have made of the row of {@code base}. It does
   * so after patches that were ignored too, or each later one would have to try them all again.
   */
  void put(Entry base, long seal, RowHistory history) {
    Outcome passedOver = base.layered() == null ? editor.find(base.rows(), base.row()) : null;
    if (history.stored() != null && !history.hasPatches() && passedOver == null) {
      return;
    }
    RowFields now = Objects.requireNonNull(history.fields());
    BitSet changed = now instanceof DerivedRow derived ? derived.changedPlaces() : new BitSet();
    for (int place = 0; passedOver != null && place < now.fields().size(); place++) {
      if (!Objects.deepEquals(passedOver.fields().at(place), now.at(place))) {
        changed.set(place);
      }
    }
    editor.put(base.rows(), base.row(), new Outcome(seal, history.settled(0), now), changed);
  }
}
