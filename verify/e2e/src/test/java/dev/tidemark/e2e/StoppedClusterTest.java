package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import org.junit.jupiter.api.Test;

class StoppedClusterTest {
  @Test
  void noneOfItsProcessesCanBeStartedAgain() {
    LocalProcess node;
    try (LocalCluster cluster = Clusters.named("stopped-cluster").nodes(1).start()) {
      node = cluster.process("n1");
    }
    try {
      assertThatThrownBy(node::start).hasMessage("the cluster has been stopped");
      assertThat(node.isAlive()).isFalse();
    } finally {
      node.kill();
    }
  }
}
