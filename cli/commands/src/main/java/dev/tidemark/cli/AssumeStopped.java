package dev.tidemark.cli;

import picocli.CommandLine.Option;

/** The operator's word for what a command that replaces a cluster cannot find out. */
final class AssumeStopped {
  @Option(
      names = "--assume-stopped",
      description =
          "Go ahead though the old coordinators' machines do not answer. If they run, writes that they acknowledge are lost.")
  boolean given;
}
