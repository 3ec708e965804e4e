package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HelpTest {
  @Test
  void listsTheToolsForCheckingApart() {
    String[] parts = Cli.OFFLINE.run("--help").out().split("Tools for checking:", -1);

    assertThat(parts).hasSize(2);
    assertThat(parts[0]).contains("  up ", "  token ").doesNotContain("  bench ");
    assertThat(parts[1])
        .contains("  bench ", "  chaos ", "  simulate ", "  model ", "  engine-check ")
        .doesNotContain("  token ");
  }
}
