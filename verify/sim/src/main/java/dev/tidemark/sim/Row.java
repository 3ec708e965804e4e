package dev.tidemark.sim;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A model row. It stands for {@code count} real rows that are always written together, so that a
 * few of them make a segment of any size.
 *
 * @param id picks the shard
 * @param write tells this write of the id from every other. A patched row has one that follows from
 *     all its writes and their order.
 * @param revision or 0 for none
 * @param seal its seal's number, or 0 in a seal's own segment, which has that number itself
 */
record Row(int id, int count, Kind kind, long write, long revision, Mark mark, long seal) {
  /** What one real row takes, with its indexes. */
  static final int BYTES = 1_000;

  private static final int DELETE_BYTES = 16;
  private static final int PATCH_BYTES = 50;

  /** The write of a patch that only brings a revision, and so leaves the row's values alone. */
  private static final long NO_VALUES = Long.MIN_VALUE;

  enum Kind {
    PUT,
    DELETE,
    PATCH
  }

  enum Mark {
    /** It replaces the earlier row. */
    PLAIN,
    /** It takes the id's other writes to say what it does. */
    EDIT,
    /** It is the outcome of all the id's writes up to its seal. */
    SETTLED
  }

  /** As a writer sends it. */
  static Row written(int id, int count, Kind kind, long write, long revision) {
    Mark mark = kind == Kind.PATCH || revision > 0 ? Mark.EDIT : Mark.PLAIN;
    return new Row(id, count, kind, write, revision, mark, 0);
  }

  /** What the id comes to if this follows {@code before}, which is null if it was never written. */
  @Nullable Row after(@Nullable Row before) {
    long last = before == null ? 0 : before.revision;
    if (mark == Mark.SETTLED) {
      return this;
    } else if (!takesEffectAfter(before)) {
      return before;
    }
    long outcome = write;
    if (kind == Kind.PATCH && before != null) {
      outcome = write == NO_VALUES ? before.write : before.digest() + write;
    }
    Kind left = delete() ? Kind.DELETE : Kind.PUT;
    return new Row(id, count, left, outcome, Math.max(revision, last), Mark.SETTLED, seal);
  }

  /**
   * What a draft is given for this write, which took effect with that outcome. A delete takes its
   * row's revision along. A patch leaves its own even without a row, which the model says with a
   * delete that is ignored if the patch applied.
   */
  List<Row> carried(Row outcome) {
    return (delete() && revision < outcome.revision) || (kind == Kind.PATCH && revision > 0)
        ? List.of(this, written(id, count, Kind.DELETE, ~write, outcome.revision))
        : List.of(this);
  }

  /** The real engine keeps the steps that one seal has of an id in one row, which it cannot cut. */
  boolean isStepOfOneRowWith(Row other) {
    return id == other.id && seal == other.seal;
  }

  boolean takesEffectAfter(@Nullable Row before) {
    boolean stale = revision > 0 && before != null && revision <= before.revision;
    return !stale && (kind != Kind.PATCH || (before != null && !before.delete()));
  }

  /** Whether, as an outcome, it is a deleted row that keeps a revision. */
  boolean isTombstone() {
    return delete() && revision > 0;
  }

  /**
   * What a draft that began empty is given for this outcome in its collection, if it has {@code
   * own} of the id. It follows the built-in engine's {@code CarriedRevisions}.
   */
  List<Row> laidOver(@Nullable Row own) {
    if (revision <= (own == null ? 0 : own.revision)) {
      return List.of();
    } else if (own != null && own.revision > 0) {
      return List.of(as(Mark.SETTLED, 0));
    }
    return own == null || own.delete()
        ? List.of(new Row(id, count, Kind.DELETE, write, revision, Mark.SETTLED, 0))
        : List.of(written(id, own.count, Kind.PATCH, NO_VALUES, revision));
  }

  boolean delete() {
    return kind == Kind.DELETE;
  }

  /** A settled delete stays for its revision, so the planner is not told that it could go. */
  boolean droppable() {
    return delete() && (mark != Mark.SETTLED || revision == 0);
  }

  int shard(int shards) {
    return id % shards;
  }

  long bytes() {
    return (long) count * (delete() ? DELETE_BYTES : kind == Kind.PATCH ? PATCH_BYTES : BYTES);
  }

  /** What it adds to its shard's digest while it is what its id comes to. */
  long digest() {
    long mixed = (write * 1_000_003 + id + 1) * 0x9E3779B97F4A7C15L;
    return delete() ? 0 : mixed ^ (mixed >>> 31);
  }

  Row as(Mark marked, long number) {
    return new Row(id, count, kind, write, revision, marked, number);
  }
}
