package dev.tidemark.feeder;

import dev.tidemark.api.WriteResponse;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;

/**
 * Makes the feeder's calls to Tidemark, on any thread. Each write bears its <i>position</i>, which
 * is the offset after its last record, and the position that it follows. The collection takes it
 * only if it is at exactly that one. So if the feeder is wrong about a collection, after a crash, a
 * rollback or another feeder's write, nothing is saved.
 */
final class SourceWriter {
  sealed interface Call {}

  /**
   * Asks for a collection's positions.
   *
   * @param since unless it is {@link Track#NO_CHANGE}, also asks whether the rows were replaced
   *     after this change
   */
  record Ask(String collection, long since) implements Call {}

  record Write(Track track, long after, List<Entry> entries) implements Call {}

  sealed interface Outcome {}

  record Found(Map<String, Long> positions, long change, boolean wasReplaced) implements Outcome {}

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
    boolean hasChanged = ask.since() != Track.NO_CHANGE && status.saved() != ask.since();
    return new Found(status.sources(), status.saved(), hasChanged && wasReplaced(ask));
  }

  /** By a rollback, a publish or a restore. */
  private boolean wasReplaced(Ask ask) {
    try {
      CollectionSpec spec = tidemark.admin().buildRules(ask.collection()).spec();
      return spec.edition() > ask.since()
          || spec.lost().stream().anyMatch(gap -> gap.through() > ask.since());
    } catch (TidemarkException refusal) {
      throw refusal.code() == ErrorCode.FORBIDDEN
          ? new IllegalStateException("the token may not write", refusal)
          : refusal;
    }
  }

  private Outcome send(Write write) {
    var lines = new ByteArrayOutputStream();
    for (Entry entry : write.entries()) {
      lines.writeBytes(entry.lines());
      lines.write('\n');
    }
    long end = write.entries().getLast().offset() + 1;
    var position = new SourcePosition(write.track().partition.source, end, write.after());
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
        Outcome asked = make(new Ask(write.track().collection, Track.NO_CHANGE));
        if (asked instanceof Found) {
          throw refusal;
        }
        yield asked;
      }
      default -> new Failed(write, why);
    };
  }
}
