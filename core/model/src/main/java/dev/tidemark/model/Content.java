package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a builder uploads for one segment: its rows and one index for each text and vector field.
 *
 * @param shards the shards that it has rows for. A small segment may span many.
 * @param rowCount all its rows, deletes and edits included
 * @param editCount the rows whose outcome depends on earlier rows, such as patches and writes with
 *     a revision. A compaction that has the context of its inputs settles them.
 * @param noSettledRevisions whether it is known that no row but an edit has a revision. A builder
 *     may not say, as 0.3.0 did not.
 * @param largeRows a builder may leave them out, as 0.3.0 did. 0.4.0 gave only those of 8 KiB.
 * @param patchBytes about what the values of its patches and conditional writes take once they are
 *     rows. A builder that gives it has left out no large row.
 * @param summarizes null unless it {@link #isSummary}
 * @param patches null unless it {@link #isOfPatches}
 * @param metadata any JSON value of an opaque collection's pipeline, which only its engine reads
 */
public record Content(
    ShardSet shards,
    int rowCount,
    int deleteCount,
    StoredObject rows,
    List<Index> indexes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int editCount,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean noSettledRevisions,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<LargeRows> largeRows,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long patchBytes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Basis summarizes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Patches patches,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Object metadata) {
  /**
   * What a <em>patch segment</em> says of itself. It has nothing but {@linkplain ColumnPatches
   * column patches}, which stay beside their rows until those are rewritten.
   *
   * @param layerBytes the most that they add to a copy's layers
   * @param pruned whether a compaction has compared them all with their rows
   * @param revised whether any has a revision
   */
  public record Patches(long layerBytes, boolean pruned, boolean revised) {}

  /**
   * What a summary was made from, by which the planner tells when it is out of date.
   *
   * @param settings the {@link Definition#indexesDigest} that went into it
   */
  public record Basis(long rows, long through, long settings) {}

  public Content {
    indexes = indexes == null ? List.of() : List.copyOf(indexes); // A pipeline may leave it out.
    largeRows = largeRows == null ? List.of() : List.copyOf(largeRows);
  }

  public Content(
      ShardSet shards,
      int rowCount,
      int deleteCount,
      StoredObject rows,
      List<Index> indexes,
      int editCount) {
    this(shards, rowCount, deleteCount, rows, indexes, editCount, false, List.of(), null);
  }

  /** One without metadata. */
  public Content(
      ShardSet shards,
      int rowCount,
      int deleteCount,
      StoredObject rows,
      List<Index> indexes,
      int editCount,
      boolean noSettledRevisions,
      List<LargeRows> largeRows,
      @Nullable Long patchBytes,
      @Nullable Basis summarizes,
      @Nullable Patches patches) {
    this(
        shards,
        rowCount,
        deleteCount,
        rows,
        indexes,
        editCount,
        noSettledRevisions,
        largeRows,
        patchBytes,
        summarizes,
        patches,
        null);
  }

  /** One that is no patch segment. */
  public Content(
      ShardSet shards,
      int rowCount,
      int deleteCount,
      StoredObject rows,
      List<Index> indexes,
      int editCount,
      boolean noSettledRevisions,
      List<LargeRows> largeRows,
      @Nullable Long patchBytes,
      @Nullable Basis summarizes) {
    this(
        shards,
        rowCount,
        deleteCount,
        rows,
        indexes,
        editCount,
        noSettledRevisions,
        largeRows,
        patchBytes,
        summarizes,
        null);
  }

  /** One whose builder does not give its {@link #patchBytes}. */
  public Content(
      ShardSet shards,
      int rowCount,
      int deleteCount,
      StoredObject rows,
      List<Index> indexes,
      int editCount,
      boolean noSettledRevisions,
      List<LargeRows> largeRows,
      @Nullable Basis summarizes) {
    this(
        shards,
        rowCount,
        deleteCount,
        rows,
        indexes,
        editCount,
        noSettledRevisions,
        largeRows,
        null,
        summarizes);
  }

  public static Content summary(CollectionSpec spec, StoredObject object, Basis basis) {
    return new Content(spec.allShards(), 0, 0, object, List.of(), 0, true, List.of(), basis);
  }

  /** One without edits. */
  public Content(
      ShardSet shards, int rowCount, int deleteCount, StoredObject rows, List<Index> indexes) {
    this(shards, rowCount, deleteCount, rows, indexes, 0);
  }

  /**
   * Whether this is the collection's <em>summary</em> and no segment of rows. That is one object
   * that the engine derives from all the rows, and that every shard reads. It is loaded, replaced
   * and freed like a segment of all shards, but no compaction or rebuild takes it.
   */
  @JsonIgnore
  public boolean isSummary() {
    return summarizes != null;
  }

  /** Whether it is a {@linkplain Patches patch segment}. */
  @JsonIgnore
  public boolean isOfPatches() {
    return patches != null;
  }

  /**
   * Whether an edit of it that lies between two rows of one id may need the first. A column patch
   * without a revision leaves nothing that outlasts the second.
   */
  public boolean needsEarlierRows() {
    return patches == null ? editCount > 0 : patches.revised();
  }

  /** Whether it is known which of its rows are large. */
  public boolean hasRowSizes() {
    return patchBytes != null;
  }

  public boolean mayHaveRevisions() {
    return editCount > 0 || !noSettledRevisions;
  }

  public List<StoredObject> objects() {
    var objects = new ArrayList<StoredObject>(1 + indexes.size());
    objects.add(rows);
    indexes.forEach(index -> objects.add(index.object()));
    return objects;
  }

  /** What its objects count against a node's budget. */
  public long charge() {
    long charge = rows.charge();
    for (Index index : indexes) {
      charge += index.object().charge();
    }
    return charge;
  }

  /** The share of its objects' length that so many of its rows would have if all were alike. */
  public long lengthOf(int someRows) {
    long length = rows.length();
    for (Index index : indexes) {
      length += index.object().length();
    }
    return someRows == 0 ? 0 : (long) ((double) length * someRows / rowCount);
  }

  /** How many of its bytes are in the catalog's log. A segment is logged whole, but for swaps. */
  public long loggedBytes() {
    if (!rows.inLog()) {
      return 0;
    }
    long bytes = rows.length();
    for (Index index : indexes) {
      bytes += index.object().inLog() ? index.object().length() : 0;
    }
    return bytes;
  }

  public Optional<Index> index(String field) {
    return indexes.stream().filter(index -> index.field().equals(field)).findFirst();
  }

  /** The same segment, with its objects in other places. */
  public Content moved(UnaryOperator<StoredObject> place) {
    return new Content(
        shards,
        rowCount,
        deleteCount,
        place.apply(rows),
        indexes.stream().map(index -> index.in(place.apply(index.object()))).toList(),
        editCount,
        noSettledRevisions,
        largeRows,
        patchBytes,
        summarizes,
        patches,
        metadata);
  }

  /** The same rows with {@code index} in place of any that the field has. */
  public Content with(Index index) {
    var swapped = new ArrayList<>(indexes);
    swapped.replaceAll(old -> old.field().equals(index.field()) ? index : old);
    if (!swapped.contains(index)) {
      swapped.add(index);
    }
    return withIndexes(swapped);
  }

  Content withIndexes(List<Index> others) {
    return new Content(
        shards,
        rowCount,
        deleteCount,
        rows,
        others,
        editCount,
        noSettledRevisions,
        largeRows,
        patchBytes,
        null,
        patches,
        metadata);
  }
}
