package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * What a builder of segments needs to know.
 *
 * @param uploadEpoch goes into the {@link FileName} of each upload
 * @param maxSegmentBytes the charge that a segment should stay under, so that it can be replaced
 *     within a node's reserve
 * @param maxSpanningBytes a batch with a larger charge than this is split by shard
 * @param edits whether any segment of current has {@link Content#editCount edits}
 * @param skippedEpochs the upload epochs that restores have jumped over. It is negative for a
 *     collection that was restored from an older cluster.
 * @param keepsDeletes whether a seal keeps the delete of a row that its batch writes again. That
 *     takes the row's revision to a draft, which would otherwise lose it ({@code RebuildTest}).
 * @param unlimitedRows whether a patch applies however long its row becomes, as it does from
 *     feature level 3 on
 */
public record BuildRules(
    CollectionSpec spec,
    long uploadEpoch,
    long maxSegmentBytes,
    long maxSpanningBytes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean edits,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long skippedEpochs,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepsDeletes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unlimitedRows) {
  /** A day, at the default of a minute for each upload epoch. */
  public static final long DAY_EPOCHS = 24 * 60;

  /**
   * For this long after a cut of a collection, its later compactions let no revision expire. They
   * give it a day, of which half is left to one that was already under way.
   */
  public static final long SURE_EPOCHS = DAY_EPOCHS / 2;

  /** The rules of a collection without edits. */
  public BuildRules(
      CollectionSpec spec, long uploadEpoch, long maxSegmentBytes, long maxSpanningBytes) {
    this(spec, uploadEpoch, maxSegmentBytes, maxSpanningBytes, false, 0, false, true);
  }

  public BuildRules withSpec(CollectionSpec other) {
    return new BuildRules(
        other,
        uploadEpoch,
        maxSegmentBytes,
        maxSpanningBytes,
        edits,
        skippedEpochs,
        keepsDeletes,
        unlimitedRows);
  }

  public BuildRules withEdits(boolean any) {
    return new BuildRules(
        spec,
        uploadEpoch,
        maxSegmentBytes,
        maxSpanningBytes,
        any,
        skippedEpochs,
        keepsDeletes,
        unlimitedRows);
  }

  public BuildRules withMaxSegmentBytes(long bytes) {
    return new BuildRules(
        spec,
        uploadEpoch,
        bytes,
        maxSpanningBytes,
        edits,
        skippedEpochs,
        keepsDeletes,
        unlimitedRows);
  }

  public BuildRules inEpoch(long epoch) {
    return new BuildRules(
        spec,
        epoch,
        maxSegmentBytes,
        maxSpanningBytes,
        edits,
        skippedEpochs,
        keepsDeletes,
        unlimitedRows);
  }

  public BuildRules skipping(long epochs) {
    return new BuildRules(
        spec,
        uploadEpoch,
        maxSegmentBytes,
        maxSpanningBytes,
        edits,
        epochs,
        keepsDeletes,
        unlimitedRows);
  }

  public BuildRules keepingDeletes(boolean keeps) {
    return new BuildRules(
        spec,
        uploadEpoch,
        maxSegmentBytes,
        maxSpanningBytes,
        edits,
        skippedEpochs,
        keeps,
        unlimitedRows);
  }

  public BuildRules withUnlimitedRows(boolean unlimited) {
    return new BuildRules(
        spec,
        uploadEpoch,
        maxSegmentBytes,
        maxSpanningBytes,
        edits,
        skippedEpochs,
        keepsDeletes,
        unlimited);
  }

  /**
   * How many upload epochs have really passed, which is the time that revisions are kept by. By the
   * upload epoch itself, a restore would age every deleted row's revision out at once, and a feed
   * that is replayed would bring the rows back ({@code BackupTest}).
   */
  public long age() {
    return uploadEpoch - skippedEpochs;
  }
}
