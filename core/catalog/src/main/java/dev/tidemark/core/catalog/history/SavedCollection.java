package dev.tidemark.core.catalog.history;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CollectionEdit;
import dev.tidemark.core.catalog.FileUse;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.FurthestPositions;
import dev.tidemark.model.StoredObject;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * One collection of a catalog's image, on its way into a running cluster. That may be another
 * cluster, so it comes with the clocks that its data was dated by.
 *
 * @param state its {@link Restore#essence}
 * @param uploadEpoch by which its checkpoints expire
 * @param age by which the revisions of its deleted rows expire
 * @param level the feature level of the cluster that wrote it
 */
public record SavedCollection(CollectionState state, long uploadEpoch, long age, int level) {
  public static Optional<SavedCollection> of(CatalogImage image, String name) {
    long age = image.uploadEpoch() - image.skippedEpochs();
    return image.collections().stream()
        .filter(state -> state.draft() == null && state.spec().name().equals(name))
        .findFirst()
        .map(
            state ->
                new SavedCollection(
                    Restore.essence(state),
                    image.uploadEpoch(),
                    age + state.ageOffset(),
                    image.level()));
  }

  public String name() {
    return state.spec().name();
  }

  /** Those that are in files. */
  public List<StoredObject> objects() {
    return FileUse.needed(state);
  }

  public SavedCollection withoutCheckpoints() {
    var edit = new CollectionEdit(state);
    state.checkpoints().forEach(each -> edit.forget(each.name()));
    return new SavedCollection(edit.result(), uploadEpoch, age, level);
  }

  /** The same rows as another collection, in files that {@code files} gives new names. */
  public SavedCollection as(String name, long id, UnaryOperator<String> files) {
    return new SavedCollection(new Renaming(name, id, files).of(state), uploadEpoch, age, level);
  }

  /**
   * The record that adds it to a catalog. Its numbers resume above all that its name has had there,
   * and above the clock's {@code base}, since its own cluster may have gone on after the image. Its
   * clocks resume where they stood.
   */
  public CatalogRecord.CollectionRestored into(Catalog catalog, long base) {
    long own = Math.max(state.counters().version(), state.counters().change());
    long above = Breaks.above(Math.max(own, catalog.floor()), base);
    var edit =
        new CollectionEdit(
            SegmentRenumbering.of(
                Restore.renumbered(state, above, catalog.uploadEpoch() - uploadEpoch, Map.of())));
    edit.ageOffset(age - catalog.age());
    edit.noteFurthest(FurthestPositions.UNKNOWN);
    return new CatalogRecord.CollectionRestored(edit.result());
  }
}
