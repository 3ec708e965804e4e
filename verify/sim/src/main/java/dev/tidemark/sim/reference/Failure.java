package dev.tidemark.sim.reference;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** A call whose reply the model does not allow, and why not. */
public record Failure(Event event, String why) {
  private static final int SHOWN_CALLS = 24;

  static Optional<Failure> of(Event event, String why) {
    return Optional.of(new Failure(event, why));
  }

  Failure alongWith(Event other, String whyNot) {
    return new Failure(
        event, why + "\n   nor does #" + other.request().number() + " fit: " + whyNot);
  }

  /** The last calls that took effect before it or beside it, and then the call itself. */
  String describe(List<Event> history) {
    List<Event> before =
        history.stream()
            .filter(each -> each.sent() < event.ended() && !each.equals(event))
            .filter(each -> !(each.action() instanceof Action.Read))
            .filter(each -> mayMatter(each) || each.overlaps(event))
            .toList();
    return lastOf(before) + event + "\n   ^ " + why;
  }

  /** A refused switch is shown too, since it would matter most if it had taken effect. */
  private static boolean mayMatter(Event event) {
    return event.reply().code() == Reply.Code.DONE
        || event.reply().code() == Reply.Code.FENCED
        || (event.action() instanceof Action.Publish && event.repeated());
  }

  static String lastOf(List<Event> events) {
    int left = Math.max(0, events.size() - SHOWN_CALLS);
    return (left == 0 ? "" : "   ... " + left + " earlier calls\n")
        + events.stream().skip(left).map(each -> each + "\n").collect(Collectors.joining());
  }
}
