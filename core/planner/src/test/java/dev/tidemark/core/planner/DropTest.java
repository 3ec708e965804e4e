package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.status.CollectionStatus;
import org.junit.jupiter.api.Test;

class DropTest {
  private final Rig rig = new Rig();

  @Test
  void aRepeatSucceedsAndLeavesALaterCollectionOfThatName() {
    rig.addNodes(1, 100 * MB);
    rig.create("shop", 4, 1);
    var drop = new Call.Guarded<>(new Call.Drop("shop"), "key", rig.log.token());
    assertThat(rig.call(drop).shards()).isEqualTo(4);
    assertThat(rig.call(drop)).isEqualTo(CollectionStatus.dropped("shop"));

    rig.create("shop", 2, 1);
    assertThat(rig.call(drop)).isEqualTo(CollectionStatus.dropped("shop"));
    assertThat(rig.status("shop").shards()).isEqualTo(2);
  }
}
