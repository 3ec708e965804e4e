package dev.tidemark.model.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.model.Field;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Residency;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.SourceHistory;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that the planner knows of one collection. The fields that {@link CollectionSummary} also has
 * mean the same.
 *
 * @param waits everything that promotion or freeing waits for, the most serious first
 * @param retained the versions that some entry may still read, with current and next
 * @param outdatedIndexes how many indexes of current and of waiting changes lack the wanted
 *     settings
 * @param entries the URLs of the nodes that have a copy and can answer now
 * @param cell null for a cluster on its own
 * @param rows the exact count at current, or null while some shard has no copy that serves it
 * @param sources the saved position of each stream
 * @param tailRows the rows, patches and deletes of small writes that are in no segment yet
 * @param sourceHistory set in every reply
 */
public record CollectionStatus(
    String name,
    long id,
    int shards,
    int copies,
    List<Field> fields,
    Map<String, IndexSettings> indexes,
    Target current,
    @Nullable Target next,
    long saved,
    State state,
    @Nullable Wait blocked,
    long lagMs,
    int segments,
    long bytes,
    List<Wait> waits,
    List<Long> retained,
    int outdatedIndexes,
    List<CopyStatus> placement,
    List<String> entries,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cell,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long rows,
    Map<String, Long> sources,
    RecentFreshness recentFreshness,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long quotaBytes,
    List<Problem> problems,
    long ignoredLines,
    Residency residency,
    long tailRows,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SourceHistory sourceHistory) {

  public CollectionStatus(
      String name,
      long id,
      int shards,
      int copies,
      List<Field> fields,
      Map<String, IndexSettings> indexes,
      Target current,
      @Nullable Target next,
      long saved,
      State state,
      @Nullable Wait blocked,
      long lagMs,
      int segments,
      long bytes,
      List<Wait> waits,
      List<Long> retained,
      int outdatedIndexes,
      List<CopyStatus> placement,
      List<String> entries,
      long ignoredLines,
      Residency residency,
      long tailRows) {
    this(
        name,
        id,
        shards,
        copies,
        fields,
        indexes,
        current,
        next,
        saved,
        state,
        blocked,
        lagMs,
        segments,
        bytes,
        waits,
        retained,
        outdatedIndexes,
        placement,
        entries,
        null,
        null,
        Map.of(),
        RecentFreshness.NONE,
        null,
        List.of(),
        ignoredLines,
        residency,
        tailRows,
        null);
  }

  /** What is left of a dropped collection: its name, and nothing in any other field. */
  public static CollectionStatus dropped(String name) {
    return new CollectionStatus(
        name,
        0,
        0,
        0,
        List.of(),
        Map.of(),
        new Target(0, 0),
        null,
        0,
        State.SETTLED,
        null,
        0,
        0,
        0,
        List.of(),
        List.of(),
        0,
        List.of(),
        List.of(),
        0,
        Residency.MEMORY,
        0);
  }

  public CollectionStatus in(String home) {
    return with(home, rows, sources, sourceHistory, recentFreshness, quotaBytes, problems);
  }

  public CollectionStatus withRows(@Nullable Long count) {
    return with(cell, count, sources, sourceHistory, recentFreshness, quotaBytes, problems);
  }

  public CollectionStatus withSources(
      Map<String, Long> positions, @Nullable SourceHistory history) {
    return with(cell, rows, positions, history, recentFreshness, quotaBytes, problems);
  }

  public CollectionStatus withFreshness(RecentFreshness recent) {
    return with(
        cell,
        rows,
        sources,
        sourceHistory,
        recent,
        quotaBytes,
        Problem.plusFreshness(problems, name, recent));
  }

  public CollectionStatus withHealth(@Nullable Long quota, List<Problem> found) {
    return with(cell, rows, sources, sourceHistory, recentFreshness, quota, found);
  }

  private CollectionStatus with(
      @Nullable String home,
      @Nullable Long count,
      Map<String, Long> positions,
      @Nullable SourceHistory history,
      RecentFreshness recent,
      @Nullable Long quota,
      List<Problem> found) {
    return new CollectionStatus(
        name,
        id,
        shards,
        copies,
        fields,
        indexes,
        current,
        next,
        saved,
        state,
        blocked,
        lagMs,
        segments,
        bytes,
        waits,
        retained,
        outdatedIndexes,
        placement,
        entries,
        home,
        count,
        positions,
        recent,
        quota,
        found,
        ignoredLines,
        residency,
        tailRows,
        history);
  }

  /**
   * One copy.
   *
   * @param readable the newest of current and next that it can serve, or 0 for neither
   * @param leads the shards that it is the leader of: promotion waits for its report of them
   */
  public record CopyStatus(
      String node, ShardSet shards, CopyState state, long readable, ShardSet leads) {}

  public enum CopyState {
    @JsonProperty("in_sync")
    IN_SYNC,
    @JsonProperty("catching_up")
    CATCHING_UP,
    /** It serves until the copies that replace it are in sync. */
    @JsonProperty("moving")
    MOVING,
    /** Replaced, and kept only while some entry may still route to it. */
    @JsonProperty("leaving")
    LEAVING,
    @JsonProperty("down")
    DOWN
  }
}
