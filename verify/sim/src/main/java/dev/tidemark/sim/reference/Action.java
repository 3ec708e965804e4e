package dev.tidemark.sim.reference;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a call asks for. Its {@link Request} says which collection or draft it is about. */
public sealed interface Action {
  record Create(int shards, boolean opaque) implements Action {}

  /** Drops the collection, or discards the draft. */
  record Drop() implements Action {}

  /** An action that changes a table's rows or files. */
  sealed interface Edit extends Action {
    default @Nullable Position position() {
      return null;
    }
  }

  /** To an opaque collection, it is a seal of one file that lists the lines' ids. */
  record Write(List<Line> lines, Path path, @Nullable Position position) implements Edit {
    @Override
    public String toString() {
      return "Write" + lines + (path == Path.LOG ? "" : " by " + path) + Position.suffix(position);
    }
  }

  /** How a write's segments get to the nodes. */
  enum Path {
    LOG,
    STORE,
    PIPELINE
  }

  /** A position in a source's stream, with the one that must be saved, if that is asked for. */
  record Position(String source, long at, @Nullable Long after) {
    static String suffix(@Nullable Position position) {
      return position == null ? "" : " at " + position;
    }

    /** As in the header. */
    @Override
    public String toString() {
      return source + "=" + at + (after == null ? "" : "; after=" + after);
    }
  }

  record DeleteWhere(Line.Condition filter, @Nullable Position position, int night)
      implements Edit {
    @Override
    public String toString() {
      return "DeleteWhere[" + filter + "]" + Position.suffix(position);
    }
  }

  /** A pipeline replaces some files of an opaque collection by one that holds their {@code ids}. */
  record Merge(List<String> inputs, String output, List<String> ids) implements Edit {}

  /** A pipeline gives a file of an opaque collection another index. */
  record Swap(String file, String index) implements Edit {}

  /** Rewrites segments of the built-in engine, which must change no answer. */
  enum Rewrite implements Action {
    COMPACT,
    PIPELINE_COMPACT,
    PIPELINE_SWAP
  }

  record AddField(String name, String type) implements Action {}

  record SetAnalyzer(String field, String analyzer) implements Action {}

  record SetSynonyms(List<List<String>> groups) implements Action {}

  record SetCopies(int copies) implements Action {}

  /**
   * What is null is as the collection has it.
   *
   * @param analyzer of the title
   */
  record CreateDraft(
      boolean copy,
      boolean follow,
      @Nullable Integer shards,
      @Nullable Map<String, String> fields,
      @Nullable String analyzer)
      implements Action {
    @Override
    public String toString() {
      return "CreateDraft[from %s%s%s%s%s]"
          .formatted(
              copy ? "current" : "empty",
              follow ? ", follow" : "",
              shards == null ? "" : ", " + shards + " shards",
              fields == null ? "" : ", " + fields,
              analyzer == null ? "" : ", " + analyzer);
    }
  }

  /**
   * Publishes the draft.
   *
   * @param anyShare whether {@code min_rows_share} is 0, and not left at its default
   * @param night as in {@link Line}
   */
  record Publish(
      boolean discardChanges,
      boolean discardRevisions,
      boolean anyShare,
      @Nullable Long expectSaved,
      int night)
      implements Action {
    @Override
    public String toString() {
      return "Publish%s%s%s%s"
          .formatted(
              discardChanges ? " discarding changes" : "",
              discardRevisions ? " discarding revisions" : "",
              anyShare ? "" : " if it has half the rows",
              expectSaved == null ? "" : " if it has saved " + expectSaved);
    }
  }

  record Checkpoint(String name) implements Action {}

  record DeleteCheckpoint(String name) implements Action {}

  record Rollback(String checkpoint) implements Action {}

  record Backup() implements Action {}

  /** The cluster is replaced by a new one, which is restored from the last backup. */
  record Restore() implements Action {}

  /** Every coordinator restarts, which is a break for the drafts that are open. */
  record Restart() implements Action {}

  /** Searches with the {@code min_change} of a write that a restore has lost. */
  record AwaitLost(long change) implements Action {}

  /** Reads every row, and searches for {@link Schema#TEXT} and {@link Schema#QUERY}. */
  enum Read implements Action {
    /** From whatever version is current. */
    READ_SERVED,
    /** With the {@code min_change} that the status gives as {@code saved}. */
    READ_SAVED,
    /** The same, once the status says {@code settled}, which it must. */
    READ_SETTLED
  }
}
