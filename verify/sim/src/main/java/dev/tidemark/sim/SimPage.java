package dev.tidemark.sim;

import dev.tidemark.core.entry.Part;
import dev.tidemark.core.keeper.PageReader;
import dev.tidemark.core.keeper.ParkedSlice;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.sim.SimSearch.Found;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A page from a parked slice. It checks that it is given each segment once, and loaded. */
final class SimPage implements PageReader {
  private final SimNode node;
  private final ShardSet shards;
  private final long readMs;
  private final Consumer<Part<Found>> found;
  private final Consumer<TidemarkException> refused;
  private final List<Piece> read = new ArrayList<>();

  SimPage(
      SimNode node,
      ShardSet shards,
      long readMs,
      Consumer<Part<Found>> found,
      Consumer<TidemarkException> refused) {
    this.node = node;
    this.shards = shards;
    this.readMs = readMs;
    this.found = found;
    this.refused = refused;
  }

  @Override
  public boolean readsInParts() {
    return true;
  }

  @Override
  public void read(ParkedSlice slice, List<Piece> pieces, boolean last, Consumer<Boolean> ended) {
    node.memory().use(Piece.objectsOf(pieces));
    node.after(
        readMs,
        () -> {
          pieces.stream()
              .filter(
                  piece -> !piece.isSummary() && !node.sim.engine.isOfTail(piece.content().rows()))
              .forEach(read::add);
          node.memory().stopUsing(Piece.objectsOf(pieces));
          SimEngine.View view = node.memory().viewOf(slice);
          ended.accept(true);
          if (last) {
            checkAgainst(view);
            found.accept(
                slice.part(
                    node.name, shards, new Found(view.digest(shards), view.pieces(), view.tail())));
          }
        });
  }

  private void checkAgainst(SimEngine.View view) {
    List<Piece> wanted =
        view.pieces().stream()
            .filter(piece -> !piece.isSummary() && piece.shards().intersects(shards))
            .toList();
    if (read.size() != wanted.size() || !read.containsAll(wanted)) {
      throw new Violation(Violation.Kind.WRONG_ANSWER, node + " read " + read + " for " + wanted);
    }
  }

  @Override
  public void refused(TidemarkException why) {
    refused.accept(why);
  }
}
