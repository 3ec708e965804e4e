package dev.tidemark.core.planner.state;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Waiting;
import java.util.ArrayList;
import java.util.List;

/**
 * One collection's waiting changes, sorted once for all who ask.
 *
 * @param seals those behind next, in order
 * @param replacements the compactions and swaps behind next
 */
public record Backlog(List<Waiting> inNext, List<Waiting.Seal> seals, List<Waiting> replacements) {
  private static final Backlog NONE = new Backlog(List.of(), List.of(), List.of());

  static Backlog of(CollectionState state) {
    if (state.waiting().isEmpty()) {
      return NONE;
    }
    var backlog = new Backlog(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    long through = state.newest().through();
    for (Waiting change : state.waiting()) {
      if (change instanceof Waiting.Seal seal && seal.number() > through) {
        backlog.seals.add(seal);
      } else if (change instanceof Waiting.Seal || state.inNext(change)) {
        backlog.inNext.add(change);
      } else {
        backlog.replacements.add(change);
      }
    }
    return backlog;
  }
}
