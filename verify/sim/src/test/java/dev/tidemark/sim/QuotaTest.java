package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.status.Problem;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One collection's writes stop at its quota, and go on once there is room below it. */
class QuotaTest extends Script {

  private static final int BATCH = 100;
  private static final long ROW_BYTES = 4_000;
  private static final long QUOTA = 8 * MB;

  private int ids;

  @BeforeEach
  void start() {
    cluster(2, GB);
    collection("other", 4, 2, MB);
    collection(SHOP, 4, 2, 0);
    sim.call(new Call.SetQuota(SHOP, QUOTA));
  }

  private void fill() {
    Client.Write write;
    do {
      ids += BATCH;
      write = write(SHOP, IntStream.range(ids - BATCH, ids), ROW_BYTES);
      until(30 * SECOND, "the write to end", write::ended);
      run(SECOND);
      assertThat(status(SHOP).bytes()).isLessThanOrEqualTo(QUOTA);
    } while (write.refusal == null);
    assertThat(write.refusal.code()).isEqualTo(ErrorCode.OVER_QUOTA);
  }

  @Test
  void aRunawayFeedStopsAtItsQuotaAndStopsNobodyElse() {
    fill();
    assertThat(status(SHOP).bytes()).isGreaterThan(QUOTA * 3 / 4);
    served("other", seal("other"), SECOND);
    run(600 * SECOND);
    assertThat(status(SHOP).problems())
        .extracting(Problem::kind)
        .containsExactly(Problem.Kind.OVER_QUOTA);

    sim.call(new Call.SetQuota(SHOP, null));
    assertThat(status(SHOP).problems()).isEmpty();
    saved(write(SHOP, IntStream.range(ids, ids + 20 * BATCH), ROW_BYTES));
  }

  /** Far too few rows go for their segments to be worth rewriting on a node with room. */
  @Test
  void aFewDeletesMakeRoomEvenFromAboveTheQuota() {
    fill();
    run(10 * SECOND); // The refusal no longer hurries compactions.
    sim.call(new Call.CompactAll(SHOP));
    settle();
    sim.call(new Call.SetQuota(SHOP, status(SHOP).bytes() - 1));

    saved(sim.client.write(SHOP, sim.client.rows(IntStream.range(0, 60), Row.BYTES, true)));
    settle();
    assertThat(status(SHOP).bytes()).isGreaterThan(status(SHOP).quotaBytes());
    assertThat(new PatientWriter(sim).save(SHOP, () -> IntStream.range(0, 20), ROW_BYTES))
        .isLessThan(10 * SECOND);
    settle();
    assertThat(status(SHOP).problems()).isEmpty();
  }

  @Test
  void aQuotaOutlivesAFailoverARollbackAndABackup() {
    served(SHOP, seal(SHOP), SECOND);
    var steering = new Steering(sim);
    sim.call(steering.guarded(new Call.SetCheckpoint(SHOP, "good", true)));
    sim.call(new Call.SetQuota(SHOP, QUOTA - 1));
    failOver();
    sim.call(steering.guarded(new Call.Rollback(SHOP, "good")));
    settle();
    assertThat(status(SHOP).quotaBytes()).isEqualTo(QUOTA - 1);
    assertThat(Restore.essence(sim.state(SHOP)).spec().quotaBytes()).isEqualTo(QUOTA - 1);
    fill();
  }
}
