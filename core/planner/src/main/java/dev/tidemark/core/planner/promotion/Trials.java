package dev.tidemark.core.planner.promotion;

import dev.tidemark.core.catalog.collection.Waiting;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Finds out which changes an engine refuses, by their numbers.
 *
 * <p>An engine that will not open a view does not say for which object. Two bad compactions then
 * took the blame in turn, and one was in every next, so no seal was ever served ({@code
 * RefusedOpensTest}). So each replacement of a refused next is tried in a next of its own, and at
 * most every other next is such a trial while anything else is ready.
 *
 * <p>The seals of a refused next enter one at a time. Otherwise they would take the blame in turn,
 * and status could not say which to withdraw.
 */
final class Trials {
  /** The one that was tried longest ago is first. */
  private final SequencedSet<Long> suspects = new LinkedHashSet<>();

  private final Set<Long> refusedAlone = new HashSet<>();
  private final Set<Long> suspectSeals = new HashSet<>();
  private boolean lastWasTrial;

  /** An engine has refused a next of these changes. */
  void refused(List<Waiting> changes) {
    for (Waiting change : changes) {
      (change instanceof Waiting.Seal ? suspectSeals : suspects).add(change.number());
    }
    if (changes.size() == 1) {
      refusedAlone(changes.getFirst().number());
    }
  }

  void refusedAlone(long change) {
    refusedAlone.add(change);
  }

  void forgetRefusalOf(long change) {
    refusedAlone.remove(change);
  }

  boolean wasRefusedAlone(long change) {
    return refusedAlone.contains(change);
  }

  /** The changes for the next version, of those that are ready. Seals are last, in order. */
  List<Long> choose(List<Long> all) {
    List<Long> ready = suspectSeals.isEmpty() ? all : throughFirstSuspectSeal(all);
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

  private List<Long> throughFirstSuspectSeal(List<Long> ready) {
    long before = ready.stream().takeWhile(it -> !suspectSeals.contains(it)).count();
    return ready.stream().limit(before + 1).toList();
  }

  boolean isEmpty() {
    return suspects.isEmpty() && suspectSeals.isEmpty() && refusedAlone.isEmpty();
  }

  void retainAll(Collection<Long> waiting) {
    suspects.retainAll(waiting);
    suspectSeals.retainAll(waiting);
    refusedAlone.retainAll(waiting);
  }
}
