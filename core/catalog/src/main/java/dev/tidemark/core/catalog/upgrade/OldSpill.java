package dev.tidemark.core.catalog.upgrade;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Up to 0.6.0, small segments could lie in the log, and a checkpoint's were moved to one file. */
final class OldSpill {
  private OldSpill() {}

  static Checkpoint apply(CatalogRecord.Spilled record, Checkpoint checkpoint) {
    if (!checkpoint.name().equals(record.checkpoint())) {
      return checkpoint;
    }
    SavedRows rows = checkpoint.rows();
    Map<StoredObject, StoredObject> places = placesIn(record.file(), rows);
    List<Piece> moved =
        rows.pieces().stream().map(it -> isLogged(it) ? moved(it, places) : it).toList();
    return new Checkpoint(
        checkpoint.name(),
        new SavedRows(rows.spec(), rows.through(), moved, rows.sources()),
        checkpoint.expiresAt());
  }

  /** The file has their bytes one after another. */
  private static Map<StoredObject, StoredObject> placesIn(String file, SavedRows rows) {
    var places = new HashMap<StoredObject, StoredObject>();
    long offset = 0;
    for (StoredObject object :
        Piece.objectsOf(rows.pieces().stream().filter(OldSpill::isLogged).toList())) {
      var place = new StoredObject(file, offset, object.length(), object.crc32c());
      offset += places.putIfAbsent(object, place) == null ? object.length() : 0;
    }
    return places;
  }

  /** An index that was swapped in is in the store, and stays with the rows it was built for. */
  private static boolean isLogged(Piece piece) {
    return !piece.isCut() && piece.content().objects().stream().allMatch(StoredObject::inLog);
  }

  private static Piece moved(Piece piece, Map<StoredObject, StoredObject> places) {
    Segment old = piece.segment();
    Content content = old.content().moved(object -> places.getOrDefault(object, object));
    return new Piece(new Segment(old.id(), old.change(), old.origin(), content), piece.shards());
  }
}
