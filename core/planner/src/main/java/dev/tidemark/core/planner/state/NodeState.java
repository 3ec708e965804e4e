package dev.tidemark.core.planner.state;

import dev.tidemark.core.catalog.Registration;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.status.Memory;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** One query node: what the catalog says of it, and what it last said itself. */
public final class NodeState {
  private final Map<String, ReplicaState> replicas = new LinkedHashMap<>();

  /** Counts the nodes that this planner has known. See {@link ByNode}. */
  final int ordinal;

  private final String id;
  private Registration registration;
  private long budgetBytes;
  private long failedFreeBytes;
  private long pinnedLineBytes;
  private Presence presence = Presence.UNHEARD;
  private long heardAt;
  private long applied = -1;
  private Memory memory = Memory.NONE;
  private Map<String, Long> heat = Map.of();
  private double load;
  private boolean warming;
  private boolean catchingUp;
  private FromPeer.Phase phase = FromPeer.Phase.SERVING;

  /** How the node stands with this planner. */
  public enum Presence {
    /** It has not reported to this planner, and may only be starting with the whole cluster. */
    UNHEARD,
    /** It has reported in its present session. Only then is anything reserved on it. */
    LIVE,
    SILENT,
    /** Silent for so long that its pins are void. */
    EXPIRED
  }

  NodeState(Registration registration, int ordinal) {
    this.ordinal = ordinal;
    this.registration = registration;
    id = info().id();
    budgetBytes = info().budgetBytes();
  }

  void register(Registration changed) {
    registration = changed;
    budgetBytes = info().budgetBytes();
    wakeCollections();
  }

  public void reported(FromPeer.Report report, long now) {
    presence = Presence.LIVE;
    heardAt = now;
    applied = report.applied();
    memory = report.memory();
    warming = report.warming();
    catchingUp = report.catchingUp();
    if (phase != report.phase()) {
      phase = report.phase();
      if (isStopping()) {
        wakeCollections();
      }
    }
    failedFreeBytes = memory.failedFreeBytes();
    pinnedLineBytes = report.pinnedLineBytes();
    if (report.heat() != null) {
      heat = report.heat();
      load = heat.keySet().stream().mapToDouble(this::loadOf).sum();
    }
  }

  /** The node keeps what it holds, and the planner counts on none of it. */
  public void fellSilent() {
    if (isLive()) {
      presence = Presence.SILENT;
      applied = -1;
      heat = Map.of();
      load = 0;
      replicas.values().forEach(ReplicaState::forgetSession);
      wakeCollections();
    }
  }

  public void expire() {
    presence = Presence.EXPIRED;
  }

  public void wakeCollections() {
    replicas.values().forEach(replica -> replica.collection().wake());
  }

  void add(ReplicaState replica) {
    replicas.put(replica.collection().name(), replica);
  }

  void remove(ReplicaState replica) {
    replicas.remove(replica.collection().name());
  }

  public Collection<ReplicaState> replicas() {
    return Collections.unmodifiableCollection(replicas.values());
  }

  public String id() {
    return id;
  }

  public long budgetBytes() {
    return budgetBytes;
  }

  public long failedFreeBytes() {
    return failedFreeBytes;
  }

  public NodeInfo info() {
    return registration.info();
  }

  public boolean isDraining() {
    return registration.draining();
  }

  public Presence presence() {
    return presence;
  }

  public boolean isLive() {
    return presence == Presence.LIVE;
  }

  public boolean hasExpired() {
    return presence == Presence.EXPIRED;
  }

  /**
   * Whether it is known to be down, catching up or stopping, so that searches should enter
   * elsewhere.
   */
  public boolean isUnready() {
    return isLive() ? catchingUp || isStopping() : presence != Presence.UNHEARD;
  }

  public boolean isCatchingUp() {
    return isLive() && catchingUp;
  }

  public boolean isStarting() {
    return isLive() && phase == FromPeer.Phase.STARTING;
  }

  public boolean isStopping() {
    return isLive() && phase == FromPeer.Phase.STOPPING;
  }

  /** Whether new copies may be put on it. */
  public boolean isOpen() {
    return isLive() && !isDraining();
  }

  /** For how long it has been down, which is 0 while it is live. */
  public long downMs(long now) {
    return isLive() ? 0 : now - heardAt;
  }

  /** The last command of its session that its reports reflect. */
  public long applied() {
    return applied;
  }

  /** As in {@link FromPeer.Report}. A node that is down has none. */
  public long pinnedLineBytes() {
    return isLive() ? pinnedLineBytes : 0;
  }

  public Memory memory() {
    return memory;
  }

  /** By collection, the CPU microseconds a second that its searches ask for. Never modified. */
  public Map<String, Long> heat() {
    return heat;
  }

  /** The share of its cores that searches ask for. */
  public double load() {
    return load;
  }

  /** See {@link FromPeer.Report#warming}. */
  public boolean isWarming() {
    return warming;
  }

  private double loadOf(String collection) {
    return heat.getOrDefault(collection, 0L) / (1e6 * info().cores());
  }
}
