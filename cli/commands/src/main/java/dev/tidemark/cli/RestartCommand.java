package dev.tidemark.cli;

import dev.tidemark.client.RollingRestart;
import dev.tidemark.client.RollingRestart.Role;
import dev.tidemark.client.RollingRestart.Server;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "restart",
    description = "Restart or upgrade every process in turn, as fast as the load allows.")
final class RestartCommand extends ClientCommand {
  @ArgGroup(multiplicity = "1")
  Means means = new Means();

  static final class Means {
    @Option(
        names = "--exec",
        paramLabel = "COMMAND",
        description =
            "A shell command that restarts one process. It gets TIDEMARK_ID, TIDEMARK_ROLE, TIDEMARK_HOST, TIDEMARK_ZONE and TIDEMARK_CELL.")
    String command = "";

    @Option(
        names = "--dir",
        description = "The directory of a running 'tidemark up', which then does it.")
    @Nullable Path dir;
  }

  @Option(
      names = "--role",
      split = ",",
      paramLabel = "ROLE",
      description = "Only each coordinator, worker or node. Default: all three.")
  @Nullable Set<Role> roles;

  @Option(
      names = "--release",
      description = "Leave alone what runs this release, and require it of the rest.")
  @Nullable String release;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for each step. Default: 1800.")
  int waitSeconds = 1_800;

  private final Set<Process> shells = ConcurrentHashMap.newKeySet();

  @Override
  void run(TidemarkClient client) throws IOException, InterruptedException {
    Path dir = means.dir;
    RollingRestart.Restarter restarter = dir == null ? this::execute : server -> askUp(dir, server);
    List<Server> done;
    try {
      done =
          new RollingRestart(
                  client.admin(), restarter, Duration.ofSeconds(waitSeconds), output::note)
              .run(roles == null ? EnumSet.allOf(Role.class) : roles, release);
    } finally {
      shells.forEach(RestartCommand::end);
    }
    output.result(
        Map.of("restarted", done.stream().map(Server::name).toList()),
        () -> "Processes restarted: " + done.size() + ".");
  }

  private void execute(Server server) throws IOException, InterruptedException {
    var builder = new ProcessBuilder("sh", "-c", means.command).redirectErrorStream(true);
    builder
        .environment()
        .putAll(
            Map.of(
                "TIDEMARK_ID", server.id(),
                "TIDEMARK_ROLE", server.role().name().toLowerCase(Locale.ROOT),
                "TIDEMARK_HOST", server.host(),
                "TIDEMARK_ZONE", server.zone(),
                "TIDEMARK_CELL", server.cell()));
    Process shell = builder.start();
    shells.add(shell);
    var _ = shell.onExit().thenAccept(shells::remove);
    shell.getOutputStream().close();
    try (var said = shell.inputReader()) {
      said.lines().forEach(line -> output.note(server.name() + ": " + line));
    }
    if (shell.waitFor() != 0) {
      throw new IOException(
          "the command for %s exited with %d, so no more are restarted"
              .formatted(server.name(), shell.exitValue()));
    }
  }

  /** A command that was given up must not stop its process later, beside another restart. */
  private static void end(Process shell) {
    List<ProcessHandle> children = shell.descendants().toList();
    shell.toHandle().destroy();
    children.forEach(ProcessHandle::destroy);
  }

  private static void askUp(Path dir, Server server) throws IOException {
    if (!Files.exists(dir.resolve(ClusterFile.NAME))
        || ClusterFile.read(dir).processes().stream()
            .noneMatch(each -> each.id().equals(server.id()))) {
      throw new IOException("no 'tidemark up' runs %s in %s".formatted(server.name(), dir));
    }
    Files.write(UpCommand.restartRequest(dir, server.id()), new byte[0]);
  }
}
