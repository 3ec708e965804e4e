package dev.tidemark.cli;

import dev.tidemark.api.Checks;
import dev.tidemark.coordinator.backup.CollectionRecovery;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.history.SavedCollection;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The part of {@code restore} that adds one collection to a running cluster. */
final class CollectionRestore {
  /** Nodes get this long to load it, and as long again as it took to copy. */
  private static final Duration LOADING = Duration.ofMinutes(1);

  @Option(
      names = "--collection",
      required = true,
      paramLabel = "NAME",
      description = "Restore only this collection, into a cluster that may be in use.")
  String collection;

  @Option(names = "--as", paramLabel = "NAME", description = "Give it another name.")
  @Nullable String as;

  @Option(names = "--without-checkpoints", description = "Leave out its checkpoints.")
  boolean withoutCheckpoints;

  @Option(
      names = "--discard-changes",
      description = "With cells: give up the later changes that its drop has kept, for good.")
  boolean discards;

  record Summary(
      String collection,
      String takenAt,
      long bytes,
      int checkpoints,
      List<String> draftsLeftOut,
      boolean searchable) {}

  /** Restores it from a catalog's image of that Unix time, and prints the outcome. */
  void run(CollectionRecovery recovery, CatalogImage image, long timeMs, Output output)
      throws IOException {
    String name = Checks.collectionName(Objects.requireNonNullElse(as, collection));
    String takenAt = Instant.ofEpochMilli(timeMs).toString();
    SavedCollection saved =
        SavedCollection.of(image, Checks.collectionName(collection))
            .map(all -> withoutCheckpoints ? all.withoutCheckpoints() : all)
            .orElseThrow(
                () ->
                    new TidemarkException(
                        ErrorCode.NOT_FOUND,
                        "%s of %s has no collection %s. %s"
                            .formatted(
                                recovery.source(),
                                takenAt,
                                collection,
                                recovery.source().remedy())));
    long begun = System.nanoTime();
    long id = recovery.restore(saved, name, image, timeMs, discards);
    var summary =
        new Summary(
            name,
            takenAt,
            saved.objects().stream().mapToLong(StoredObject::length).sum(),
            saved.state().checkpoints().size(),
            draftsIn(image),
            recovery.awaitSearchable(name, id, LOADING.plusNanos(System.nanoTime() - begun)));
    if (!summary.draftsLeftOut().isEmpty()) {
      output.note("Its drafts were left out: " + String.join(", ", summary.draftsLeftOut()) + ".");
    }
    if (!summary.searchable()) {
      output.note("It is not served yet. To see why, run: tidemark explain " + name);
    }
    output.result(
        summary,
        () ->
            "Restored %s as of %s: %s.".formatted(name, takenAt, ByteSize.format(summary.bytes())));
  }

  private List<String> draftsIn(CatalogImage image) {
    return image.collections().stream()
        .map(state -> state.spec().name())
        .filter(name -> DraftName.isDraft(name) && !DraftName.isStage(name))
        .filter(name -> DraftName.owner(name).equals(collection))
        .map(DraftName::shortName)
        .toList();
  }
}
