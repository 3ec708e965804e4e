package dev.tidemark.core.planner.promotion;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Finds out which replacements an engine refuses, by their changes' numbers.
 *
 * <p>An engine that will not open a view does not say for which object. Two bad compactions then
 * took the blame in turn, and one was in every next, so no seal was ever served ({@code
 * RefusedOpensTest}). So each replacement of a refused next is tried in a next of its own, and at
 * most every other next is such a trial while anything else is ready.
 */
final class Trials {
  /** The one that was tried longest ago is first. */
  private final SequencedSet<Long> suspects = new LinkedHashSet<>();

  private final Set<Long> refusedAlone = new HashSet<>();
  private boolean lastWasTrial;

  /** An engine has refused a next of so many {@code changes}, which had these replacements. */
  void refused(List<Long> replacements, int changes) {
    suspects.addAll(replacements);
    if (changes == 1) {
      refusedAlone.addAll(replacements);
    }
  }

  void refusedAlone(long change) {
    refusedAlone.add(change);
  }

  boolean wasRefusedAlone(long change) {
    return refusedAlone.contains(change);
  }

  /** The changes for the next version, of those that are ready. */
  List<Long> choose(List<Long> ready) {
    if (suspects.isEmpty()) {
      return ready;
    }
    List<Long> others = ready.stream().filter(it -> !suspects.contains(it)).toList();
    Optional<Long> suspect = suspects.stream().filter(ready::contains).findFirst();
    if (suspect.isPresent() && (others.isEmpty() || !lastWasTrial)) {
      suspects.addLast(suspect.get());
      lastWasTrial = true;
      return List.of(suspect.get());
    }
    lastWasTrial &= others.isEmpty();
    return others;
  }

  boolean isEmpty() {
    return suspects.isEmpty() && refusedAlone.isEmpty();
  }

  void retainAll(Collection<Long> waiting) {
    suspects.retainAll(waiting);
    refusedAlone.retainAll(waiting);
  }
}
