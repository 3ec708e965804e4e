package dev.tidemark.core.planner.placement;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Proposes every move: for new collections, lost nodes, drains, full nodes, zones, heat and
 * balance. It runs off the promoting thread, and each answer takes bounded effort, so that a long
 * search for balance cannot keep a repair waiting.
 */
final class PlacementAdviser {
  /** What is still wrong is looked at again this often. */
  static final long ROUND_MS = 500;

  /** An answer has so many proposals at most, so that recording them is a short step. */
  private static final int MAX_PROPOSALS = 16;

  private final Cluster cluster;
  private final Heat heat;
  private final ExtraCopies extras;
  private final Mover mover;

  /** The collections that have shards on no node at all, as new ones do. */
  private final SequencedSet<CollectionPlan> unplaced = new LinkedHashSet<>();

  /** Those with something else wrong in their own terms of the cost. */
  private final Set<CollectionPlan> misplaced = new LinkedHashSet<>();

  /** Those for which the last search found nothing that could be done. */
  private final Set<CollectionPlan> unhelped = new HashSet<>();

  /** The hot ones whose next copy fits nowhere. */
  private final Set<CollectionPlan> unwidened = new HashSet<>();

  private final Map<CollectionPlan, Advice.Verdict> told = new HashMap<>();

  // What is left of this round.
  private final SequencedSet<CollectionPlan> toImprove = new LinkedHashSet<>();
  private final SequencedSet<NodePlan> toRelieve = new LinkedHashSet<>();

  private final Set<CollectionPlan> toReview = new LinkedHashSet<>();
  private Set<String> open = Set.of();
  private long roundAt;

  PlacementAdviser(long replaceAfterMs) {
    cluster = new Cluster(replaceAfterMs);
    heat = new Heat(cluster);
    extras = new ExtraCopies(cluster, heat);
    mover = new Mover(cluster, heat);
  }

  /** {@code whole} is false while the planner has more to tell, and nothing is proposed then. */
  Advice advise(Briefing briefing, boolean whole) {
    for (CollectionPlan collection : cluster.update(briefing, this::forget)) {
      if (!told.containsKey(collection) && !toReview.contains(collection)) {
        heat.inherit(collection);
      }
      toReview.add(collection);
    }
    noteOpenNodes();
    var verdicts = new HashMap<String, Advice.Verdict>();
    if (whole) {
      search();
      toReview.forEach(collection -> judge(collection, verdicts));
      toReview.clear();
    }
    var lackToDrain = new HashMap<String, Long>();
    for (NodePlan node : cluster.nodes()) {
      if (node.view().draining()) {
        lackToDrain.put(node.id(), cluster.lackToDrain(node));
      }
    }
    List<Advice.Proposal> proposals = List.copyOf(cluster.proposals());
    return new Advice(proposals, verdicts, open, lackToDrain, !proposals.isEmpty() && !hasTime());
  }

  private void forget(CollectionPlan collection) {
    heat.forget(collection);
    told.remove(collection);
    Stream.of(unplaced, misplaced, unhelped, unwidened, toImprove, toReview)
        .forEach(set -> set.remove(collection));
  }

  /** A node that has opened may be just what an unhelped collection lacked. */
  private void noteOpenNodes() {
    Set<String> now =
        cluster.nodes().stream()
            .filter(NodePlan::isOpen)
            .map(NodePlan::id)
            .collect(Collectors.toSet());
    if (!open.containsAll(now)) {
      toReview.addAll(misplaced);
      unhelped.clear();
    }
    open = now;
  }

  private boolean hasTime() {
    return mover.hasEffortLeft() && cluster.proposals().size() < MAX_PROPOSALS;
  }

  /** In the order of urgency, as far as the effort goes. */
  private void search() {
    mover.begin();
    toReview.forEach(this::review);
    while (!unplaced.isEmpty() && hasTime()) {
      CollectionPlan collection = unplaced.removeFirst();
      mover.placeNew(collection);
      toReview.add(collection);
    }
    boolean round = cluster.now() >= roundAt;
    if (round) {
      roundAt = cluster.now() + ROUND_MS;
      toImprove.addAll(misplaced);
    }
    followHeat(round);
    while (!toImprove.isEmpty() && hasTime()) {
      improve(toImprove.removeFirst());
    }
    mover.nodesToRelieve(round).reversed().forEach(this::queue);
    while (!toRelieve.isEmpty() && hasTime()) {
      NodePlan node = toRelieve.removeFirst();
      boolean moved = mover.relieve(node);
      if (moved && node.excess() > 0) {
        toRelieve.addFirst(node);
      } else if (!moved && !isPressed(node)) {
        break; // On full nodes most searches for balance find nothing, and took half a core.
      }
    }
  }

  private static boolean isPressed(NodePlan node) {
    return node.excess() > 0 || node.inHeadroom() > 0;
  }

  /** A node that is short of room goes before those that are only uneven. */
  private void queue(NodePlan node) {
    if (isPressed(node) && !toRelieve.contains(node)) {
      toRelieve.addFirst(node);
    } else {
      toRelieve.add(node);
    }
  }

  private void followHeat(boolean round) {
    for (CollectionPlan collection : heat.review(!unwidened.isEmpty())) {
      int proposals = cluster.proposals().size();
      if (hasTime()) {
        extras.trim(collection);
        if (proposals > 0 || round || !unwidened.contains(collection)) {
          setMember(unwidened, collection, !extras.add(collection));
        }
      }
      toReview.add(collection);
    }
    unwidened.removeIf(collection -> heat.wantedCopies(collection) <= collection.placedCopies());
  }

  private void improve(CollectionPlan collection) {
    extras.trim(collection);
    Mover.Outcome outcome = mover.improve(collection);
    setMember(unhelped, collection, outcome == Mover.Outcome.HOPELESS);
    if (outcome == Mover.Outcome.MOVED) {
      toImprove.addFirst(collection);
    }
    toReview.add(collection);
  }

  /** Queues the collection if anything is newly wrong with its placement. */
  private void review(CollectionPlan collection) {
    if (collection.placement().all().isEmpty() && !misplaced.contains(collection)) {
      unplaced.add(collection);
    }
    boolean wrong = mover.isMisplaced(collection);
    Advice.Verdict last = told.get(collection);
    if (!wrong || (last != null && last.askedCopies() != collection.copies())) {
      unhelped.remove(collection);
    }
    if (wrong && !misplaced.contains(collection) && !unplaced.contains(collection)) {
      toImprove.add(collection);
    }
    setMember(misplaced, collection, wrong);
  }

  private void judge(CollectionPlan collection, Map<String, Advice.Verdict> news) {
    var verdict =
        new Advice.Verdict(
            collection.copies(),
            heat.wantedCopies(collection),
            unhelped.contains(collection) || unwidened.contains(collection),
            misplaced.contains(collection)
                ? new Layout(cluster, heat, collection).crowded()
                : List.of());
    if (!verdict.equals(told.put(collection, verdict))) {
      news.put(collection.name(), verdict);
    }
  }

  private static void setMember(
      Set<CollectionPlan> set, CollectionPlan collection, boolean member) {
    if (member) {
      set.add(collection);
    } else {
      set.remove(collection);
    }
  }
}
