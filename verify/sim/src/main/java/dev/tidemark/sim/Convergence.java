package dev.tidemark.sim;

import dev.tidemark.core.catalog.Registration;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.entry.Read;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Copy;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Index;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import dev.tidemark.model.status.State;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks promise 5. Each method that gives a reason says what is still awaited, or null for
 * nothing.
 */
final class Convergence {
  static final long SERVE_MS = 120_000;
  static final long FREE_MS = 60_000;

  /** Ten minutes for an entry to grow old, and one for its flush. */
  private static final long FLUSH_MS = 660_000;

  // Stated here apart from the planner's, whose status would agree with its own mistake.
  private static final long FULL_TAIL_ROWS = 16_384;
  private static final int LARGE_TAIL_SHARE = 20;

  private final Simulation sim;

  Convergence(Simulation sim) {
    this.sim = sim;
  }

  /** Requires every seal in service within two minutes, and all else done within one more. */
  void require() {
    sim.await(SERVE_MS, this::unserved);
    sim.await(
        FREE_MS,
        () -> {
          String reason = unsettled();
          reason = reason != null ? reason : overdueFlush();
          return reason != null ? reason : unsettledByStatus();
        });
    boolean hadTails = unflushed() != null;
    var searches = new ArrayList<SimSearch>();
    for (CollectionState state : sim.log.catalog.collections()) {
      if (DraftName.isStage(state.spec().name())) {
        continue; // No user can name it, and it has only some of a checkpoint's rows.
      }
      var newest = new Read.Current(null, state.counters().seal(), false);
      for (String entry : maySleep(state) ? List.<String>of() : state.placement().entries()) {
        searches.add(new SimSearch(sim, sim.node(entry), state.spec().name(), newest).start());
      }
    }
    sim.await(
        Timing.MAX_DEADLINE_MS,
        () ->
            searches.stream()
                .filter(search -> search.answer == null)
                // A draft that a late call made is discarded, even while these searches run.
                .filter(search -> !isDiscardedDraft(search.collection))
                .map(s -> s.entry + " to answer for " + s.collection + ": " + s.refusal)
                .findFirst()
                .orElse(null));
    requireWakes();
    if (hadTails) {
      sim.await(FLUSH_MS, this::unflushed);
      sim.await(FREE_MS, this::unsettled);
    }
  }

  /** Whatever was acknowledged can be woken, with every saved write. */
  private void requireWakes() {
    for (CollectionState state : List.copyOf(sim.log.catalog.collections())) {
      if (state.spec().onDemand()) {
        var newest = new Read.Current(null, state.counters().seal(), false);
        List<SimNode> up = sim.nodes.stream().filter(SimNode::up).toList();
        var tries = new ArrayList<SimSearch>();
        sim.await(
            SERVE_MS,
            () -> {
              if (tries.isEmpty() || tries.getLast().refusal != null) {
                tries.add(
                    new SimSearch(sim, sim.dice.pick(up), state.spec().name(), newest).start());
              }
              return tries.getLast().answer != null
                  ? null
                  : state.spec().name() + " to wake: " + tries.getFirst().refusal;
            });
      }
    }
  }

  private boolean maySleep(CollectionState state) {
    return sim.state(DraftName.owner(state.spec().name())).spec().onDemand();
  }

  /** Only once no tail is left can {@link #holdsOnly} tell a leak from a part of one. */
  private @Nullable String unflushed() {
    return sim.log.catalog.collections().stream()
        .filter(state -> !state.tail().isEmpty())
        .map(state -> state.spec().name() + " to flush its tail")
        .findFirst()
        .orElse(null);
  }

  /** Only a tail that is small, and that nothing waits for, may stay until it is old. */
  private @Nullable String overdueFlush() {
    return sim.log.catalog.collections().stream()
        .filter(state -> !state.tail().isEmpty() && isDueAtOnce(state))
        .map(state -> state.spec().name() + " to flush a tail that is due")
        .findFirst()
        .orElse(null);
  }

  private static boolean isDueAtOnce(CollectionState state) {
    long rows = state.tail().log().rows();
    long built =
        state.current().pieces().stream().mapToLong(piece -> piece.content().rowCount()).sum();
    long awaited = Math.max(state.counters().orderedAt(), state.current().through());
    return rows >= FULL_TAIL_ROWS
        || rows * LARGE_TAIL_SHARE > built
        || state.tail().log().first() <= awaited;
  }

  private boolean isDiscardedDraft(String name) {
    return DraftName.isDraft(name) && sim.log.catalog.collection(name).isEmpty();
  }

  /** Promise 5 assumes enough capacity, and a late call can start a drain after the healing. */
  boolean endDrains() {
    sim.log.catalog.nodes().stream()
        .filter(Registration::draining)
        .forEach(node -> sim.client.order(new Call.Drain(node.info().id(), false)));
    return true;
  }

  /** Only the planner knows of the jobs that are running or still to come. */
  private @Nullable String unsettledByStatus() {
    return sim.call(new Call.ListCollections()).collections().stream()
        .filter(
            collection -> collection.state() != State.SETTLED && collection.state() != State.ASLEEP)
        .map(
            collection ->
                collection.name() + " to be reported as settled: " + waitsOf(collection.name()))
        .findFirst()
        .orElse(null);
  }

  /** A late drop may overtake the question. */
  private Object waitsOf(String name) {
    var answers = new ArrayList<Object>();
    sim.client.call(
        new Call.Status(name),
        status -> answers.add(status.waits()),
        why -> {
          if (why.code() != ErrorCode.NOT_FOUND) {
            throw why;
          }
          answers.add(why.getMessage());
        });
    sim.await(30_000, () -> answers.isEmpty() ? "the status of " + name : null);
    return answers.getFirst();
  }

  @Nullable String unserved() {
    if (!sim.client.idle()) {
      return "an answer to every call";
    }
    for (CollectionState state : sim.log.catalog.collections()) {
      String name = state.spec().name();
      if (state.served().through() < state.counters().seal()) {
        return name + " to serve seal " + state.counters().seal();
      }
      for (String entry : state.placement().entries()) {
        ReplicaReport holding = sim.barrier.holding(entry, name);
        ReplicaReport.Pin pin = holding == null ? null : holding.admitting();
        // No entry reports a length. The searches that follow show that it has the last.
        long version =
            pin == null
                ? 0
                : pin.version() == state.served().base() ? state.served().version() : pin.version();
        Version at = sim.history.published(state.spec(), version);
        if (sim.node(entry).up() && (at == null || at.through() < state.counters().seal())) {
          return entry + " to admit searches of " + name + " with its newest seal";
        }
      }
    }
    return null;
  }

  @Nullable String unsettled() {
    var wanted = new HashMap<String, Set<StoredObject>>();
    for (CollectionState state : sim.log.catalog.collections()) {
      String reason = unsettled(state);
      if (reason != null) {
        return state.spec().name() + " " + reason;
      }
      for (Copy copy : state.placement().serving()) {
        Set<StoredObject> objects = wanted.computeIfAbsent(copy.node(), _ -> new HashSet<>());
        state.current().piecesOf(copy.shards()).forEach(p -> objects.addAll(p.content().objects()));
      }
    }
    for (SimNode node : sim.nodes) {
      Set<StoredObject> objects = wanted.getOrDefault(node.name, Set.of());
      if (!node.up()) {
        if (wanted.containsKey(node.name)) {
          return "the copies of " + node + ", which is down, to be replaced";
        }
      } else if (!node.memory().loaded().containsAll(objects)) {
        return node + " to load its copies";
      } else if (!holdsOnly(node, objects)) {
        return node + " to free superseded data";
      }
    }
    return unserved();
  }

  private @Nullable String unsettled(CollectionState state) {
    Placement placement = state.placement();
    if (state.next() != null || !state.waiting().isEmpty()) {
      return "to take in its waiting changes";
    }
    if (!state.superseded().isEmpty()) {
      return "to retire its superseded versions";
    }
    if (placement.all().size() > placement.serving().size()) {
      return "to finish its moves";
    }
    for (Piece piece : state.current().rowPieces()) {
      if (piece.segment().change() <= state.counters().rewrite()) {
        return "to rewrite segment " + piece.id();
      }
      for (Index index : piece.content().indexes()) {
        if (!index.settings().equals(state.spec().indexes().get(index.field()))) {
          return "to rebuild the index of segment " + piece.id();
        }
      }
    }
    int[] copies = new int[state.spec().shards()];
    for (Copy copy : placement.serving()) {
      if (draining(copy.node())) {
        return "to leave " + copy.node();
      }
      copy.shards().stream().forEach(shard -> copies[shard]++);
      if (sim.node(copy.node()).up() && !knowsEntries(sim.node(copy.node()), state)) {
        return "to be in the directory of " + copy.node();
      }
    }
    long usable = sim.nodes.stream().filter(node -> node.up() && !draining(node.name)).count();
    long due =
        maySleep(state) && placement.serving().isEmpty()
            ? 0
            : Math.min(state.spec().copies(), usable);
    return Arrays.stream(copies).anyMatch(count -> count < due) ? "to have all its copies" : null;
  }

  /** It may have more while one of its collections has a tail. */
  private boolean holdsOnly(SimNode node, Set<StoredObject> objects) {
    boolean tails =
        sim.log.catalog.collections().stream()
            .anyMatch(
                state ->
                    !state.tail().isEmpty() && state.placement().entries().contains(node.name));
    return (tails || node.keeper().lineBytes() == 0)
        && node.memory().charged().stream()
            .allMatch(object -> objects.contains(object) || (tails && sim.engine.isOfTail(object)));
  }

  private static boolean knowsEntries(SimNode node, CollectionState state) {
    return node.keeper()
        .directory()
        .entries(state.spec().name())
        .equals(state.placement().entries());
  }

  private boolean draining(String node) {
    return sim.log.catalog.node(node).map(Registration::draining).orElse(false);
  }
}
