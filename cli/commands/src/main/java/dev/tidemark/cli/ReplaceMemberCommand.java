package dev.tidemark.cli;

import dev.tidemark.coordinator.cells.CellFlags;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.Network;
import dev.tidemark.coordinator.group.Replacement;
import dev.tidemark.wire.Wire;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "replace-member",
    description = "Give a dead coordinator's place to a new address or an empty disk.")
final class ReplaceMemberCommand implements Runnable {
  @Mixin GroupOptions group;
  @Mixin Output output;

  @Parameters(
      paramLabel = "ID=HOST:PORT",
      description = "The dead member's id, and its address from now on.")
  String member;

  @Option(
      names = "--force",
      description = "Go on although survivors have restarted. An old disk may then lose changes.")
  boolean force;

  @Override
  public void run() {
    Member wanted = Member.parse(member);
    try (Wire wire = group.connect()) {
      Replacement.Outcome outcome =
          Replacement.replace(Network.forCommand(wire), group.coordinators, wanted, force);
      String survivor =
          outcome.members().stream()
              .filter(each -> outcome.told().contains(each.id()))
              .findFirst()
              .orElseThrow()
              .address();
      CellFlags cell = CellFlags.of(wire, survivor);
      output.result(
          outcome,
          () ->
              """
              Told %s. If the new member is not running, start it on an empty directory, with:
                --id %s --members %s%s
              """
                  .formatted(
                      String.join(", ", outcome.told()),
                      wanted.id(),
                      outcome.members().stream()
                          .map(Member::toString)
                          .collect(Collectors.joining(",")),
                      cell.text()));
    }
  }
}
