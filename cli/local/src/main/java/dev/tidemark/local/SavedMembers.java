package dev.tidemark.local;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The members of a cluster, kept in its directory so that they come back on the same ports. A
 * coordinator must, since the Raft log records its address. Any other moves if its port is taken.
 */
final class SavedMembers {
  private static final String FILE = "ports.json";
  private static final int FORMAT = 1;

  private record Stored(int format, List<LocalMember> members) {}

  private final Path file;
  private final Map<String, LocalMember> members = new LinkedHashMap<>();
  private final Set<Integer> taken = new HashSet<>();
  private final Map<String, Integer> wirePorts;
  private final int firstNodePort;
  private final boolean portsFollow;

  SavedMembers(ClusterOptions options) {
    file = options.dir.resolve(FILE);
    wirePorts = options.wirePorts;
    firstNodePort = options.port;
    portsFollow = options.portsFollow && firstNodePort != 0;
    taken.add(firstNodePort);
    for (LocalMember member : membersIn(options.dir)) {
      members.put(member.id(), member);
      taken.addAll(List.of(member.port(), member.httpPort()));
    }

    long group =
        members.values().stream()
            .filter(m -> m.role() == Role.COORDINATOR && m.cell().equals(LocalMember.FIRST_CELL))
            .count();
    if (options.share == null && group != 0 && group != options.coordinators) {
      throw new LocalClusterException(
          "%s holds a group of %d coordinators, not %d"
              .formatted(options.dir, group, options.coordinators));
    }
    if (firstNodePort != 0 && !Ports.isFree(firstNodePort)) {
      throw new LocalClusterException(
          "port " + firstNodePort + " is in use: stop what listens there, or choose another port");
    }
  }

  /** Every member that has ever run in {@code dir}. */
  static List<LocalMember> membersIn(Path dir) {
    Path file = dir.resolve(FILE);
    return Files.exists(file) ? JsonFiles.read(file, Stored.class).members() : List.of();
  }

  /** The role's {@code number}th member in a cell, on ports that are free now. */
  LocalMember place(String cell, Role role, int number) {
    String id = LocalMember.id(cell, role, number);
    LocalMember old =
        members.getOrDefault(id, new LocalMember(role, id, wirePorts.getOrDefault(id, 0), 0));
    boolean first = id.equals(Role.NODE.id(1)) && firstNodePort != 0;
    var member =
        new LocalMember(
            role, id, keepOrMove(old.port()), first ? firstNodePort : keepOrMove(old.httpPort()));
    if (role == Role.COORDINATOR && old.port() != 0 && old.port() != member.port()) {
      throw new LocalClusterException(
          "port %d, which coordinator %s has always had, is in use".formatted(old.port(), id));
    }
    members.put(id, member);
    return member;
  }

  /** Records a member whose ports are given. */
  void keep(LocalMember member) {
    members.put(member.id(), member);
  }

  /** The cells that have run here, and have not been removed. */
  List<String> cells() {
    return members.values().stream().map(LocalMember::cell).distinct().toList();
  }

  void remove(String cell) {
    members.values().removeIf(member -> member.cell().equals(cell));
    save();
  }

  List<LocalMember> coordinators(String cell) {
    return members.values().stream()
        .filter(m -> m.role() == Role.COORDINATOR && m.cell().equals(cell))
        .toList();
  }

  void save() {
    JsonFiles.write(file, new Stored(FORMAT, List.copyOf(members.values())));
  }

  private int keepOrMove(int port) {
    return port != 0 && port != firstNodePort && Ports.reclaim(port) ? port : newPort();
  }

  private int newPort() {
    int port = portsFollow ? Ports.firstAbove(firstNodePort, taken) : Ports.next(taken);
    taken.add(port);
    return port;
  }
}
