package dev.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_COMMAND_LIST;

import dev.tidemark.cli.imports.ImportException;
import dev.tidemark.local.LocalClusterException;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Health;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of every Tidemark process. */
@Command(
    name = "tidemark",
    description = "Serves every search from one whole version of the data.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Main.Release.class,
    sortOptions = false,
    usageHelpAutoWidth = true,
    abbreviateSynopsis = true)
public final class Main {
  /** In the order that help lists them. */
  private static final List<Class<?>> COMMANDS =
      List.of(
          UpCommand.class,
          CreateCommand.class,
          ImportCommand.class,
          SearchCommand.class,
          DeleteCommand.class,
          StatusCommand.class,
          UsageCommand.class,
          ExplainCommand.class,
          CompactCommand.class,
          FieldCommand.class,
          IndexCommand.class,
          CopiesCommand.class,
          QuotaCommand.class,
          ResidencyCommand.class,
          SynonymsCommand.class,
          DraftCommands.Make.class,
          DraftCommands.Publish.class,
          DraftCommands.Checkpoint.class,
          DraftCommands.Rollback.class,
          DropCommand.class,
          DrainCommand.class,
          ForgetCellCommand.class,
          RestartCommand.class,
          UpgradeCommand.class,
          BackupCommands.Take.class,
          BackupCommands.Restore.class,
          DroppedCommand.class,
          ReplaceMemberCommand.class,
          CoordinatorCommand.class,
          WorkerCommand.class,
          NodeCommand.class,
          SegmentCommand.class,
          CertsCommand.class,
          TokenCommand.class);

  /** What Java puts for an argument's bytes that it cannot decode. */
  private static final String UNDECODED = "\uFFFD";

  private static final Logger LOG = LoggerFactory.getLogger(Main.class);

  private Main() {}

  public static void main(String[] args) {
    System.exit(
        run(
            // Not System.out, which keeps a failed write to itself.
            new PrintWriter(new FileOutputStream(FileDescriptor.out), true, UTF_8),
            new PrintWriter(System.err, true, UTF_8),
            args));
  }

  /** Runs one command, and returns its exit code: 0 if done, 1 if it failed, 2 for bad usage. */
  public static int run(PrintWriter out, PrintWriter err, String... args) {
    if (Stream.of(args).anyMatch(arg -> arg.contains(UNDECODED))) {
      err.println(
          "tidemark: an argument is not text in this locale's encoding. Set LC_ALL to the terminal's, such as C.UTF-8");
      return CommandLine.ExitCode.USAGE;
    }
    var root = new CommandLine(new Main());
    var tools = new ArrayList<Class<?>>();
    ServiceLoader.load(MoreCommands.class).forEach(more -> tools.addAll(more.commands()));
    commandsFor(args, tools).forEach(root::addSubcommand);
    root.getHelpSectionMap().put(SECTION_KEY_COMMAND_LIST, help -> commandList(help, tools));
    int exitCode =
        root.setOut(out)
            .setErr(err)
            .setExpandAtFiles(false)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setParameterExceptionHandler((e, _) -> explainUsage(e))
            .setExecutionExceptionHandler((e, command, _) -> explainFailure(e, command.getErr()))
            .execute(args);
    return exitCode == CommandLine.ExitCode.OK && out.checkError()
        ? explainFailure(Output.cutOff(), err)
        : exitCode;
  }

  /** Modelling a command takes milliseconds, so only the one that is asked for is, if any. */
  private static List<Class<?>> commandsFor(String[] args, List<Class<?>> tools) {
    var all = new ArrayList<>(COMMANDS);
    all.addAll(tools);
    List<Class<?>> named =
        all.stream()
            .filter(c -> args.length > 0 && c.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    return named.isEmpty() ? all : named;
  }

  /** Lists the tools apart, since nobody needs them to run a cluster. */
  private static String commandList(Help help, List<Class<?>> tools) {
    var commands = new LinkedHashMap<String, Help>();
    var checks = new LinkedHashMap<String, Help>();
    help.subcommands()
        .forEach(
            (name, its) ->
                (tools.contains(its.commandSpec().userObject().getClass()) ? checks : commands)
                    .put(name, its));
    return help.commandList(commands)
        + (checks.isEmpty()
            ? ""
            : help.createHeading("%nTools for checking:%n") + help.commandList(checks));
  }

  private static int explainUsage(ParameterException e) {
    CommandLine command = e.getCommandLine();
    PrintWriter err = command.getErr();
    if (command.getParent() == null && !(e instanceof UnmatchedArgumentException)) {
      command.usage(err);
    } else {
      err.println("tidemark: " + e.getMessage());
      UnmatchedArgumentException.printSuggestions(e, err);
      err.println("Try '" + command.getCommandSpec().qualifiedName() + " --help'.");
    }
    return CommandLine.ExitCode.USAGE;
  }

  static int explainFailure(Exception e, PrintWriter err) {
    err.println("tidemark: " + Output.masked(describe(e)));
    if (isBug(e)) {
      e.printStackTrace(err);
    } else {
      LOG.debug("the command failed", e);
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  private static String describe(Throwable e) {
    Throwable cause = e.getCause();
    if (cause != null && cause.toString().equals(e.getMessage())) {
      return describe(cause);
    }
    return switch (e) {
      case NoSuchFileException missing -> missing.getFile() + " does not exist";
      case AccessDeniedException denied -> "permission denied: " + denied.getFile();
      default -> Objects.requireNonNullElse(e.getMessage(), e.toString());
    };
  }

  private static boolean isBug(Exception e) {
    return !(e instanceof TidemarkException
        || e instanceof ImportException
        || e instanceof LocalClusterException
        || e instanceof IllegalArgumentException
        || e instanceof CompletionException
        || e instanceof IOException
        || e instanceof UncheckedIOException);
  }

  static final class Release implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Tidemark " + Health.RELEASE};
    }
  }
}
