package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class TokenFileTest {
  @TempDir Path dir;

  private static Grant admin(String name) {
    return new Grant(name, AccessLevel.ADMIN, List.of("*"), 0);
  }

  @Test
  void commandsThatOverlapAllTakeEffect() throws Exception {
    Path file = dir.resolve("tokens.json");
    Path link = Files.createSymbolicLink(dir.resolve("link.json"), file);
    var commands = new ArrayList<Callable<String>>();
    var wanted = new ArrayList<String>();
    for (int i = 0; i < 16; i++) {
      String old = "old" + i;
      String fresh = "new" + i;
      TokenFile.issue(file, admin(old));
      wanted.add(fresh);
      commands.add(() -> TokenFile.issue(link, admin(fresh)));
      commands.add(
          () -> {
            TokenFile.revoke(file, old);
            return old;
          });
    }
    try (var threads = Executors.newFixedThreadPool(8)) {
      assertThat(threads.invokeAll(commands))
          .extracting(Future::state)
          .containsOnly(Future.State.SUCCESS);
    }
    assertThat(TokenFile.read(file).tokens())
        .extracting(entry -> entry.grant().name())
        .containsExactlyInAnyOrderElementsOf(wanted);
  }

  /** A lock that root left would refuse the user to whom root then gives the file. */
  @Test
  void aCommandLeavesNothingBesideTheFile() throws Exception {
    Path file = dir.resolve("tokens.json");
    TokenFile.issue(file, admin("ann"));
    assertThat(dir.toFile().list()).containsExactly("tokens.json");

    Files.createFile(dir.resolve("tokens.json.lock")); // As a command that was killed leaves it.
    assertThatThrownBy(() -> TokenFile.revoke(file, "bob")).hasMessageContaining("no token");
    assertThat(dir.toFile().list()).containsExactly("tokens.json");
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"", "null", "{\"format\": 1}", "{\"format\": 1, \"tokens\": ["})
  void aFileThatIsMissingOrMalformedAdmitsNobodyUntilItIsMended(String content) throws Exception {
    Path file = dir.resolve("tokens.json");
    String header = "Bearer " + TokenFile.issue(file, admin("ann"));
    try (var tokens = new Tokens(file)) {
      Path aside = Files.move(file, dir.resolve("aside"));
      if (content != null) {
        Files.writeString(file, content);
      }
      TestServer.await(() -> tokens.whyLocked().isPresent());
      assertThatThrownBy(() -> tokens.admit(header)).hasMessageContaining("token file");

      Files.move(aside, file, StandardCopyOption.REPLACE_EXISTING);
      TestServer.await(() -> tokens.whyLocked().isEmpty());
      assertThat(tokens.admit(header)).isEqualTo(admin("ann"));
    }
  }
}
