package dev.tidemark.sim.reference;

import dev.tidemark.sim.reference.Reference.Outcome;
import dev.tidemark.sim.reference.Reply.Answer;
import dev.tidemark.sim.reference.Reply.Code;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks for an order of a trial's calls in which the {@link Reference} gives every reply that was
 * got. A call that ended before another was sent comes first, and so does a lower change number. It
 * is a depth-first search that never visits a state twice, as is usual for linearizability.
 *
 * <p>A backup is a read of everything. It fits a state if the calls after the restore have an order
 * that starts from that state, which a second checker looks for.
 *
 * <p>A draft's state has the order of all its writes, so there are very many. Before the search
 * goes on from a state, it therefore tries an {@link #outline} of what is left, which has far
 * fewer.
 */
final class Checker {
  private static final String ALLOWS = "the model allows ";

  /** A history that needs a longer search fails, since it may be a wrong one. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** One moment at which a call acts. */
  private record Step(Event event, Part part) {
    boolean changesNothing() {
      return event.action() instanceof Action.Read
          || event.action() instanceof Action.Backup
          || (part == Part.WHOLE && event.reply().code() != Code.DONE);
    }
  }

  /** The steps of one call, in their order. */
  private enum Part {
    /** The search of a delete by filter, which comes before its write. */
    SELECT,
    /** An attempt that may or may not have taken effect, whatever the reply says. */
    UNKNOWN,
    WHOLE
  }

  /**
   * What the model holds.
   *
   * @param selected what the search of each delete by filter that is under way has found
   */
  private record State(@Nullable Saved saved, Map<Integer, List<Line>> selected) {}

  private record Visit(BitSet taken, State state) {}

  private final long beganNanos = System.nanoTime();
  private final Answers answers;
  private final @Nullable Checker restored;

  /** In the order in which their calls ended. */
  private final List<Step> steps = new ArrayList<>();

  private final List<BitSet> predecessors = new ArrayList<>();

  /** Whether each visit led to an order of all the steps. */
  private final Map<Visit, Boolean> visited = new LinkedHashMap<>();

  /** The same for outlines. */
  private final Map<Visit, Boolean> outlined = new LinkedHashMap<>();

  private Checker(List<Event> history, Answers answers) {
    this.answers = answers;
    List<Event> calls =
        history.stream().takeWhile(event -> !(event.action() instanceof Action.Restore)).toList();
    restored =
        calls.size() == history.size()
            ? null
            : new Checker(history.subList(calls.size() + 1, history.size()), answers);
    for (Event event : calls) {
      if (event.action() instanceof Action.DeleteWhere) {
        steps.add(new Step(event, Part.SELECT));
      }
      boolean fenced = event.reply().code() == Code.FENCED;
      boolean forgotten = fenced || calls.stream().anyMatch(other -> mayForget(other, event));
      if (forgotten) {
        steps.add(new Step(event, Part.UNKNOWN));
      }
      if (!fenced && !(forgotten && isAboutWhatWent(event))) {
        steps.add(new Step(event, Part.WHOLE));
      }
    }
    steps.sort(Comparator.comparingInt(step -> step.event.ended()));
    for (Step step : steps) {
      var before = new BitSet();
      for (int other = 0; other < steps.size(); other++) {
        before.set(other, precedes(steps.get(other), step));
      }
      predecessors.add(before);
    }
  }

  /** Checks a history, which is in the order of sending. */
  static Optional<Failure> check(
      List<Event> all, BiFunction<String, Table.Row, Map<String, String>> shown) {
    List<Event> history = all.stream().filter(each -> !saysNothing(each, all)).toList();
    var answers = new Answers(history, shown);
    var checker = new Checker(history, answers);
    return history.stream()
        .filter(each -> each.reply().code() == Code.BROKEN)
        .findFirst()
        .map(each -> new Failure(each, "every call must get one of the documented final replies"))
        .or(answers::contradiction)
        .or(() -> checker.completesFrom(null) ? Optional.empty() : checker.verdict());
  }

  /** A read's {@code min_change} may be of a collection that is dropped before the search. */
  private static boolean saysNothing(Event event, List<Event> all) {
    return event.reply().code() == Code.NOT_SENT
        || (event.action() instanceof Action.Read
            && event.reply().code() == Code.CONFLICT
            && all.stream()
                .anyMatch(it -> it.action() instanceof Action.Drop && it.overlaps(event)));
  }

  /** What a call was about may go before the call is repeated, and take the call's key along. */
  private static boolean mayForget(Event other, Event event) {
    boolean sameDraft = other.request().draft().equals(event.request().draft());
    return (event.repeated() || creates(event))
        && !(event.action() instanceof Action.Read)
        && other.overlaps(event)
        && switch (other.action()) {
          case Action.Drop _ -> !other.equals(event) && (other.request().isLive() || sameDraft);
          case Action.Publish _ -> sameDraft && !(event.action() instanceof Action.Publish);
          default -> false;
        };
  }

  /** Whether its refusal may only say that what it was about has gone. */
  private static boolean isAboutWhatWent(Event event) {
    return event.reply().code() == Code.NOT_FOUND
        ? creates(event)
        : event.reply().code() == Code.CONFLICT
            && event.repeated()
            && Reference.keyOutlivesDrop(event.action());
  }

  /** It answers only once what it has made is served, and that may have gone by then. */
  private static boolean creates(Event event) {
    return event.action() instanceof Action.Create || event.action() instanceof Action.CreateDraft;
  }

  private static boolean precedes(Step a, Step b) {
    if (a.event.equals(b.event)) {
      return a.part.compareTo(b.part) < 0;
    }
    boolean mayLag =
        b.event.action() == Action.Read.READ_SERVED && b.event.reply() instanceof Answer;
    return (a.event.ended() < b.event.sent() && !mayLag) || (rank(a) >= 0 && rank(a) < rank(b));
  }

  /** Its place among the collection's seals, where a read follows the seal that it is through. */
  private static long rank(Step step) {
    Event event = step.event;
    if (step.part != Part.WHOLE || event.request().reusesKey()) {
      return -1;
    } else if (event.reply() instanceof Answer answer) {
      return event.request().isLive() && answer.through() > 0 ? 2 * answer.through() + 1 : -1;
    }
    boolean seals =
        switch (event.action()) {
          case Action.Write _ -> event.request().isLive();
          case Action.Publish _, Action.Rollback _ -> true;
          default -> false;
        };
    return seals && event.reply().code() == Code.DONE ? 2 * event.change() : -1;
  }

  private boolean completesFrom(@Nullable Saved saved) {
    return completes(new Visit(new BitSet(), new State(saved, Map.of())));
  }

  private boolean completes(Visit visit) {
    return mayComplete(visit) && leadsOn(visit, visited, this::completes);
  }

  private boolean mayComplete(Visit visit) {
    return leadsOn(outline(visit), outlined, this::mayComplete);
  }

  private boolean leadsOn(Visit visit, Map<Visit, Boolean> memory, Predicate<Visit> rest) {
    Boolean known = memory.get(visit);
    if (known == null) {
      known =
          visit.taken.cardinality() == steps.size()
              || (!hasGivenUp() && choices(visit).stream().anyMatch(rest));
      memory.put(visit, known);
    }
    return known;
  }

  /**
   * The visit without the backups, and without the drafts that no later step publishes and their
   * calls. The other steps depend on none of those, so if they have no order here they have none.
   */
  private Visit outline(Visit visit) {
    var published = new HashSet<String>();
    for (int at = 0; at < steps.size(); at++) {
      Step step = steps.get(at);
      if (!visit.taken.get(at)
          && step.event.action() instanceof Action.Publish
          && !step.changesNothing()) {
        published.add(step.event.request().draft());
      }
    }
    var taken = (BitSet) visit.taken.clone();
    for (int at = 0; at < steps.size(); at++) {
      Request request = steps.get(at).event.request();
      if (request.action() instanceof Action.Backup
          || !(request.isLive() || published.contains(request.draft()))) {
        taken.set(at);
      }
    }
    Saved saved = visit.state.saved;
    return new Visit(
        taken, new State(saved == null ? null : saved.withOnly(published), visit.state.selected));
  }

  private boolean hasGivenUp() {
    return System.nanoTime() - beganNanos > PATIENCE.toNanos();
  }

  private List<Visit> choices(Visit visit) {
    var choices = new ArrayList<Visit>();
    for (int at = 0; at < steps.size(); at++) {
      if (isDue(at, visit.taken)) {
        var taken = (BitSet) visit.taken.clone();
        taken.set(at);
        for (State next : after(steps.get(at), visit.state)) {
          // If it fits now, there is no gain in leaving it until later.
          if (steps.get(at).changesNothing()) {
            return List.of(new Visit(taken, next));
          }
          choices.add(new Visit(taken, next));
        }
      }
    }
    return choices;
  }

  private boolean isDue(int at, BitSet taken) {
    var missing = (BitSet) predecessors.get(at).clone();
    missing.andNot(taken);
    return !taken.get(at) && missing.isEmpty();
  }

  private List<State> after(Step step, State state) {
    Event event = step.event;
    int number = event.request().number();
    var states = new ArrayList<State>();
    if (event.action() instanceof Action.Backup) {
      Saved kept = state.saved == null ? null : state.saved.restored();
      return restored == null || restored.completesFrom(kept) ? List.of(state) : List.of();
    } else if (step.part == Part.SELECT && event.action() instanceof Action.DeleteWhere delete) {
      for (Table view :
          state.saved == null ? List.<Table>of() : state.saved.beneath(event.request())) {
        List<Line> found = view.deletesOf(delete);
        states.add(new State(state.saved, Maps.with(state.selected, number, found)));
      }
      return states.isEmpty() ? List.of(state) : states;
    } else if (step.part == Part.UNKNOWN) {
      states.add(state);
      outcomes(event, state).forEach(each -> states.add(new State(each.next(), state.selected)));
      return states;
    }
    for (Outcome outcome : outcomes(event, state)) {
      if (outcome.code() == event.reply().code() && differences(event, state).isEmpty()) {
        states.add(new State(outcome.next(), Maps.without(state.selected, number)));
      }
    }
    return states;
  }

  private List<Outcome> outcomes(Event event, State state) {
    return Reference.outcomes(
        state.saved,
        event,
        state.selected.getOrDefault(event.request().number(), List.of()),
        () -> answers.mayFollowAPublish(event));
  }

  private List<String> differences(Event event, State state) {
    return event.reply() instanceof Answer answer && state.saved != null
        ? answers.differences(event, answer, state.saved)
        : List.of();
  }

  private Optional<Failure> verdict() {
    String doubt = hasGivenUp() ? "undecided, as there were too many orders to try: " : "";
    return blame().map(failure -> new Failure(failure.event(), doubt + failure.why()));
  }

  /** The call to blame is the first to end that no order has room for. */
  private Optional<Failure> blame() {
    Set<Visit> tried = (visited.isEmpty() ? outlined : visited).keySet();
    int stuck = tried.stream().mapToInt(each -> each.taken.nextClearBit(0)).max().orElseThrow();
    if (restored != null && steps.get(stuck).event.action() instanceof Action.Backup) {
      return restored.blame();
    }
    List<Visit> ends = tried.stream().filter(end -> end.taken.nextClearBit(0) == stuck).toList();
    var placed = new BitSet();
    ends.forEach(end -> placed.or(end.taken));
    // Any call that no order took may be at fault: the stuck one, or one that it had to follow.
    Failure failure = null;
    for (int at = stuck; at < steps.size(); at = placed.nextClearBit(at + 1)) {
      int blamed = at;
      Event event = steps.get(at).event;
      String why =
          ends.stream()
              .filter(end -> isDue(blamed, end.taken) && !(event.action() instanceof Action.Backup))
              .map(end -> explain(event, end.state))
              .min(
                  Comparator.comparing((String it) -> it.startsWith(ALLOWS))
                      .thenComparingInt(String::length))
              .orElse(null);
      if (why != null && event.sent() < steps.get(stuck).event.ended()) {
        failure = failure == null ? new Failure(event, why) : failure.alongWith(event, why);
      }
    }
    return failure != null
        ? Optional.of(failure)
        : Failure.of(steps.get(stuck).event, "its change number fits no order of the calls");
  }

  private String explain(Event event, State state) {
    List<Code> allowed = outcomes(event, state).stream().map(Outcome::code).distinct().toList();
    return allowed.contains(event.reply().code())
        ? String.join("\n     ", differences(event, state))
        : allowed.isEmpty() ? "a repeat must name the same change" : ALLOWS + allowed;
  }
}
