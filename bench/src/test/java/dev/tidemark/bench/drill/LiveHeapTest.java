package dev.tidemark.bench.drill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class LiveHeapTest {
  @Test
  void gapsAreNotLive() {
    String histogram =
        """
         num     #instances         #bytes  class name (module)
        -------------------------------------------------------
           1:            85           7000  [B (java.base@25.0.3)
           2:             3            300  [Ljdk.internal.vm.FillerElement; (java.base@25.0.3)
           3:             5             40  jdk.internal.vm.FillerObject (java.base@25.0.3)
        Total            93           7340
        """;
    assertThat(LiveHeap.bytesIn(histogram)).isEqualTo(7000);
  }

  @Test
  void aProcessThatDoesNotAnswerIsNotTakenForEmpty() {
    assertThatThrownBy(() -> LiveHeap.bytesIn("java.io.IOException: No such process"))
        .hasMessageContaining("No such process");
  }
}
