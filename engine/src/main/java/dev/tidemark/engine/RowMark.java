package dev.tidemark.engine;

import dev.tidemark.api.Edit;
import dev.tidemark.api.Row;
import dev.tidemark.engine.history.LastRevision;
import dev.tidemark.engine.history.RowHistory;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.model.BuildRules;
import java.util.List;

/**
 * What a stored row means beside the other rows of its id. {@link RowHistory} has the rules.
 *
 * @param revision or {@link Edit#NO_REVISION}
 * @param epoch a {@link BuildRules#age}, whose meaning the kind gives, or 0 for none
 */
public record RowMark(Kind kind, long revision, long epoch) {
  public static final RowMark PLAIN = new RowMark(Kind.PLAIN, Edit.NO_REVISION, 0);

  public static final RowMark REWRITTEN = new RowMark(Kind.REWRITTEN, Edit.NO_REVISION, 0);

  /** Objects store their {@link #code}s, so new kinds go at the end. */
  public enum Kind {
    /** A row or delete that replaces the earlier row, and leaves its revision as it is. */
    PLAIN,
    /** A row or delete that counts only if its revision is higher. It was written in its epoch. */
    REVISED,
    /**
     * The outcome of all writes of the id up to its seal. Its epoch, if any, is when the row was
     * found deleted.
     */
    SETTLED,
    /**
     * Not a row, but a list of {@link WriteStep}s that need earlier rows to be carried out. Its
     * seal is that of the last, and its epoch the latest that any was written in.
     */
    STEPS,
    /** A settled delete whose revision has had its day. A plain write still inherits that. */
    EXPIRED,
    /** A settled row or delete that has inherited a revision, which counts through its epoch. */
    INHERITED,
    /** A plain delete and then this plain row. See {@link BuildRules#keepsDeletes}. */
    REWRITTEN;

    private static final List<Kind> ALL = List.of(values());

    public static Kind ofCode(int code) {
      return ALL.get(code);
    }

    public int code() {
      return ALL.indexOf(this);
    }
  }

  /** Of a line that was written at a {@link BuildRules#age}. */
  public static RowMark of(Row line, long age) {
    long revision = line.edit().revision();
    return revision == Edit.NO_REVISION ? PLAIN : new RowMark(Kind.REVISED, revision, age);
  }

  /** Whether it stands for all writes of the id up to its seal. */
  public boolean isSettled() {
    return kind == Kind.SETTLED || isExpiring();
  }

  /** Whether its revision is on the way to being forgotten. See {@link LastRevision}. */
  public boolean isExpiring() {
    return kind == Kind.EXPIRED || kind == Kind.INHERITED;
  }

  public boolean isSettledRevision() {
    return isSettled() && revision != Edit.NO_REVISION;
  }

  /** Whether its outcome depends on earlier rows, here or in a draft. */
  public boolean isEdit() {
    return kind == Kind.REVISED || kind == Kind.STEPS || kind == Kind.REWRITTEN;
  }
}
