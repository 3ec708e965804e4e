package dev.tidemark.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class HeapsTest {
  @Test
  void everyGenerationCounts() {
    String serial =
        """
        DefNew     total 29504K, used 525K [0x00, 0x01, 0x02)
         eden space 26240K,   2% used [0x00, 0x01, 0x02)
        Tenured    total 32768K, used 14000K [0x02, 0x03, 0x04)
        """;
    String g1 = "garbage-first heap   total reserved 1048576K, committed 65536K, used 20000K";
    assertThat(Heaps.bytesIn(serial)).isEqualTo(14_525 << 10);
    assertThat(Heaps.bytesIn(g1)).isEqualTo(20_000 << 10);
    assertThat(Heaps.bytesIn("ZHeap            used 26M, capacity 64M, max capacity 1024M"))
        .isEqualTo(26 << 20);
  }

  @Test
  void aProcessThatDoesNotAnswerIsNotTakenForEmpty() {
    assertThatThrownBy(() -> Heaps.bytesIn("java.io.IOException: No such process"))
        .hasMessageContaining("No such process");
  }
}
