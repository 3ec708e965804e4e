package dev.tidemark.model;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A moment in the history of one cell's catalog, from before a call was first sent. Every attempt
 * of the call bears it. The catalog refuses the call if what it is meant for has changed since that
 * moment, so an attempt that was held up somewhere cannot undo what came after it.
 *
 * <p>Too early a token is always safe, and only costs a refusal that brings a later one.
 *
 * @param epoch the upload epoch. The token expires when that closes.
 * @param revision counts the times that a collection was created, dropped or given settings, and
 *     that a node or cell was drained or forgotten
 * @param requestId names the one request that a node is passing on with it, so that the node can
 *     fence that request and leave the call's others. It is 0 in a token that a client holds.
 * @param lent whether that request came without a token, so that the node has supplied this one
 * @param cell stands for the cell that gave it out, and is 0 for the first. Each cell counts for
 *     itself, so another's token could pass for a moment after a fence.
 * @param scoped whether that request chose its own key, and may reach only some collections
 */
public record WriteToken(
    long epoch, long revision, long requestId, boolean lent, int cell, boolean scoped) {
  /** Above every {@link #cell}. */
  public static final int CELLS = 1_000_000;

  /**
   * Released clients take only two numbers of 18 digits, so each has half the cell in its top 3.
   */
  private static final long TOP = 1_000_000_000_000_000L;

  private static final int HALF = 1_000;

  /** Borne by a caller that has no token yet. It is always refused, and so fetches one. */
  public static final WriteToken NONE = new WriteToken(-1, -1);

  /** The moment at which the cell began. */
  public static final WriteToken FIRST = new WriteToken(0, 0);

  private static final Pattern FORM = Pattern.compile("([0-9]{1,18})\\.([0-9]{1,18})");

  public WriteToken(long epoch, long revision) {
    this(epoch, revision, 0);
  }

  public WriteToken(long epoch, long revision, int cell) {
    this(epoch, revision, 0, false, cell, false);
  }

  /** The same moment, as a node passes it on for one request. */
  public WriteToken forRequest(long id) {
    return equals(NONE) ? this : new WriteToken(epoch, revision, id, false, cell, false);
  }

  /** The same moment, as a node passes it on for a request that came without a token. */
  public WriteToken lentTo(long id) {
    return new WriteToken(epoch, revision, id, true, cell, false);
  }

  /** The same for a request that is {@link #scoped}. */
  public WriteToken asScoped() {
    return equals(NONE) ? this : new WriteToken(epoch, revision, requestId, lent, cell, true);
  }

  /** Reads what {@link #toString} wrote. */
  public static WriteToken parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (parts.matches()) {
      long epoch = Long.parseLong(parts.group(1));
      long revision = Long.parseLong(parts.group(2));
      return new WriteToken(
          epoch % TOP, revision % TOP, (int) (epoch / TOP * HALF + revision / TOP));
    }
    if (text.equals("none")) {
      return NONE;
    }
    throw new TidemarkException(
        ErrorCode.BAD_REQUEST, "a write token is the word none, or one that a reply has given");
  }

  /**
   * Whether it is as good for a next call as one that was just accepted. A later cell accepts its
   * tokens from before the upgrade, which name no cell, only until they expire.
   */
  public boolean mayReplace(WriteToken accepted) {
    return (cell == accepted.cell || accepted.cell == 0) && revision >= accepted.revision;
  }

  public boolean isAfter(WriteToken other) {
    return epoch != other.epoch ? epoch > other.epoch : revision > other.revision;
  }

  @Override
  public String toString() {
    return equals(NONE)
        ? "none"
        : (cell / HALF * TOP + epoch) + "." + (cell % HALF * TOP + revision);
  }
}
