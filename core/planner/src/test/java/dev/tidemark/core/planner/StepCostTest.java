package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Change;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Counts the calls that the promoting thread and the log make for a seal, from its saving until the
 * version before it is retired. The flight recorder counts them exactly.
 */
class StepCostTest {
  private static final int SEALS = 10;

  @TempDir Path dir;

  private long callsOf(Class<?> type, int segments, int copies) throws IOException {
    var rig = new Rig();
    rig.addNodes(copies, 100_000 * MB);
    rig.create("shop", 4, copies);
    rig.call(
        rig.submit(
            "shop",
            new Change.Seal(
                IntStream.range(0, segments)
                    .mapToObj(n -> rig.content("shop", ShardSet.of(n % 4), 1_000, MB))
                    .toList())));
    rig.pass(5_000);
    assertThat(rig.state("shop").placement().serving()).hasSize(copies);
    rig.checks = false;
    rig.advisersStall = true;
    rig.reportsPerTurn = 1;

    Path file = dir.resolve("calls.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.MethodTiming").with("filter", type.getName());
      recording.start();
      for (int seal = 0; seal < SEALS; seal++) {
        rig.call(rig.submit("shop", rig.loggedSeal("shop", seal % 4, 1_000)));
        rig.pass(Timing.TICK_MS);
      }
      rig.pass(Timing.TICK_MS);
      recording.stop();
      recording.dump(file);
    }
    assertThat(rig.state("shop").current().pieces()).hasSize(segments + SEALS);
    assertThat(rig.state("shop").superseded()).isEmpty();
    return RecordingFile.readAllEvents(file).stream()
        .filter(event -> event.getEventType().getName().equals("jdk.MethodTiming"))
        .mapToLong(event -> event.getLong("invocations"))
        .sum();
  }

  @Test
  void aSealReadsAsManyPiecesAmongTwoThousandAsAmongTwenty() throws IOException {
    long amongFew = callsOf(Piece.class, 20, 2);
    assertThat(amongFew).isPositive();
    assertThat(callsOf(Piece.class, 2_000, 2)).isEqualTo(amongFew);
  }

  @Test
  void aSealCostsInProportionToItsReplicasThoughTheyReportOneAtATime() throws IOException {
    long ofFew = callsOf(ReplicaState.class, 20, 5);
    assertThat(ofFew).isPositive();
    assertThat(callsOf(ReplicaState.class, 20, 50)).isLessThan(11 * ofFew);
  }
}
