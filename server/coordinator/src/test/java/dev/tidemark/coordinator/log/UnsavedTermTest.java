package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsavedTermTest {
  @TempDir Path dir;

  @Test
  void aCandidateThatCannotSaveItsTermStopsAndTheGroupRecovers() throws IOException {
    try (var group = new TestGroup(dir, 3, 5).startAll()) {
      group.write(3);
      String leader = group.leader();
      var obstacles = new ArrayList<Path>();
      for (String id : group.others(leader)) {
        Path current = group.files(id, "current").getFirst();
        obstacles.add(Files.createDirectory(current.resolve("raft-meta.tmp")));
      }
      group.faults(leader, Set.of("*"), Set.of("*"));

      List<CompletableFuture<IOException>> failures =
          group.others(leader).stream().map(id -> group.get(id).failure).toList();
      var first = failures.getFirst().applyToEither(failures.getLast(), IOException::getMessage);
      TestGroup.until("a candidate stops", first::isDone);
      assertThat(first.join()).contains("could not save term");

      group.stopAll();
      for (Path obstacle : obstacles) {
        Files.delete(obstacle);
      }
      group.startAll().write(1);
      group.assertNothingLost();
    }
  }
}
