package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.Registration;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.output.OutputBuffer;
import dev.tidemark.core.planner.draft.CarryOver;
import dev.tidemark.core.planner.jobs.Workers;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FileName;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SharedSealTest implements OutputBuffer.Io {
  private static final Call.Write A = new Call.Write("a", 11, null);
  private static final Call.Write B = new Call.Write("b", 12, null);

  private Submissions submissions;
  private CollectionRuntime shop;
  private Catalog catalog = new Catalog();
  private int files;

  SharedSealTest() {
    catalog.replay(
        new CatalogRecord.Created(new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of())));
    catalog.replay(
        new CatalogRecord.NodeSet(
            new Registration(new NodeInfo("n1", "", "", "", "", 1 << 20, 1), false, 0)));
    catalog.replay(new CatalogRecord.Placed("shop", Placement.NONE.assign("n1", ShardSet.of(0))));
    submissions = failOver();
  }

  @Test
  void aRetryOfASharerIsTheSameChangeAndAnotherBodyIsAConflict() {
    assertThat(submit(seal(A, B))).isEqualTo(new Call.Saved(1, false));
    submissions = failOver();
    assertThat(alone(A)).isEqualTo(new Call.Saved(1, true));
    assertThat(alone(B)).isEqualTo(new Call.Saved(1, true));
    assertConflict(() -> alone(new Call.Write(A.key(), B.digest(), null)));
  }

  @Test
  void aSharedSealWhoseReplyWasLostIsSavedOnce() {
    Call.Submit seal = seal(A, B);
    submit(seal);
    assertThat(submit(seal)).isEqualTo(new Call.Saved(1, true));
  }

  @Test
  void aSharerThatIsSavedAlreadyLeavesTheOthersUnsaved() {
    alone(B);
    assertConflict(() -> submit(seal(A, B)));
    assertThat(alone(A)).isEqualTo(new Call.Saved(2, false));
    assertThat(alone(B)).isEqualTo(new Call.Saved(1, true));
  }

  @Test
  void aWriteIsInOnlyOneSharedSeal() {
    submit(seal(A, B));
    assertConflict(() -> submit(seal(new Call.Write("c", 13, null), B)));
  }

  private Submissions failOver() {
    var planner =
        new PlannerState(
            new Catalog(catalog.image()),
            PlannerSettings.DEFAULTS,
            new OutputBuffer(this, catalog),
            _ -> {});
    catalog = planner.catalog();
    var runtimes = new Runtimes(planner, new Ledgers(planner), new Workers(planner));
    shop = runtimes.get("shop");
    return new Submissions(planner, new CarryOver(planner, runtimes), new WriteUploads());
  }

  private Call.Saved submit(Call.Submit call) {
    return submissions.submit(shop, call);
  }

  private Call.Saved alone(Call.Write write) {
    return submit(seal(write));
  }

  private Call.Submit seal(Call.Write... writes) {
    var object = new StoredObject(new FileName(1, 0, "f" + ++files).toString(), 0, 100, 0);
    var content = new Content(ShardSet.of(0), 10, 0, object, List.of());
    return new Call.Submit("shop", 1, List.of(writes), new Change.Seal(List.of(content)), false);
  }

  private static void assertConflict(Runnable call) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT));
  }

  @Override
  public void append(RecordBatch batch) {}

  @Override
  public void confirm() {}

  @Override
  public void send(String peer, ToPeer message) {}
}
