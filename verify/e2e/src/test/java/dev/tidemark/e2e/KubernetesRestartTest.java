package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pods are restarted only by evictions, which keep to the disruption budgets. */
class KubernetesRestartTest {
  private static final Path MANIFESTS = Path.of("../../deploy/kubernetes").toAbsolutePath();

  /** Three pods, of which the second is down. Each is refused once, and comes back in two looks. */
  private static final String KUBECTL =
      """
      #!/usr/bin/env bash
      seen() { [[ -e $1 ]] || ! touch "$1"; }
      case "$3 $4" in
        'get statefulset') echo 0 ;;
        'get pods') printf ':True c-0 old\\n:False c-1 old\\n:%s c-2 old\\n' "$LAST_READY" ;;
        'create --raw')
          pod=$(basename "${5%/eviction}")
          grep -q "$pod" && seen "refused-$pod" && echo "evicted $pod" >>events ;;
        'get pod')
          if seen "stopping-$5"; then echo "back $5" >>events; echo 'new True'; else echo 'old True'; fi ;;
        'exec -i')
          [[ "$7 $8 $9 ${10} $(cat)" == "tidemark drain $5 --check secret" && ! -e needed-$5 ]] &&
            echo "safe $5" >>events ;;
        *) echo "unexpected: $*" >>events ;;
      esac
      """;

  @TempDir Path dir;
  private String lastReady = "True";

  @ParameterizedTest
  @ValueSource(strings = {"coordinator", "node", "worker"})
  void noStatefulSetRollsByItself(String role) throws IOException {
    assertThat(MANIFESTS.resolve(role + ".yaml"))
        .content()
        .contains(
            "updateStrategy: {type: OnDelete}",
            "PodDisruptionBudget",
            "maxUnavailable: 1",
            "unhealthyPodEvictionPolicy: AlwaysAllow");
  }

  @Test
  void aNodeHasTheDiskThatTheManualAsksFor() throws IOException {
    assertThat(ofNode("storage: (\\d+)Gi"))
        .isGreaterThanOrEqualTo(2 * ofNode("--memory=(\\d+)g") + ofNode("--pin-disk=(\\d+)g"));
  }

  private static int ofNode(String number) throws IOException {
    Matcher found =
        Pattern.compile(number).matcher(Files.readString(MANIFESTS.resolve("node.yaml")));
    assertThat(found.find()).as(number).isTrue();
    return Integer.parseInt(found.group(1));
  }

  @Test
  void podsThatAreDownDoNotWaitForEachOther() throws Exception {
    lastReady = "False";

    assertThat(restart("coordinator")).isZero();
    assertThat(Files.readAllLines(dir.resolve("events")))
        .containsExactly(
            "evicted c-1", "evicted c-2", "back c-1", "back c-2", "evicted c-0", "back c-0");
  }

  @Test
  void aPodThatIsDownGoesFirstAndEachIsBackBeforeTheNext() throws Exception {
    assertThat(restart("coordinator")).isZero();
    assertThat(Files.readAllLines(dir.resolve("events")))
        .containsExactly(
            "evicted c-1", "back c-1", "evicted c-0", "back c-0", "evicted c-2", "back c-2");
  }

  @Test
  void aNodeThatIsReadyIsEvictedOnlyOnceItIsSafeToStop() throws Exception {
    Files.createFile(dir.resolve("needed-c-2"));

    assertThat(restart("node")).isNotZero();
    assertThat(Files.readAllLines(dir.resolve("events")))
        .containsExactly("evicted c-1", "back c-1", "safe c-0", "evicted c-0", "back c-0");
  }

  private int restart(String role) throws Exception {
    install("kubectl", KUBECTL);
    install("sleep", "#!/bin/sh\n");
    var restart =
        new ProcessBuilder(MANIFESTS.resolve("restart").toString(), role).directory(dir.toFile());
    restart.environment().put("PATH", dir + ":" + System.getenv("PATH"));
    restart.environment().put("TIDEMARK_TOKEN", "secret");
    restart.environment().put("LAST_READY", lastReady);
    return restart.start().waitFor();
  }

  private void install(String command, String script) throws IOException {
    Files.setPosixFilePermissions(
        Files.writeString(dir.resolve(command), script),
        PosixFilePermissions.fromString("rwx------"));
  }
}
