package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongArrayList;
import dev.tidemark.engine.analysis.Analysis;
import java.util.ArrayList;
import java.util.List;

/** Gives a text field's buffered patches their {@link TextLayer layers}. */
final class PatchedText extends BufferLayers<TextLayer> {
  private final Analysis analysis;

  PatchedText(ChangedSegment segment, int place, Analysis analysis) {
    super(segment, place);
    this.analysis = analysis;
  }

  @Override
  TextLayer write(List<TextLayer> beneath, List<TextLayer> merged, List<Patch> patches) {
    var terms = new ArrayList<BufferedTerms>(merged.size() + 1);
    var cells = new LongArrayList();
    for (TextLayer layer : merged) {
      terms.add(layer.terms);
      for (int at = 0; at < layer.size(); at++) {
        cells.add(layer.cellAt(at));
      }
    }
    var texts = new IntObjectHashMap<List<?>>();
    for (Patch patch : patches) {
      texts.put(patch.change(), patch.values());
      cells.add(TextLayer.cell(patch.row(), patch.change()));
    }
    if (!patches.isEmpty()) {
      int from = patches.getLast().change();
      terms.add(BufferedTerms.of(analysis, from, patches.getFirst().change() + 1, texts::get));
    }
    return new TextLayer(BufferedTerms.join(terms), cells.toArray());
  }

  @Override
  long bytesOf(TextLayer layer) {
    return layer.bytes();
  }
}
