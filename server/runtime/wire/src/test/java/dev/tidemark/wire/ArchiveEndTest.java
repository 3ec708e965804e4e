package dev.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArchiveEndTest {
  @Test
  void aLagOutlastsTheLeaderThatKnewItsBeginning() {
    ArchiveEnd.Heard heard =
        ArchiveEnd.Heard.NOTHING
            .then(new ArchiveEnd(1, "a", 30_000, 100_000))
            .then(new ArchiveEnd(1, null, 1_000, 105_000));
    assertThat(heard.ends()).containsExactly(new ArchiveEnd(1, "a", 35_000, 105_000));

    var caughtUp = new ArchiveEnd(1, "b", 0, 106_000);
    assertThat(heard.then(caughtUp).ends()).containsExactly(caughtUp);
    assertThat(heard.then(caughtUp).then(new ArchiveEnd(1, null, 1, 200_000)).ends())
        .containsExactly(new ArchiveEnd(1, "b", 1, 200_000));
  }

  @Test
  void aRestoredClusterHasOnlyItsOwnLag() {
    ArchiveEnd.Heard replaced = ArchiveEnd.Heard.NOTHING.then(new ArchiveEnd(1, "a", 300, 100_000));
    ArchiveEnd.Heard restored = replaced.then(new ArchiveEnd(2, null, 700, 160_000));
    assertThat(restored.ends()).containsExactly(new ArchiveEnd(2, "a", 700, 160_000));

    assertThat(restored.then(new ArchiveEnd(2, null, 1, 190_000)).ends())
        .containsExactly(new ArchiveEnd(2, "a", 30_700, 190_000));
    assertThat(restored.then(new ArchiveEnd(3, null, 1, 190_000)).ends())
        .containsExactly(new ArchiveEnd(3, "a", 1, 190_000));
  }
}
