package dev.tidemark.sim.reference;

/**
 * One call of a trial. A driver repeats it until it has a final reply.
 *
 * @param draft the draft that it is about, or {@link #LIVE} for the collection itself
 * @param key the number of the call that first used its idempotency key
 * @param impatient whether its user gives up if no reply comes at once, and fences it
 */
public record Request(int number, String draft, Action action, int key, boolean impatient) {
  public static final String LIVE = "";

  public boolean isLive() {
    return draft.equals(LIVE);
  }

  public boolean reusesKey() {
    return key != number;
  }

  @Override
  public String toString() {
    return "#%d %s%s%s"
        .formatted(
            number,
            isLive() ? "" : "draft " + draft + ": ",
            action,
            reusesKey() ? " with the key of #" + key : "");
  }
}
