package dev.tidemark.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes each process's command line. They run this JVM's {@code java}. */
final class Commands {
  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();
  private static final String MAIN_CLASS = "dev.tidemark.cli.Main";

  /**
   * Where the launcher keeps the jars of the benchmarks and the simulator, which no server needs.
   */
  private static final String TOOLS_FOLDER = "verify";

  private static final long NODE_HEAP_ALLOWANCE = 232L << 20;

  private final ClusterOptions options;
  private final SavedMembers layout;
  private final Path classPathFile;

  Commands(ClusterOptions options, SavedMembers layout) throws IOException {
    this.options = options;
    this.layout = layout;
    this.classPathFile = options.dir.resolve("classpath.args");
    String classPath =
        (options.release == null ? ownClassPath() : options.release.jars())
            .stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
    Files.writeString(
        classPathFile, "-cp \"" + classPath.replace("\\", "\\\\").replace("\"", "\\\"") + "\"\n");
  }

  private static List<Path> ownClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath())
        .filter(entry -> !entry.resolve("..").normalize().endsWith(TOOLS_FOLDER))
        .toList();
  }

  /** The first JVM argument of the process that keeps its data in {@code dir}, and of no other. */
  private static String marker(Path dir) {
    return "-Dtidemark.process=" + dir;
  }

  static boolean runsIn(ProcessHandle process, Path dir) {
    return Os.firstArgument(process).filter(marker(dir)::equals).isPresent();
  }

  /** An operator's command. */
  List<String> tool(String... arguments) {
    var command = new ArrayList<>(List.of(JAVA, "@" + classPathFile, MAIN_CLASS));
    command.addAll(List.of(arguments));
    return command;
  }

  /** The stand-in for S3 is one of the tools. */
  List<String> standIn(MachineShare share) {
    var command = new ArrayList<>(List.of(JAVA));
    command.addAll(flagsIn("common"));
    command.addAll(flagsIn("stand-in"));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), MAIN_CLASS, "s3-stand-in"));
    command.addAll(
        share.topology().standInArguments(share.machine(), options.dir.resolve("store")));
    return command;
  }

  List<String> of(LocalMember member, long memoryBytes) {
    Role role = member.role();
    Path dir = options.dir.resolve(member.id());
    var command = new ArrayList<String>();
    // Without a limit, glibc keeps an arena, and its garbage, for each thread.
    command.addAll(List.of("/usr/bin/env", "MALLOC_ARENA_MAX=2"));
    if (options.share != null && options.share.topology().store() == null) {
      // The stand-in checks no signature, but the client wants something to sign with.
      command.addAll(List.of("AWS_ACCESS_KEY_ID=none", "AWS_SECRET_ACCESS_KEY=none"));
    }
    command.add(JAVA);
    command.add(marker(dir));
    command.addAll(flagsIn("common"));
    command.addAll(flagsIn(role.command()));
    if (role == Role.NODE && System.getProperty("os.name").equals("Linux")) {
      command.addAll(flagsIn("node-linux"));
    }
    command.addAll(shareOfMachine(role, memoryBytes));
    command.addAll(usersFlags());
    command.addAll(options.jvmFlagsOf(role));
    command.addAll(List.of("@" + classPathFile, MAIN_CLASS, role.command()));
    command.addAll(List.of("--id=" + member.id(), "--dir=" + dir));
    command.addAll(List.of("--port=" + member.port(), "--http-port=" + member.httpPort()));
    command.addAll(argumentsOf(member, memoryBytes));
    if (options.faultHooks) {
      command.add("--faults-file=" + options.faultsFile(member.id()));
    }
    if (options.eventLogs && role == Role.NODE) {
      command.add("--event-log=" + options.eventLog(member.id()));
    }
    if (options.zones > 0 && role == Role.NODE) {
      int number = Integer.parseInt(member.id().replaceAll(".*\\D", ""));
      command.add("--zone=z" + (1 + (number - 1) % options.zones));
    }
    command.addAll(options.argumentsOf(role));
    return List.copyOf(command);
  }

  private List<String> argumentsOf(LocalMember member, long memoryBytes) {
    if (options.share != null) {
      return options.share.topology().argumentsOf(options.share.machine(), member.role());
    }
    String group = "--coordinators=" + join(member.cell(), LocalMember::address);
    return switch (member.role()) {
      case COORDINATOR -> coordinatorOf(member.cell());
      case WORKER -> List.of(group, "--store=" + options.storeOf(member.cell()));
      case NODE ->
          List.of(
              group,
              "--store=" + options.storeOfNodesIn(member.cell()),
              "--memory=" + memoryBytes,
              "--machine=" + member.id());
    };
  }

  private List<String> coordinatorOf(String cell) {
    String members = "--members=" + join(cell, c -> c.id() + "=" + c.address());
    return cell.equals(LocalMember.FIRST_CELL)
        ? List.of(members)
        : List.of(
            members,
            "--cell=" + cell,
            "--join=" + join(LocalMember.FIRST_CELL, LocalMember::address));
  }

  private String join(String cell, Function<LocalMember, String> part) {
    return layout.coordinators(cell).stream().map(part).collect(Collectors.joining(","));
  }

  /** A JVM sizes its heap and thread pools for the whole machine, which here it shares. */
  private List<String> shareOfMachine(Role role, long memoryBytes) {
    int cores = Runtime.getRuntime().availableProcessors();
    MachineShare share = options.share;
    if (share != null && role != Role.NODE) {
      Topology.Machine machine = share.machine();
      int heaps = machine.processes() - machine.nodes() + Math.min(1, machine.nodes());
      return List.of("-XX:MaxRAMPercentage=" + 50.0 / heaps);
    }
    int nodes = share == null ? options.nodes * options.cells : share.machine().nodes();
    return switch (role) {
      case COORDINATOR -> limits(Math.min(cores, 4), coordinatorHeap());
      case WORKER -> limits(Math.min(cores, 8), 2L << 30);
      case NODE ->
          limits(
              Math.max(options.leastNodeCores, cores / nodes), NODE_HEAP_ALLOWANCE + memoryBytes);
    };
  }

  /** Tails get a share of it. With 1 GiB, those of many busy collections are flushed while tiny. */
  private static long coordinatorHeap() {
    long machine =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp(machine / 16, 1L << 30, 4L << 30);
  }

  /** They come after the defaults, so that they win. */
  private static List<String> usersFlags() {
    String flags = Objects.requireNonNullElse(System.getenv("TIDEMARK_JAVA_OPTS"), "");
    return Stream.of(flags.split("\\s+")).filter(flag -> !flag.isEmpty()).toList();
  }

  private static List<String> limits(int cores, long heapBytes) {
    return List.of("-XX:ActiveProcessorCount=" + cores, "-Xmx" + (heapBytes >> 20) + "m");
  }

  private List<String> flagsIn(String name) {
    try (InputStream file =
        options.release == null
            ? Commands.class.getResourceAsStream(name + ".options")
            : Files.newInputStream(options.release.jvmOptions().resolve(name + ".options"))) {
      String text = new String(Objects.requireNonNull(file, name).readAllBytes(), UTF_8);
      return text.lines().filter(line -> line.startsWith("-")).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
