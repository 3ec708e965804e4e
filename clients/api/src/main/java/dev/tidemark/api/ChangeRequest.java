package dev.tidemark.api;

import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Reindex;
import dev.tidemark.model.StoredObject;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change that a user's own pipeline built and uploaded.
 *
 * @param collectionId from the build rules, so that it cannot land in a recreated collection
 */
public record ChangeRequest(long collectionId, Change change) {
  public ChangeRequest {
    Checks.between("collection_id", collectionId, 1, Long.MAX_VALUE);
    switch (Checks.required("change", change)) {
      case Change.Seal seal -> {
        checkWhole("change.segments", seal.segments());
        all("change.remove", seal.remove());
        for (Reindex reindex : all("change.reindex", seal.reindex())) {
          all("each reindex's add", reindex.add()).forEach(ChangeRequest::checkWhole);
          all("each reindex's remove", reindex.remove()).forEach(Checks::fieldName);
        }
      }
      case Change.Withdraw withdraw ->
          Checks.between("change.seal", withdraw.seal(), 1, Long.MAX_VALUE);
      case Change.Compact compact -> {
        for (Change.Input input : all("change.inputs", compact.inputs())) {
          Checks.required("each input's shards", input.shards());
        }
        checkWhole("change.outputs", compact.outputs());
      }
      case Change.Swap swap -> checkWhole(Checks.required("change.index", swap.index()));
      case Change.Fold _, Change.Flush _ ->
          throw Checks.bad("change.type must be seal, compact, swap or withdraw");
    }
  }

  // JSON can leave out what the records take for granted. Whether it all makes sense is checked
  // against the objects and the catalog.

  private static void checkWhole(String key, List<Content> segments) {
    for (Content segment : all(key, segments)) {
      Checks.required("each segment's shards", segment.shards());
      checkWhole(Checks.required("each segment's rows", segment.rows()));
      checkMetadata(segment.metadata());
      segment.indexes().forEach(ChangeRequest::checkWhole);
    }
  }

  private static void checkWhole(Index index) {
    Checks.required("each index's field", index.field());
    if (Checks.required("each index's settings", index.settings())
        instanceof IndexSettings.Opaque(Object opaque)) {
      Checks.fieldName(index.field());
      Checks.opaque("an index's settings", Checks.required("settings.opaque", opaque));
    }
    checkWhole(Checks.required("each index's object", index.object()));
    checkMetadata(index.metadata());
  }

  private static void checkMetadata(@Nullable Object metadata) {
    if (metadata != null) {
      Checks.atMost("metadata", Json.write(metadata).length, Limits.MAX_METADATA_BYTES);
    }
  }

  private static void checkWhole(StoredObject object) {
    if (FileName.parse(Checks.required("each object's file", object.file())).isEmpty()) {
      throw Checks.bad(Checks.quote(object.file()) + " is not a file name like 12/7-9f3c");
    }
    Checks.between("each object's charge", object.declaredCharge(), 0, 1L << 40);
  }

  private static <T> List<T> all(String key, List<T> values) {
    return Checks.list(key, Checks.required(key, values), Integer.MAX_VALUE);
  }
}
