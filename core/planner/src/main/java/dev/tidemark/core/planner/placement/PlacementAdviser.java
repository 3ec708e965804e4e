package dev.tidemark.core.planner.placement;

import dev.tidemark.model.Copy;
import java.util.HashMap;
import java.util.LinkedHashMap;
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

  private static final long LONGEST_PAUSE_MS = 32_000;

  /** How long a node is left as it is, after a search for balance has found nothing. */
  private record Pause(long ms, long until) {}

  private final Cluster cluster;
  private final Heat heat;
  private final ExtraCopies extras;
  private final Reserve reserve;
  private final Swaps swaps;
  private final Mover mover;

  /** The collections with something wrong in their own terms, and what the last search gave. */
  private final Map<CollectionPlan, Mover.Outcome> misplaced = new LinkedHashMap<>();

  /** Those that have changed since the last answer, and what the planner was told of each. */
  private final Set<CollectionPlan> changed = new LinkedHashSet<>();

  private final Map<CollectionPlan, Advice.Verdict> told = new HashMap<>();

  // What is left of this round.
  private final SequencedSet<CollectionPlan> toImprove = new LinkedHashSet<>();
  private final SequencedSet<NodePlan> toRelieve = new LinkedHashSet<>();

  private final Map<NodePlan, Pause> pauses = new HashMap<>();

  /** What is yet to be proposed of the last {@link Packing}. */
  private final Map<CollectionPlan, List<Copy>> packed = new LinkedHashMap<>();

  private Set<String> open = Set.of();
  private long roundAt;

  PlacementAdviser(long replaceAfterMs) {
    cluster = new Cluster(replaceAfterMs);
    heat = new Heat(cluster);
    extras = new ExtraCopies(cluster, heat);
    reserve = new Reserve(cluster);
    swaps = new Swaps(cluster, heat);
    mover = new Mover(cluster, heat, swaps);
  }

  /** {@code whole} is false while the planner has more to tell, and nothing is proposed then. */
  Advice advise(Briefing briefing, boolean whole) {
    for (CollectionPlan collection : cluster.update(briefing, this::forget)) {
      if (!told.containsKey(collection) && !changed.contains(collection)) {
        heat.inherit(collection);
      }
      changed.add(collection);
    }
    noteOpenNodes();
    var verdicts = new HashMap<String, Advice.Verdict>();
    if (whole) {
      search();
      changed.forEach(collection -> judge(collection, verdicts));
      changed.clear();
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
    extras.forget(collection);
    Stream.of(misplaced.keySet(), changed, told.keySet(), toImprove, packed.keySet())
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
      packed.clear();
      pauses.clear();
      changed.addAll(misplaced.keySet());
      misplaced.replaceAll((_, _) -> Mover.Outcome.RESTING);
    }
    open = now;
  }

  private boolean hasTime() {
    return mover.hasEffortLeft() && cluster.proposals().size() < MAX_PROPOSALS;
  }

  /** In the order of urgency, as far as the effort goes. */
  private void search() {
    mover.begin();
    changed.forEach(this::review);
    boolean round = cluster.now() >= roundAt;
    if (round) {
      roundAt = cluster.now() + ROUND_MS;
      toImprove.addAll(misplaced.keySet());
      reserve.review();
    }
    if (!pack()) {
      return;
    }
    for (CollectionPlan hot : extras.review()) {
      if (hasTime()) {
        extras.adjust(hot, round);
      }
      changed.add(hot);
    }
    while (!toImprove.isEmpty() && hasTime()) {
      improve(toImprove.removeFirst());
    }
    while (hasTime() && swaps.finishOne()) {
      // Each has its second move proposed.
    }
    if (round) {
      toRelieve.removeIf(node -> !isPressed(node));
    }
    mover.nodesToRelieve(round).reversed().forEach(this::queue);
    while (!toRelieve.isEmpty() && hasTime()) {
      NodePlan node = toRelieve.removeFirst();
      boolean moved = mover.relieve(node);
      node.collections().stream().filter(it -> !it.toPart().isEmpty()).forEach(changed::add);
      if (moved && node.excess() > 0) {
        toRelieve.addFirst(node);
      } else if (moved) {
        pauses.remove(node);
      } else if (!isPressed(node)) {
        pause(node);
      }
    }
  }

  /** On full nodes most searches for balance find nothing, and took half a core. */
  private void pause(NodePlan node) {
    Pause last = pauses.get(node);
    long ms = last == null ? ROUND_MS : Math.min(2 * last.ms(), LONGEST_PAUSE_MS);
    pauses.put(node, new Pause(ms, cluster.now() + ms));
  }

  /** Places the collections that have rows but no nodes. No move may begin until it says true. */
  private boolean pack() {
    if (packed.isEmpty()) {
      List<CollectionPlan> homeless =
          toImprove.stream()
              .filter(it -> it.placement().all().isEmpty() && it.saved(it.spec().allShards()) > 0)
              .toList();
      if (!homeless.isEmpty() && cluster.nodes().stream().anyMatch(NodePlan::isAboutToReport)) {
        return false;
      }
      packed.putAll(homeless.isEmpty() ? Map.of() : Packing.of(cluster, homeless));
    }
    for (var each = packed.entrySet().iterator(); each.hasNext() && hasTime(); each.remove()) {
      Map.Entry<CollectionPlan, List<Copy>> next = each.next();
      if (next.getKey().placement().all().isEmpty()
          && next.getValue().stream().allMatch(cluster::knows)) {
        cluster.propose(next.getKey(), next.getValue(), true);
        changed.add(next.getKey());
      }
    }
    return packed.isEmpty();
  }

  /** Queues the collection if anything is newly wrong with it. A new one has a caller waiting. */
  private void review(CollectionPlan collection) {
    Advice.Verdict last = told.get(collection);
    if (!mover.isMisplaced(collection)) {
      misplaced.remove(collection);
    } else if (!misplaced.containsKey(collection)
        || (last != null && last.askedCopies() != collection.copies())) {
      misplaced.put(collection, Mover.Outcome.RESTING);
      if (collection.placement().all().isEmpty()) {
        toImprove.addFirst(collection);
      } else {
        toImprove.add(collection);
      }
    }
  }

  private void improve(CollectionPlan collection) {
    extras.trim(collection);
    Mover.Outcome outcome = mover.improve(collection);
    misplaced.replace(collection, outcome);
    if (outcome == Mover.Outcome.MOVED) {
      toImprove.addFirst(collection);
    }
    changed.add(collection);
  }

  /** A node that is short of room goes before those that are only uneven. */
  private void queue(NodePlan node) {
    if (isPressed(node) && !toRelieve.contains(node)) {
      toRelieve.addFirst(node);
    } else if (!isPaused(node)) {
      toRelieve.add(node);
    }
  }

  private boolean isPaused(NodePlan node) {
    Pause pause = pauses.get(node);
    return pause != null && cluster.now() < pause.until();
  }

  private static boolean isPressed(NodePlan node) {
    return node.excess() > 0 || node.inHeadroom() > 0;
  }

  private void judge(CollectionPlan collection, Map<String, Advice.Verdict> news) {
    Mover.Outcome outcome = misplaced.get(collection);
    if (collection.serving().stream().allMatch(copy -> cluster.node(copy).excess() <= 0)) {
      collection.partNothing();
    }
    var verdict =
        new Advice.Verdict(
            collection.copies(),
            heat.wantedCopies(collection),
            outcome == Mover.Outcome.HOPELESS || extras.lacksRoom(collection),
            outcome == null ? List.of() : new Layout(cluster, heat, collection).crowded(),
            collection.toPart());
    if (!verdict.equals(told.put(collection, verdict))) {
      news.put(collection.name(), verdict);
    }
  }
}
