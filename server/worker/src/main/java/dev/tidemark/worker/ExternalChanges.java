package dev.tidemark.worker;

import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.Sha256;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.Version;
import dev.tidemark.model.status.Stage;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.wire.Cbor;
import dev.tidemark.wire.WorkerProtocol;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Verifies the changes of users' pipelines, and submits them. It never deletes their files. */
final class ExternalChanges {

  /** An opaque object is only passed through its checksum, however long it is. */
  private static final long STREAMED_BYTES = 1 << 20;

  private final CatalogClient catalog;
  private final ChangeBuilder builder;
  private final ObjectStore store;
  private final long maxBytes;

  ExternalChanges(CatalogClient catalog, ChangeBuilder builder, long maxBytes) {
    this.maxBytes = maxBytes;
    this.catalog = catalog;
    this.builder = builder;
    this.store = builder.store;
  }

  /** The bytes to set aside for verifying a change. A compaction's inputs are not known yet. */
  long weigh(Change change) {
    if (change.objects().stream().allMatch(object -> object.declaredCharge() > 0)
        && !change.objects().isEmpty()) {
      return Math.min(STREAMED_BYTES, lengthOf(change.objects().stream()));
    }
    long bytes = bounded(change.objects().stream());
    return change instanceof Change.Compact ? maxBytes : bytes;
  }

  private static long lengthOf(Stream<StoredObject> objects) {
    return (long) objects.mapToDouble(object -> Math.max(0, object.length())).sum();
  }

  private long bounded(Stream<StoredObject> objects) {
    long bytes = lengthOf(objects);
    if (bytes > maxBytes) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE,
          "verifying this change means reading "
              + bytes
              + " bytes, and a worker with this heap reads "
              + maxBytes
              + " at most");
    }
    return bytes;
  }

  Call.Saved submit(WorkerProtocol.External request, Laps laps) throws IOException {
    laps.ended(Stage.WAIT);
    Change change = request.change();
    long digest = Sha256.first64Bits(Cbor.write(change));
    var write =
        new Call.Write(
            request.key(), digest, request.token(), request.source(), null, request.findsRows());
    var admit = new Call.Admit(request.collection(), write, 0, !(change instanceof Change.Seal));
    Call.Admitted admitted = catalog.call(admit);
    if (admitted.saved() != null) {
      return admitted.saved();
    }
    CallRules.requireSame(admitted.rules().spec(), request.collectionId());
    laps.ended(Stage.RULES);
    Change fit;
    try {
      verify(admitted.rules(), change);
      fit = withWantedRevisions(admitted.rules(), change);
      write = write.withLines(0, hasOnlyUnrevisedDeletes(admitted.rules(), change));
      laps.ended(Stage.BUILD);
    } catch (TidemarkException refusal) {
      // Once a change is saved, its inputs and later its own objects go. A twin may just have been.
      return Optional.ofNullable(catalog.call(admit).saved()).orElseThrow(() -> refusal);
    }
    return catalog.call(Call.Submit.of(admitted.rules().spec(), List.of(write), fit, true));
  }

  /** Only deletes are read again, since the catalog gives other writes no more room for it. */
  private boolean hasOnlyUnrevisedDeletes(BuildRules rules, Change change) throws IOException {
    if (!(change instanceof Change.Seal seal)
        || seal.segments().stream().anyMatch(it -> it.deleteCount() < it.rowCount())) {
      return false;
    }
    for (Content segment : seal.segments()) {
      if (segment.editCount() > 0
          && !builder.revisedIds(rules, segment.rows(), 0, segment.rowCount()).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /**
   * A pipeline knows only the revisions of an analyzer that its own release had. It would get 409
   * however often it built again, so such an index is built here ({@code ExternalChangeTest}).
   */
  private Change withWantedRevisions(BuildRules rules, Change change) throws IOException {
    return switch (change) {
      case Change.Seal seal ->
          new Change.Seal(
              withWantedRevisions(rules, seal.segments()), seal.remove(), seal.reindex());
      case Change.Compact it ->
          new Change.Compact(it.inputs(), withWantedRevisions(rules, it.outputs()), it.gather());
      case Change.Swap _, Change.Withdraw _, Change.Fold _, Change.Flush _ -> change;
    };
  }

  private List<Content> withWantedRevisions(BuildRules rules, List<Content> segments)
      throws IOException {
    var fit = new ArrayList<Content>();
    for (Content given : segments) {
      Content content = given;
      for (Index index : given.indexes()) {
        if (index.settings() instanceof IndexSettings.Text built
            && rules.spec().indexes().get(index.field()) instanceof IndexSettings.Text wanted
            && built.analyzer().equals(wanted.analyzer())
            && !built.equals(wanted)) {
          content = content.with(builder.index(rules, given, index.field()));
        }
      }
      fit.add(content);
    }
    return fit;
  }

  WorkerProtocol.Ids revisedIds(WorkerProtocol.SegmentPage page) throws IOException {
    BuildRules rules = catalog.call(new Call.Describe(page.collection()));
    StoredObject rows = page.segment().rows();
    rules.spec().requireBuiltIn();
    requireOwn(rules, List.of(rows));
    bounded(Stream.of(rows));
    return new WorkerProtocol.Ids(
        builder.revisedIds(rules, rows, page.from(), WorkerProtocol.SegmentPage.ROWS));
  }

  private static void requireOwn(BuildRules rules, List<StoredObject> objects) {
    for (StoredObject object : objects) {
      if (object.inLog()) {
        throw new TidemarkException(
            ErrorCode.BAD_REQUEST, "a change's objects must be uploaded, and cannot be logged");
      }
      if (FileName.parse(object.file())
          .filter(name -> name.collectionId() == rules.spec().id())
          .isEmpty()) {
        throw new TidemarkException(
            ErrorCode.BAD_REQUEST,
            "the files of this collection are named "
                + new FileName(rules.spec().id(), rules.uploadEpoch(), "UNIQUE"));
      }
    }
  }

  private void verify(BuildRules rules, Change change) throws IOException {
    requireOwn(rules, change.objects());
    store.requireInUse();
    try {
      if (rules.spec().opaque()) {
        builder.verifyStored(change.objects());
      } else {
        verifyRows(rules, change);
      }
    } catch (LostObjectException e) {
      boolean own = change.objects().contains(e.object());
      throw new TidemarkException(
          own ? ErrorCode.BAD_REQUEST : ErrorCode.CONFLICT, String.valueOf(e.getMessage()), e);
    }
  }

  private void verifyRows(BuildRules rules, Change change) throws IOException {
    bounded(change.objects().stream());
    Optional<Version> current =
        change instanceof Change.Seal
            ? Optional.empty()
            : Optional.of(current(rules.spec().name()));
    Function<Long, Optional<Segment>> segments =
        id -> current.flatMap(version -> version.piece(id)).map(Piece::segment);
    if (change instanceof Change.Compact compact) {
      bounded(
          compact.inputs().stream()
              .flatMap(input -> segments.apply(input.segment()).stream())
              .map(segment -> segment.content().rows()));
    }
    builder.verify(rules, change, segments);
  }

  private Version current(String collection) {
    return catalog.call(new Call.GetVersion(collection, Call.GetVersion.CURRENT));
  }
}
