package dev.tidemark.local;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One cell spread over machines. Every machine reads the same file, and works out the same names
 * and ports from it.
 *
 * @param insecure allows hosts other than loopback, although nothing has TLS or tokens
 * @param memoryBytes each node's budget
 * @param store an S3 location, or null for the stand-in that some machines keep
 * @param storeSyncs whether the stand-in syncs a file before it confirms it
 * @param storeConditions makes the store look slow or unreliable
 */
public record Topology(
    boolean insecure,
    long memoryBytes,
    @Nullable String store,
    boolean storeSyncs,
    String storeConditions,
    Map<Role, List<String>> arguments,
    Map<Role, List<String>> jvmFlags,
    List<Machine> machines) {
  private static final int DEFAULT_PORT = 7400;

  /** After a machine's first two ports, each of its processes takes two. */
  private static final int FIXED_PORTS = 2;

  /**
   * One machine, and how many processes of each kind it runs.
   *
   * @param port the first of the consecutive ports that it listens on
   * @param loadWorkers further workers, which a benchmark stops once its rows are loaded
   * @param generators how many parts of a benchmark's load it offers
   * @param keepsStore whether it keeps a share of the stand-in's files
   */
  public record Machine(
      String name,
      String host,
      int port,
      String zone,
      int coordinators,
      int workers,
      int loadWorkers,
      int nodes,
      int generators,
      boolean keepsStore) {
    /** Where its stand-in for S3 listens. */
    public int storePort() {
      return port;
    }

    /** Where a benchmark's machines meet, if this is the first that generates load. */
    public int meetingPort() {
      return port + 1;
    }

    public int processes() {
      return coordinators + workers + loadWorkers + nodes;
    }

    String address(int port) {
      return host + ":" + port;
    }
  }

  /** The file, in which most settings may be left out. */
  private record Written(
      @Nullable Boolean insecure,
      @Nullable Long memoryBytes,
      @Nullable String store,
      @Nullable Boolean storeSyncs,
      @Nullable String storeConditions,
      @Nullable Map<Role, List<String>> arguments,
      @Nullable Map<Role, List<String>> jvmFlags,
      @Nullable List<Group> machines) {}

  /** Machines that run the same. */
  private record Group(
      @Nullable List<String> names,
      @Nullable String host,
      @Nullable Integer port,
      @Nullable String zone,
      @Nullable Integer coordinators,
      @Nullable Integer workers,
      @Nullable Integer loadWorkers,
      @Nullable Integer nodes,
      @Nullable Integer generators,
      @Nullable Boolean keepsStore) {
    List<Machine> machines() {
      List<String> all = Objects.requireNonNullElse(names, List.of());
      require(!all.isEmpty() && all.stream().allMatch(Objects::nonNull), "machines need names");
      return all.stream().map(this::machine).toList();
    }

    private Machine machine(String name) {
      return new Machine(
          name,
          Objects.requireNonNullElse(host, name),
          Objects.requireNonNullElse(port, DEFAULT_PORT),
          Objects.requireNonNullElse(zone, ""),
          count(coordinators),
          count(workers),
          count(loadWorkers),
          count(nodes),
          count(generators),
          Boolean.TRUE.equals(keepsStore));
    }

    private static int count(@Nullable Integer written) {
      int count = Objects.requireNonNullElse(written, 0);
      require(count >= 0 && count <= 1_000, "a machine runs 0 to 1000 processes of a kind");
      return count;
    }
  }

  /** Reads and checks a topology. */
  public static Topology read(Path file) {
    Written written = JsonFiles.readStrictly(file, Written.class);
    var topology =
        new Topology(
            Boolean.TRUE.equals(written.insecure),
            Objects.requireNonNullElse(written.memoryBytes, 0L),
            written.store,
            !Boolean.FALSE.equals(written.storeSyncs),
            Objects.requireNonNullElse(written.storeConditions, ""),
            Objects.requireNonNullElse(written.arguments, Map.of()),
            Objects.requireNonNullElse(written.jvmFlags, Map.of()),
            Objects.<List<Group>>requireNonNullElse(written.machines, List.of()).stream()
                .flatMap(group -> group.machines().stream())
                .toList());
    topology.checkShape();
    topology.checkAddresses();
    return topology;
  }

  private void checkShape() {
    require(memoryBytes > 0, "memory_bytes must give each node's budget");
    int coordinators = total(Machine::coordinators);
    require(coordinators == 3 || coordinators == 5, "a cluster has 3 or 5 coordinators");
    require(total(Machine::workers) > 0, "a cluster needs at least one worker");
    require(total(Machine::nodes) > 0, "a cluster needs at least one query node");
    require(store == null || store.startsWith("s3://"), "machines can share only a store at s3://");
    require(
        (store == null) == machines.stream().anyMatch(Machine::keepsStore),
        "name a store, or else give some machines keeps_store");
  }

  private void checkAddresses() {
    var names = new HashSet<String>();
    var addresses = new HashSet<String>();
    for (Machine machine : machines) {
      require(
          machine.name.matches("[\\w.-]+") && machine.host.matches("[\\w.-]+"),
          "a machine's name and host take letters, digits, '_', '-' and '.'");
      require(names.add(machine.name), "two machines are called " + machine.name);
      require(
          insecure || machine.host.equals(LocalMember.HOST),
          "nothing here has TLS or tokens, so %s needs \"insecure\": true and a private network"
              .formatted(machine.host));
      int last = machine.port + FIXED_PORTS + 2 * machine.processes() - 1;
      require(machine.port > 0 && last <= 65_535, machine.name + "'s ports must be 1 to 65535");
      require(
          IntStream.rangeClosed(machine.port, last)
              .allMatch(port -> addresses.add(machine.address(port))),
          "%s needs the ports %d to %d of %s to itself"
              .formatted(machine.name, machine.port, last, machine.host));
    }
  }

  public Machine machine(String name) {
    return machines.stream()
        .filter(machine -> machine.name.equals(name))
        .findFirst()
        .orElseThrow(() -> new LocalClusterException("the topology has no machine " + name));
  }

  /** The sum over all machines. */
  public int total(ToIntFunction<Machine> count) {
    return machines.stream().mapToInt(count).sum();
  }

  /** The sum over the machines that are listed before this one. */
  public int before(Machine machine, ToIntFunction<Machine> count) {
    return machines.subList(0, machines.indexOf(machine)).stream().mapToInt(count).sum();
  }

  /** The address that its processes listen on. */
  public String listenHost() {
    return insecure ? "0.0.0.0" : LocalMember.HOST;
  }

  /** The URLs of up to {@code most} nodes of each machine. */
  public List<String> urls(int most) {
    return machines.stream()
        .flatMap(
            machine ->
                members(machine, Role.NODE).stream()
                    .limit(most)
                    .map(node -> "http://" + machine.address(node.httpPort())))
        .toList();
  }

  /** The ids of the workers that only help to load. */
  public List<String> loadWorkers(Machine machine) {
    return members(machine, Role.WORKER).stream()
        .skip(machine.workers)
        .map(LocalMember::id)
        .toList();
  }

  /** A machine's processes, numbered through the whole cluster. */
  List<LocalMember> members(Machine machine) {
    var members = new ArrayList<LocalMember>();
    for (Role role : Role.values()) {
      int before = before(machine, each -> count(each, role));
      for (int i = 1; i <= count(machine, role); i++) {
        int port = machine.port + FIXED_PORTS + 2 * members.size();
        members.add(new LocalMember(role, role.id(before + i), port + 1, port));
      }
    }
    return members;
  }

  /** What one of a machine's processes is told of its place in the cluster. */
  List<String> argumentsOf(Machine machine, Role role) {
    var all = new ArrayList<>(List.of("--host=" + listenHost()));
    if (insecure) {
      all.add("--insecure");
    }
    if (role == Role.COORDINATOR) {
      all.add("--members=" + coordinators(true));
      return all;
    }
    all.add("--advertise=" + machine.host);
    all.add("--coordinators=" + coordinators(false));
    String standIn = "s3://stand-in/cell?endpoint=http://" + LocalMember.HOST + ":" + machine.port;
    all.add("--store=" + Objects.requireNonNullElse(store, standIn));
    if (!storeConditions.isEmpty()) {
      all.add("--store-conditions=" + storeConditions);
    }
    if (role == Role.NODE) {
      all.add("--machine=" + machine.name);
      all.add("--memory=" + memoryBytes);
      if (!machine.zone.isEmpty()) {
        all.add("--zone=" + machine.zone);
      }
    }
    return all;
  }

  /** Whoever uses the stand-in reaches it through a process on the same machine. */
  boolean runsStandIn(Machine machine) {
    return store == null && (machine.keepsStore || machine.processes() > machine.coordinators);
  }

  List<String> standInArguments(Machine machine, Path dir) {
    List<Machine> keepers = machines.stream().filter(Machine::keepsStore).toList();
    return List.of(
        "--dir=" + dir,
        "--host=" + listenHost(),
        "--port=" + machine.storePort(),
        "--keepers="
            + keepers.stream()
                .map(keeper -> keeper.address(keeper.storePort()))
                .collect(Collectors.joining(",")),
        "--self=" + machine.address(machine.storePort()),
        "--sync=" + storeSyncs);
  }

  private String coordinators(boolean named) {
    return machines.stream()
        .flatMap(
            machine ->
                members(machine, Role.COORDINATOR).stream()
                    .map(each -> (named ? each.id() + "=" : "") + machine.address(each.port())))
        .collect(Collectors.joining(","));
  }

  private List<LocalMember> members(Machine machine, Role role) {
    return members(machine).stream().filter(member -> member.role() == role).toList();
  }

  private static int count(Machine machine, Role role) {
    return switch (role) {
      case COORDINATOR -> machine.coordinators;
      case WORKER -> machine.workers + machine.loadWorkers;
      case NODE -> machine.nodes;
    };
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw new LocalClusterException("topology: " + message);
    }
  }
}
