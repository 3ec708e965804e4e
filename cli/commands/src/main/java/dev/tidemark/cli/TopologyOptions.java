package dev.tidemark.cli;

import dev.tidemark.local.MachineShare;
import dev.tidemark.local.Topology;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** Names one machine of a cluster that spans several. */
public final class TopologyOptions {
  @Option(
      names = "--topology",
      required = true,
      paramLabel = "FILE",
      description = "Describes a cluster on several machines. Give each of them this command.")
  Path file;

  @Option(
      names = "--machine",
      required = true,
      paramLabel = "NAME",
      description = "This machine's name in that file.")
  String machine;

  /** Reads the file. The command must have none of the options that it settles. */
  public MachineShare share(CommandSpec command, String... settled) {
    for (String option : List.of(settled)) {
      if (command.commandLine().getParseResult().hasMatchedOption(option)) {
        throw new ParameterException(
            command.commandLine(), option + " does not go with --topology");
      }
    }
    Topology topology = Topology.read(file);
    return new MachineShare(topology, topology.machine(machine));
  }
}
