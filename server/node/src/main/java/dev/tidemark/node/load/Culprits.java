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

  /** Opens a view and closes it again. */
  interface Trial {
    /**
     * @param counts whether its objects are no longer new if it opens
     */
    Optional<Failure> open(List<Segment> view, boolean counts) throws IOException;
  }

  /** Why a trial did not open, and whether it ends the engine. */
  record Failure(String why, boolean isFatal) {}

  record Culprit(String object, Failure failure) {}

  private final Predicate<String> isNew;

  /** To find one of these again would end the engine again. */
  private final Set<String> fatal = ConcurrentHashMap.newKeySet();

  Culprits(Predicate<String> isNew) {
    this.isNew = isNew;
  }

  void forget(String object) {
    fatal.remove(object);
  }

  /** Gives nothing if every trial opens. */
  Optional<Culprit> in(List<Segment> view, Trial trial) throws IOException {
    var sound = new ArrayList<Segment>();
    var suspected = new ArrayList<Segment>();
    view.forEach(each -> (newIn(List.of(each)).isEmpty() ? sound : suspected).add(each));

    Optional<Culprit> found = among(suspected, sound, trial);
    found.filter(it -> it.failure().isFatal()).ifPresent(it -> fatal.add(it.object()));
    return found;
  }

  /** Adds the segments that open to {@code sound}. */
  private Optional<Culprit> among(List<Segment> suspected, List<Segment> sound, Trial trial)
      throws IOException {
    int size = Math.max(1, Math.ceilDiv(suspected.size(), MAX_STEPS));
    for (List<Segment> group : suspected.stream().gather(Gatherers.windowFixed(size)).toList()) {
      Failure failure = trial.open(joined(sound, group), true).orElse(null);
      if (failure == null) {
        sound.addAll(group);
        continue;
      }
      Optional<String> known = newIn(group).stream().filter(fatal::contains).findFirst();
      if (known.isPresent()) {
        return Optional.of(new Culprit(known.get(), failure));
      }
      return group.size() > 1
          ? among(group, sound, trial)
          : Optional.of(new Culprit(fileOf(group.getFirst(), sound, trial), failure));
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
      if (trial.open(joined(sound, List.of(part)), false).isPresent()) {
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
