package dev.tidemark.core.planner.state;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Registration;
import dev.tidemark.core.output.OutputBuffer;
import dev.tidemark.core.planner.feed.Feeder;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** What all of the planner's parts share: the catalog ahead of the log, the nodes and the time. */
public final class PlannerState {
  private final Catalog catalog;
  private final PlannerSettings settings;
  private final OutputBuffer output;
  private final Map<String, NodeState> nodes = new LinkedHashMap<>();
  private final Agenda agenda = new Agenda();
  private final Feeder feeder = new Feeder();
  private final UnusedFiles garbage;
  private final JobUploads uploads;
  private final CatalogHeap heap;
  private long now;
  private long appendedAt;
  private long ticks;
  private int nodesKnown;

  public PlannerState(
      Catalog catalog, PlannerSettings settings, OutputBuffer output, Adviser.Io advisers) {
    this.catalog = catalog;
    this.settings = settings;
    this.output = output;
    catalog.receipts().limitTo(settings.receipts());
    garbage = new UnusedFiles(advisers);
    uploads = new JobUploads(catalog);
    heap = new CatalogHeap(catalog, settings);
    catalog.nodes().forEach(node -> nodes.put(node.info().id(), new NodeState(node, nodesKnown++)));
  }

  /** Makes a decision. It holds here at once, and elsewhere when the log has committed it. */
  public void record(CatalogRecord record) {
    catalog.replay(record);
    heap.recorded(record);
    // Nobody waits for a version to be retired, so that costs no entry of its own.
    if (record instanceof CatalogRecord.Retired) {
      output.recordLazily(record);
    } else {
      output.record(record);
    }
    if (record instanceof CatalogRecord.NodeSet(Registration node)) {
      nodes
          .computeIfAbsent(node.info().id(), _ -> new NodeState(node, nodesKnown++))
          .register(node);
    } else if (record instanceof CatalogRecord.NodeForgotten(String id)) {
      nodes.remove(id);
    }
  }

  /** Milliseconds for which this planner has run, leaving out its own pauses. */
  public long now() {
    return now;
  }

  /**
   * The clock by which peers are found silent. A turn adds one tick at most, however long it took,
   * so a planner that is behind with its messages takes nobody for dead (BusyPlannerTest).
   */
  public long listenedMs() {
    return ticks * Timing.TICK_MS;
  }

  public void tick() {
    ticks++;
    output.hurry();
    agenda.tick();
  }

  public void pass(long ms) {
    now += ms;
  }

  /** To be read only: it changes through {@link #record}. */
  public Catalog catalog() {
    return catalog;
  }

  public PlannerSettings settings() {
    return settings;
  }

  public OutputBuffer output() {
    return output;
  }

  public Agenda agenda() {
    return agenda;
  }

  public Feeder feeder() {
    return feeder;
  }

  public CatalogHeap heap() {
    return heap;
  }

  public JobUploads uploads() {
    return uploads;
  }

  public UnusedFiles garbage() {
    return garbage;
  }

  public Collection<NodeState> nodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  public Optional<NodeState> findNode(String id) {
    return Optional.ofNullable(nodes.get(id));
  }

  public NodeState node(String id) {
    return findNode(id)
        .orElseThrow(() -> new TidemarkException(ErrorCode.NOT_FOUND, "there is no node " + id));
  }

  /** A tail has got an entry. */
  public void appended() {
    appendedAt = now;
  }

  /** When one last did, or else when this planner began. */
  public long appendedAt() {
    return appendedAt;
  }
}
