package dev.tidemark.node.load;

import dev.tidemark.engine.process.EngineCall;
import dev.tidemark.engine.process.EngineCall.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Finds the file for which an engine refuses a view, or crashes. The engine does not say, and the
 * status named a good file, which its pipeline then removed ({@code ProcessEngineTest}).
 *
 * <p>It opens the view's new segments a few more at a time, until an open fails. A bisection would
 * take fewer opens, but half of those fail, and each failure may end the engine.
 */
final class Culprits {
  /** More new segments than this are added in groups, and the one that fails is then split. */
  private static final int MAX_STEPS = 64;

  interface Trial {
    /**
     * Opens a view and closes it again.
     *
     * @param counts whether its objects are no longer new if it opens
     */
    Outcome open(List<Segment> view, boolean counts) throws IOException;
  }

  enum Outcome {
    OPENS,
    IS_REFUSED,
    ENDS_THE_ENGINE
  }

  private final Predicate<String> isNew;

  /** To find one of these again would end the engine again. */
  private final Set<String> fatal = ConcurrentHashMap.newKeySet();

  Culprits(Predicate<String> isNew) {
    this.isNew = isNew;
  }

  void forget(String object) {
    fatal.remove(object);
  }

  /** The name of the bad object, unless every trial opens. */
  Optional<String> in(List<Segment> view, Trial trial) throws IOException {
    Optional<String> known = newIn(view).stream().filter(fatal::contains).findFirst();
    if (known.isPresent()) {
      return known;
    }
    var sound = new ArrayList<Segment>();
    var suspected = new ArrayList<Segment>();
    view.forEach(each -> (newIn(List.of(each)).isEmpty() ? sound : suspected).add(each));
    return among(suspected, sound, trial);
  }

  /** Adds the segments that open to {@code sound}. */
  private Optional<String> among(List<Segment> suspected, List<Segment> sound, Trial trial)
      throws IOException {
    int size = Math.max(1, Math.ceilDiv(suspected.size(), MAX_STEPS));
    for (List<Segment> group : suspected.stream().gather(Gatherers.windowFixed(size)).toList()) {
      Outcome outcome = trial.open(joined(sound, group), true);
      if (outcome == Outcome.OPENS) {
        sound.addAll(group);
      } else if (group.size() > 1) {
        return among(group, sound, trial);
      } else {
        String bad = fileOf(group.getFirst(), sound, trial);
        if (outcome == Outcome.ENDS_THE_ENGINE) {
          fatal.add(bad);
        }
        return Optional.of(bad);
      }
    }
    return Optional.empty();
  }

  /**
   * Adds a bad segment's new indexes one at a time. An engine that needs them fails without any,
   * and the rows are named.
   */
  private String fileOf(Segment bad, List<Segment> sound, Trial trial) throws IOException {
    List<String> files = newIn(List.of(bad));
    for (int at = 0; at < files.size() - 1; at++) {
      List<String> leftOut = files.subList(at + 1, files.size());
      List<EngineCall.Index> indexes =
          bad.indexes().stream().filter(it -> !leftOut.contains(it.object())).toList();
      var part = new Segment(bad.object(), bad.shard(), bad.change(), indexes, bad.metadata());
      if (trial.open(joined(sound, List.of(part)), false) != Outcome.OPENS) {
        return files.get(at);
      }
    }
    return files.isEmpty() ? bad.object() : files.getLast();
  }

  private List<String> newIn(List<Segment> segments) {
    return EngineCall.Open.objectsOf(segments).stream().filter(isNew).toList();
  }

  private static List<Segment> joined(List<Segment> some, List<Segment> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }
}
