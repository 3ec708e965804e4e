package dev.tidemark.model.status;

/**
 * What the writers of one collection have lately met at one query node.
 *
 * @param kind {@code WRITES_FAILING}, {@code BACKLOG} or {@code WRITES_UNANSWERED}
 * @param writes how many met it
 * @param why the last failure's message, or empty if none has failed
 */
public record WriteTrouble(String collection, Problem.Kind kind, long writes, String why) {
  /** A write counts as unanswered after this long. */
  public static final int UNANSWERED_SECONDS = 5;

  /** Of the same collection, at two nodes. The more serious kind stands for both. */
  public WriteTrouble plus(WriteTrouble other) {
    if (kind != other.kind) {
      return kind.compareTo(other.kind) < 0 ? this : other;
    }
    return new WriteTrouble(collection, kind, writes + other.writes, why);
  }

  /** Takes one of the nodes at which it was met. */
  public Problem toProblem(String node) {
    return switch (kind) {
      case WRITES_UNANSWERED ->
          problem(
              "have had no answer for %d s, or for as long as their client waited: %d, as at node %s"
                  .formatted(UNANSWERED_SECONDS, writes, node),
              "nothing if they are large; otherwise check the workers, their links and the store");
      case BACKLOG ->
          problem(
              "are told to wait: %d so far, as at node %s: %s".formatted(writes, node, why),
              "nothing if it passes; otherwise write less at once, or add a worker");
      default ->
          problem(
              "are failing: %d so far, as at node %s: %s".formatted(writes, node, why),
              "mend what it names; a write needs a worker, the store and a leading coordinator");
    };
  }

  private Problem problem(String what, String remedy) {
    return new Problem(kind, collection, "writes to " + collection + " " + what, remedy);
  }
}
