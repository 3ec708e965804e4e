package dev.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NameCacheTest {
  private static final String HOSTS = "jdk.net.hosts.file";

  /** The setting is read once, so it takes a JVM of its own, whose names come from a file. */
  @Test
  void aNameThatWasUnknownIsSoonLookedUpAgain(@TempDir Path dir) throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-D" + HOSTS + "=" + Files.createFile(dir.resolve("hosts")),
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(child.inputReader().readAllAsString()).contains("member/127.0.0.9");
  }

  static final class Child {
    private Child() {}

    public static void main(String[] args) throws Exception {
      NameCache.shorten();
      try {
        System.out.println(
            "known too soon: " + InetAddress.getAllByName("member")[0].getHostName());
      } catch (UnknownHostException _) {
        Files.writeString(Path.of(System.getProperty(HOSTS)), "127.0.0.9 member\n");
        Thread.sleep(1_100);
        System.out.println(InetAddress.getAllByName("member")[0]);
      }
    }
  }
}
