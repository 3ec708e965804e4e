package dev.tidemark.sim.reference;

import dev.tidemark.sim.reference.Reference.Outcome;
import dev.tidemark.sim.reference.Reply.Answer;
import dev.tidemark.sim.reference.Reply.Code;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Looks for an order of a trial's calls in which the {@link Reference} gives every reply that was
 * got. A call that ended before another was sent comes first, and so does a lower change number. It
 * is a depth-first search that never visits a state twice, as is usual for linearizability.
 */
final class Checker {
  /** One moment at which a call acts. */
  private record Step(Event event, Part part) {}

  private enum Part {
    WHOLE,
    /** The search of a delete by filter, which comes before its write. */
    SELECT,
    /** An attempt that may have taken effect in a collection whose drop then took its key along. */
    FORGOTTEN
  }

  private record State(
      @Nullable Saved saved, @Nullable Saved backup, Map<Integer, List<Line>> selected) {
    State with(@Nullable Saved next) {
      return new State(next, backup, selected);
    }
  }

  private record Visit(BitSet taken, State state) {}

  private final Answers answers;
  private final List<Step> steps = new ArrayList<>();
  private final List<BitSet> predecessors = new ArrayList<>();
  private final Set<Visit> visited = new LinkedHashSet<>();
  private final int restoredAt;

  private Checker(List<Event> history, Answers answers) {
    this.answers = answers;
    restoredAt =
        history.stream()
            .filter(event -> event.action() instanceof Action.Restore)
            .mapToInt(Event::sent)
            .findFirst()
            .orElse(0);
    for (Event event : history) {
      if (event.action() instanceof Action.DeleteWhere) {
        steps.add(new Step(event, Part.SELECT));
      }
      if (history.stream().anyMatch(drop -> mayForget(drop, event))) {
        steps.add(new Step(event, Part.FORGOTTEN));
      }
      steps.add(new Step(event, Part.WHOLE));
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

  static Optional<Failure> check(
      List<Event> all, BiFunction<String, Table.Row, Map<String, String>> shown) {
    List<Event> history =
        all.stream().filter(each -> each.reply().code() != Code.NOT_SENT).toList();
    var answers = new Answers(history, shown);
    return history.stream()
        .filter(each -> each.reply().code() == Code.BROKEN)
        .findFirst()
        .map(each -> new Failure(each, "every call must get one of the documented final replies"))
        .or(answers::contradiction)
        .or(() -> new Checker(history, answers).search());
  }

  /** A repeated drop gets 404, and a key is new again once its collection has been dropped. */
  private static boolean mayForget(Event drop, Event event) {
    return event.repeated()
        && !(event.action() instanceof Action.Read)
        && drop.action() instanceof Action.Drop
        && drop.overlaps(event)
        && (drop.request().isLive() || drop.request().draft().equals(event.request().draft()));
  }

  private boolean precedes(Step a, Step b) {
    if (a.event.equals(b.event)) {
      return a.part != Part.WHOLE && b.part == Part.WHOLE;
    } else if ((a.event.sent() <= restoredAt) != (b.event.sent() <= restoredAt)) {
      return a.event.ended() < b.event.sent(); // A restore brings old numbers back.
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

  private Optional<Failure> search() {
    if (completes(new Visit(new BitSet(), new State(null, null, Map.of())))) {
      return Optional.empty();
    }
    // The call to blame is the first to end that no order has room for.
    int stuck = visited.stream().mapToInt(visit -> visit.taken.nextClearBit(0)).max().orElseThrow();
    List<Visit> ends = visited.stream().filter(end -> end.taken.nextClearBit(0) == stuck).toList();
    var placed = new BitSet();
    ends.forEach(end -> placed.or(end.taken));
    // If it was never due, a call with a lower change number is in its way.
    for (int at = stuck; at < steps.size(); at = placed.nextClearBit(at + 1)) {
      int blamed = at;
      Event event = steps.get(at).event;
      Optional<String> why =
          ends.stream()
              .filter(end -> isDue(blamed, end.taken))
              .map(end -> explain(event, end.state))
              .min(Comparator.comparingInt(String::length));
      if (why.isPresent()) {
        return Failure.of(event, why.get());
      }
    }
    return Failure.of(steps.get(stuck).event, "its change number fits no order of the calls");
  }

  private boolean completes(Visit visit) {
    if (!visited.add(visit)) {
      return false;
    } else if (visit.taken.cardinality() == steps.size()) {
      return true;
    }
    var choices = new ArrayList<Visit>();
    for (int at = 0; at < steps.size(); at++) {
      if (isDue(at, visit.taken)) {
        var taken = (BitSet) visit.taken.clone();
        taken.set(at);
        for (State next : after(steps.get(at), visit.state)) {
          // A read changes nothing, so there is no gain in leaving one that fits until later.
          if (steps.get(at).event.action() instanceof Action.Read) {
            return completes(new Visit(taken, next));
          }
          choices.add(new Visit(taken, next));
        }
      }
    }
    return choices.stream().anyMatch(this::completes);
  }

  private boolean isDue(int at, BitSet taken) {
    var missing = (BitSet) predecessors.get(at).clone();
    missing.andNot(taken);
    return !taken.get(at) && missing.isEmpty();
  }

  private List<State> after(Step step, State state) {
    Event event = step.event;
    int number = event.request().number();
    if (event.action() instanceof Action.Backup) {
      return List.of(new State(state.saved, state.saved, state.selected));
    } else if (event.action() instanceof Action.Restore) {
      return List.of(state.with(state.backup));
    } else if (step.part == Part.SELECT && event.action() instanceof Action.DeleteWhere delete) {
      List<Table> views = state.saved == null ? List.of() : state.saved.views(event.request());
      return views.isEmpty()
          ? List.of(state)
          : views.stream()
              .map(view -> Maps.with(state.selected, number, view.deletesOf(delete.filter())))
              .map(selected -> new State(state.saved, state.backup, selected))
              .toList();
    }
    var states = new ArrayList<State>();
    if (step.part == Part.FORGOTTEN) {
      states.add(state);
      outcomes(event, state).forEach(outcome -> states.add(state.with(outcome.next())));
      return states;
    }
    for (Outcome outcome : outcomes(event, state)) {
      if (outcome.code() == event.reply().code() && differences(event, state).isEmpty()) {
        states.add(new State(outcome.next(), state.backup, Maps.without(state.selected, number)));
      }
    }
    return states;
  }

  private static List<Outcome> outcomes(Event event, State state) {
    return Reference.outcomes(
        state.saved, event, state.selected.getOrDefault(event.request().number(), List.of()));
  }

  private List<String> differences(Event event, State state) {
    return event.reply() instanceof Answer answer && state.saved != null
        ? answers.differences(event, answer, state.saved)
        : List.of();
  }

  private String explain(Event event, State state) {
    List<Code> allowed = outcomes(event, state).stream().map(Outcome::code).distinct().toList();
    return allowed.contains(event.reply().code())
        ? String.join("\n     ", differences(event, state))
        : allowed.isEmpty() ? "a repeat must name the same change" : "the model allows " + allowed;
  }
}
