package dev.tidemark.feeder;

import dev.tidemark.api.WriteResponse;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.SourceHistory;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Makes the feeder's calls to Tidemark, on any thread. Each write bears its <i>position</i>, which
 * is the offset after its last record, the position that it follows, and the history in which it
 * was planned. The collection takes it only if it is at exactly those. So if the feeder is wrong
 * about a collection, after a crash, a rollback or another feeder's write, nothing is saved.
 */
final class SourceWriter {
  sealed interface Call {}

  /**
   * Asks for a collection's positions.
   *
   * @param id the id that it was last found with, or 0
   * @param since the change that it was last found at, or {@link Track#NO_CHANGE}
   */
  record Ask(String collection, long id, long since) implements Call {}

  record Write(Track track, long after, long history, List<Entry> entries) implements Call {}

  sealed interface Outcome {}

  /** If it {@code wasReplaced}, its sources may have been further than its history says. */
  record Found(
      Map<String, Long> positions, SourceHistory history, long id, long change, boolean wasReplaced)
      implements Outcome {}

  record Saved(Write write, long change) implements Outcome {}

  /** There is no such collection, or none that the token may see. */
  record Absent(String why) implements Outcome {}

  /** Some line is bad, or all together are too long. */
  record Rejected(Write write, String why) implements Outcome {}

  /** The collection may not be where it was believed to be. */
  record Conflict(String why) implements Outcome {}

  /** A write that has failed may still have been saved. */
  record Failed(Call call, String why) implements Outcome {}

  private final TidemarkClient tidemark;

  SourceWriter(TidemarkClient tidemark) {
    this.tidemark = tidemark;
  }

  /** Throws if the token or the cluster is the wrong one. */
  Outcome make(Call call) {
    try {
      return switch (call) {
        case Ask ask -> find(ask);
        case Write write -> send(write);
      };
    } catch (TidemarkException refusal) {
      if (refusal.code() == ErrorCode.UNAUTHENTICATED
          || refusal.code() == ErrorCode.WRONG_CLUSTER) {
        throw refusal;
      }
      return call instanceof Write write ? judgeWrite(write, refusal) : judgeAsk(call, refusal);
    }
  }

  private Found find(Ask ask) {
    CollectionStatus status = tidemark.admin().status(ask.collection());
    SourceHistory history =
        Objects.requireNonNullElse(status.sourceHistory(), SourceHistory.UNKNOWN);
    return new Found(
        status.sources(),
        history,
        status.id(),
        status.saved(),
        status.saved() != ask.since() && wasReplaced(ask, rulesOf(ask.collection()), history));
  }

  /**
   * By a restore, or by a switch of which the history does not tell. A clean restart also leaves a
   * gap in the numbers, and would let any bad record hold its collection if it counted ({@code
   * SourceWriterTest}).
   */
  static boolean wasReplaced(Ask ask, BuildRules rules, SourceHistory history) {
    CollectionSpec spec = rules.spec();
    boolean isUntold = history.furthest() == null;
    boolean mayBeRestored = spec.id() != ask.id() && (ask.id() != 0 || isUntold);
    return (isUntold && spec.edition() > Math.max(0, ask.since()))
        || spec.lost().stream()
            .filter(gap -> gap.through() > Math.max(ask.since(), spec.id()))
            .anyMatch(gap -> isLoss(gap, ask, rules, mayBeRestored));
  }

  /**
   * A whole restore or a forced start moves the upload epoch past its gap. A collection that is
   * restored alone gets a new id, and that restore's gap is the first above it.
   */
  private static boolean isLoss(
      CollectionSpec.Gap gap, Ask ask, BuildRules rules, boolean mayBeRestored) {
    CollectionSpec spec = rules.spec();
    boolean isFirst =
        spec.lost().stream()
            .noneMatch(other -> spec.id() < other.through() && other.through() < gap.through());
    return gap.after() < ask.since()
        || gap.through() <= rules.uploadEpoch()
        || (isFirst && mayBeRestored);
  }

  private BuildRules rulesOf(String collection) {
    try {
      return tidemark.admin().buildRules(collection);
    } catch (TidemarkException refusal) {
      throw refusal.code() == ErrorCode.FORBIDDEN
          ? new IllegalStateException("the token may not write: " + refusal.getMessage(), refusal)
          : refusal;
    }
  }

  private Outcome send(Write write) {
    var lines = new ByteArrayOutputStream();
    for (Entry entry : write.entries()) {
      lines.writeBytes(entry.lines());
      lines.write('\n');
    }
    Entry last = write.entries().getLast();
    var position =
        new SourcePosition(
            write.track().partition.source,
            last.offset() + 1,
            write.after(),
            write.history(),
            write.history() == 0 ? null : last.mark());
    WriteResponse reply = tidemark.write(write.track().collection, lines.toByteArray(), position);
    return reply.duplicate()
        ? new Conflict("it has those records already")
        : new Saved(write, reply.change());
  }

  private static Outcome judgeAsk(Call ask, TidemarkException refusal) {
    return switch (refusal.code()) {
      case NOT_FOUND, BAD_REQUEST, FORBIDDEN -> new Absent(refusal.getMessage());
      default -> new Failed(ask, refusal.getMessage());
    };
  }

  private Outcome judgeWrite(Write write, TidemarkException refusal) {
    String why = refusal.getMessage();
    return switch (refusal.code()) {
      case NOT_FOUND -> new Absent(why);
      case BAD_REQUEST, TOO_LARGE -> new Rejected(write, why);
      case CONFLICT -> new Conflict(why);
      case FORBIDDEN -> {
        // A token that sees the collection and may not write to it can write to none.
        Outcome asked = make(new Ask(write.track().collection, 0, Track.NO_CHANGE));
        if (asked instanceof Found) {
          throw refusal;
        }
        yield asked;
      }
      default -> new Failed(write, why);
    };
  }
}
