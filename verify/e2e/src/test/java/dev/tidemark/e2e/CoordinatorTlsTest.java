package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.CoordinatorConfig;
import dev.tidemark.coordinator.CoordinatorProcess;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.wire.WireOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorTlsTest {
  @TempDir Path dir;

  private Path certificateOf(String authority) {
    Cli.OFFLINE.ok("certs", dir.resolve(authority), "127.0.0.1");
    return dir.resolve(authority).resolve("127.0.0.1");
  }

  private CoordinatorProcess start(String id, List<Member> members, Path tls) throws IOException {
    var wire = new WireOptions(tls, false, null);
    return CoordinatorProcess.start(
        new CoordinatorConfig(
            id,
            members,
            dir.resolve(id),
            null,
            null,
            PlannerSettings.DEFAULTS,
            1_000,
            wire,
            null,
            Duration.ZERO));
  }

  @Test
  void theLogAndTheOperatorsCommandsRunOverMutualTls() throws IOException {
    Path tls = certificateOf("ours");
    var members = new ArrayList<Member>();
    for (String id : List.of("c1", "c2", "c3")) {
      members.add(new Member(id, CoordinatorGroupTest.freeAddress()));
    }
    var cli = new Cli(List.of("--coordinators=" + members.getFirst().address()));
    try (var c1 = start("c1", members, tls);
        var _ = start("c2", members, tls);
        var _ = start("c3", members, tls)) {
      Eventually.holds(() -> assertThat(c1.status().logEnd().index()).isPositive());
      Path store = Files.createDirectory(dir.resolve("store"));
      cli.ok("backup", dir.resolve("backup"), "--store", store, "--tls-dir", tls);

      Member c3 = members.getLast();
      assertThat(cli.fails("replace-member", c3)).contains("no coordinator answers", "--tls-dir");
      assertThat(cli.fails("replace-member", c3, "--tls-dir", certificateOf("theirs")))
          .contains("no coordinator answers");
    }
  }
}
