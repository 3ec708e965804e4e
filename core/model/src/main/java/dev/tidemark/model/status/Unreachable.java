package dev.tidemark.model.status;

import java.util.List;
import java.util.stream.Collectors;

/** A cell that a partial answer lacks, and why. */
public record Unreachable(String cell, String message) {
  Problem problem() {
    return new Problem(
        Problem.Kind.CELL_DOWN,
        cell,
        describe(List.of(this)),
        "start a majority of its coordinators, or mend the network to it");
  }

  public static String describe(List<Unreachable> cells) {
    return cells.stream()
        .map(each -> "cell " + each.cell + " did not answer (" + each.message + ")")
        .collect(Collectors.joining("; "));
  }
}
