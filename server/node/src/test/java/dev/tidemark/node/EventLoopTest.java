package dev.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class EventLoopTest {
  private static final List<Copy> WHOLE = List.of(new Copy("n1", ShardSet.all(2)));

  @Test
  void manyPatchesOfOneRowAreCarriedOutOnAThreadOfTheirOwn(@TempDir Path dir) throws Exception {
    try (var rig = new Rig(dir)) {
      rig.start("n1");
      rig.sealLarge(0, 1);
      rig.serve(WHOLE);
      rig.seal("{\"id\":\"r000\",\"_patch\":true,\"price\":1}\n".repeat(100_000));

      var seenAtWork = new HashSet<String>();
      var served = CompletableFuture.runAsync(() -> rig.serve(WHOLE));
      while (!served.isDone()) {
        Thread.getAllStackTraces()
            .forEach(
                (thread, stack) -> {
                  if (Arrays.stream(stack).anyMatch(at -> at.getClassName().endsWith("LiveRows"))) {
                    seenAtWork.add(thread.getName());
                  }
                });
        Thread.sleep(1);
      }
      served.join();
      assertThat(seenAtWork).allMatch(name -> name.startsWith("open-"));
    }
  }
}
