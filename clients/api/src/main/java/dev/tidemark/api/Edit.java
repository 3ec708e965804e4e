package dev.tidemark.api;

import java.util.List;

/**
 * How a line depends on the row that is there when its turn comes.
 *
 * @param patch whether it changes only the fields that it names, and only if the row exists
 * @param upsert whether such a patch makes the row if there is none, whatever its condition
 * @param removed the fields that a patch sets to null
 * @param revision the line is ignored unless this is above the row's last revision
 * @param condition if there is one, the line is ignored unless the row exists and passes it. It is
 *     as the caller wrote it, and not yet {@linkplain Filter#check checked}.
 */
public record Edit(
    boolean patch, boolean upsert, List<String> removed, long revision, List<Filter> condition) {
  public static final long NO_REVISION = -1;

  /** A line that replaces or deletes whatever is there. */
  public static final Edit NONE = new Edit(false, List.of(), NO_REVISION, List.of());

  /** One that is no upsert. */
  public Edit(boolean patch, List<String> removed, long revision, List<Filter> condition) {
    this(patch, false, removed, revision, condition);
  }

  public Edit withoutCondition() {
    return new Edit(patch, upsert, removed, revision, List.of());
  }

  /** Whether it is ignored if there is no row. */
  public boolean needsRow() {
    return readsRow() && !upsert;
  }

  public boolean isNone() {
    return !readsRow() && revision == NO_REVISION;
  }

  /** Whether its outcome depends on the row's values, and not just on its revision. */
  public boolean readsRow() {
    return patch || !condition.isEmpty();
  }
}
