package dev.tidemark.local;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The shape of a local cluster. Set what differs from the defaults, then {@link #start} it. */
public final class ClusterOptions {
  final Path dir;
  int port;
  boolean portsFollow;
  int cells = 1;
  int coordinators = 3;
  int workers = 1;
  int nodes = 3;
  long memoryBytes = 256L << 20;
  String store;
  private @Nullable String storeOfNodes;
  @Nullable MachineShare share;
  @Nullable Release release;
  int leastNodeCores = 2;
  boolean faultHooks;
  boolean eventLogs;
  final Map<String, Integer> wirePorts = new TreeMap<>();
  int zones;
  final Map<String, String> environment = new TreeMap<>();
  private final Map<Role, List<String>> arguments = new EnumMap<>(Role.class);
  private final Map<Role, List<String>> jvmFlags = new EnumMap<>(Role.class);

  ClusterOptions(Path dir) {
    this.dir = dir.toAbsolutePath().normalize();
    this.store = this.dir.resolve("store").toString();
  }

  /** The first node's HTTP port. The default, 0, takes any free one. */
  public ClusterOptions port(int port) {
    require(port >= 0 && port <= 65_535, "the port must be from 0 to 65535");
    this.port = port;
    return this;
  }

  /** Whether new processes take the free ports just above {@link #port}, and not any free ones. */
  public ClusterOptions portsFollow(boolean follow) {
    portsFollow = follow;
    return this;
  }

  /** Has the role's first process listen for the others on {@code port}, if that is free. */
  public ClusterOptions firstListensOn(Role role, int port) {
    wirePorts.put(role.id(1), port);
    return this;
  }

  /** Each cell has the given numbers of coordinators, workers and nodes. The default is 1. */
  public ClusterOptions cells(int count) {
    require(count >= 1, "a cluster needs at least one cell");
    this.cells = count;
    return this;
  }

  /** 3, the default, or 5. */
  public ClusterOptions coordinators(int count) {
    require(count == 3 || count == 5, "a cluster has 3 or 5 coordinators");
    this.coordinators = count;
    return this;
  }

  public ClusterOptions workers(int count) {
    require(count >= 1, "a cluster needs at least one worker");
    this.workers = count;
    return this;
  }

  public ClusterOptions nodes(int count) {
    require(count >= 1, "a cluster needs at least one query node");
    this.nodes = count;
    return this;
  }

  /** Each node's budget for segments and indexes. */
  public ClusterOptions memory(long bytes) {
    require(bytes > 0, "a node's memory must be more than 0");
    this.memoryBytes = bytes;
    return this;
  }

  /** The store's location, as {@code --store} takes it. The default is {@code store} in the dir. */
  public ClusterOptions store(String location) {
    this.store = location;
    return this;
  }

  /** Gives the nodes another way to the same store, such as a proxy. */
  public ClusterOptions nodesReachStoreAt(String location) {
    this.storeOfNodes = location;
    return this;
  }

  /** Runs one machine's share of a larger cluster, in place of a whole one. */
  public ClusterOptions share(MachineShare share) {
    this.share = share;
    Topology topology = share.topology();
    topology.arguments().forEach((role, more) -> arguments(role, more.toArray(String[]::new)));
    topology.jvmFlags().forEach((role, more) -> jvmFlags(role, more.toArray(String[]::new)));
    return memory(topology.memoryBytes());
  }

  /** Runs another build's servers, with that build's JVM flags. */
  public ClusterOptions release(Release other) {
    this.release = other;
    return this;
  }

  /** Starts every process with its fault hooks on, and every node with an event log. */
  public ClusterOptions faultHooks(boolean on) {
    this.faultHooks = on;
    return eventLogs(on);
  }

  /** Nodes share the machine's cores equally, but each acts as if it had at least this many. */
  public ClusterOptions leastNodeCores(int cores) {
    leastNodeCores = cores;
    return this;
  }

  /** Has every node record its loads and frees, which costs a write to disk for each. */
  public ClusterOptions eventLogs(boolean on) {
    this.eventLogs = on;
    return this;
  }

  /** Sets a variable for every process. It is not recorded, so it may hold a secret. */
  public ClusterOptions environment(String name, String value) {
    environment.put(name, value);
    return this;
  }

  /** Deals the query nodes out to so many zones. By default they have none. */
  public ClusterOptions zones(int count) {
    zones = count;
    return this;
  }

  /** Adds to the command line of every process of a role. */
  public ClusterOptions arguments(Role role, String... more) {
    arguments.computeIfAbsent(role, _ -> new ArrayList<>()).addAll(List.of(more));
    return this;
  }

  /** Adds JVM flags, which override the role's own. */
  public ClusterOptions jvmFlags(Role role, String... more) {
    jvmFlags.computeIfAbsent(role, _ -> new ArrayList<>()).addAll(List.of(more));
    return this;
  }

  /** Starts the cluster, with any data that its directory holds, and waits until it is ready. */
  public LocalCluster start() {
    return LocalCluster.start(this);
  }

  List<String> argumentsOf(Role role) {
    return arguments.getOrDefault(role, List.of());
  }

  List<String> jvmFlagsOf(Role role) {
    return jvmFlags.getOrDefault(role, List.of());
  }

  String storeOf(String cell) {
    return folderOf(cell, store);
  }

  String storeOfNodesIn(String cell) {
    return folderOf(cell, storeOfNodes == null ? store : storeOfNodes);
  }

  /** Every cell but the first keeps its files in a folder of its own. */
  private static String folderOf(String cell, String store) {
    return cell.equals(LocalMember.FIRST_CELL)
        ? store
        : store.replaceFirst(store.contains("://") ? "/?(?=\\?|$)" : "/?$", "/" + cell);
  }

  Path faultsFile(String id) {
    return dir.resolve("faults").resolve(id + ".json");
  }

  Path eventLog(String id) {
    return dir.resolve("logs").resolve(id + ".events");
  }

  int count(Role role) {
    return switch (role) {
      case COORDINATOR -> coordinators;
      case WORKER -> workers;
      case NODE -> nodes;
    };
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw new LocalClusterException(message);
    }
  }
}
