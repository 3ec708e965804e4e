package dev.tidemark.sim.reference;

/**
 * A call and its reply. Its times count the trial's sends and replies, and come from no clock.
 *
 * @param repeated whether an attempt before the last ended without a final reply
 */
public record Event(Request request, int sent, int ended, Reply reply, boolean repeated) {
  Action action() {
    return request.action();
  }

  long change() {
    return reply instanceof Reply.Plain plain ? plain.change() : 0;
  }

  String kind() {
    Action action = action();
    return (action instanceof Enum<?> named ? named.name() : action.getClass().getSimpleName())
        + " "
        + reply.code();
  }

  boolean overlaps(Event other) {
    return sent < other.ended && other.sent < ended;
  }

  @Override
  public String toString() {
    return "%4d-%-4d %s -> %s%s"
        .formatted(sent, ended, request, reply, repeated ? " (retried)" : "");
  }
}
