package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of five of the manual's tasks in a shell, and looks for the output shown. */
class ManualTest {
  private static final Pattern COMMAND = Pattern.compile("(?m)^\\$ (.*)\n((?:[^$`].*\n)*)");

  @TempDir Path dir;

  @Test
  void everyCommandDoesAsThePageSays() throws Exception {
    var pages = new StringBuilder();
    for (String page : List.of("run.md", "import.md", "feed.md", "drafts.md", "shop-page.md")) {
      pages.append(Files.readString(Path.of("../../docs", page)));
    }
    List<MatchResult> commands = COMMAND.matcher(pages).results().toList();
    assertThat(commands).hasSizeGreaterThan(25);
    Files.createSymbolicLink(dir.resolve("docs"), Path.of("../../docs").toRealPath());
    try (LocalCluster cluster = Clusters.named("manual").nodes(2).start()) {
      for (MatchResult command : commands) {
        String printed = run(command.group(1), cluster);
        command
            .group(2)
            .lines()
            .forEach(
                line ->
                    assertThat(printed.lines())
                        .as(command.group(1))
                        .anyMatch(each -> each.startsWith(line.replace("…", ""))));
      }
    }
  }

  private String run(String line, LocalCluster cluster) throws Exception {
    Path log = dir.resolve("printed");
    ProcessBuilder shell = Cli.process(log).directory(dir.toFile());
    String tidemark =
        shell.command().stream().map(word -> "'" + word + "'").collect(Collectors.joining(" "));
    shell.command("bash", "-c", "tidemark() { " + tidemark + " \"$@\"; }; " + line);
    shell.environment().put("TIDEMARK_URL", cluster.url().toString());
    int exitCode = shell.start().waitFor();
    assertThat(exitCode).as("%s: %s", line, Files.readString(log)).isZero();
    return Files.readString(log);
  }
}
