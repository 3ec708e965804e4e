package dev.tidemark.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.wire.Connection;
import dev.tidemark.wire.Delivery;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Lines;
import dev.tidemark.wire.WorkerProtocol;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class SealTest extends WorkerFixture {

  @Test
  void aMiddlingBatchIsOneSegmentInOneFile() throws Exception {
    assertThat(seal("k", rows(0, 200))).isEqualTo(new Call.Saved(1, false));
    assertThat(coordinator.pieces())
        .singleElement()
        .satisfies(
            piece -> {
              assertThat(piece.content().rowCount()).isEqualTo(200);
              assertThat(piece.shards()).isEqualTo(ShardSet.all(4));
            });
    assertThat(coordinator.files()).hasSize(1);
    assertSavedObjectsAreReadable();
  }

  @Test
  void aLargeBatchIsSplitByShardIntoSeveralFiles() throws Exception {
    seal("a", rows(0, 30_000));
    assertThat(coordinator.pieces()).allMatch(piece -> piece.shards().size() == 1);
    assertThat(coordinator.pieces().stream().mapToInt(piece -> piece.content().rowCount()).sum())
        .isEqualTo(30_000);
    assertThat(coordinator.files()).hasSizeGreaterThan(1);
    assertSavedObjectsAreReadable();
  }

  @Test
  void aSealReachesItsNodesWhileItIsUploadedButIsNotSavedWithoutTheStore() throws Exception {
    restart("error=1");
    assertRefused(() -> seal("a", rows(0, 3)), ErrorCode.UNAVAILABLE, "store is failing");
    assertThat(next(coordinator.deliveries).parcels()).isNotEmpty();
    assertThat(coordinator.saved).isEmpty();

    restart("");
    seal("b", rows(0, 30_000));
    var arrived = new HashMap<StoredObject, ByteBuffer>();
    List<StoredObject> objects = coordinator.saved.getLast().change().objects();
    for (long left = objects.stream().mapToLong(StoredObject::length).sum(); left > 0; ) {
      for (Delivery.Parcel parcel : next(coordinator.deliveries).parcels()) {
        arrived
            .computeIfAbsent(parcel.object(), it -> ByteBuffer.allocate((int) it.length()))
            .put((int) parcel.offset(), parcel.bytes());
        left -= parcel.bytes().length;
      }
    }
    assertThat(objects).allMatch(object -> object.matches(arrived.get(object)));
  }

  @Test
  void badInputSavesNothing() throws Exception {
    assertRefused(() -> seal("k", new byte[0]), ErrorCode.BAD_REQUEST, "no rows");
    assertRefused(
        () -> seal("k", "{\"id\": \"a\"}\n{\"id\": \"b\", \"price\": \"x\"}".getBytes(UTF_8)),
        ErrorCode.BAD_REQUEST,
        "line 2");
    assertThat(storedFiles()).isEmpty();
  }

  @Test
  void aRepeatIsTheSameChangeAndItsOwnUploadIsDeleted() throws Exception {
    seal("k", rows(0, 3));
    assertThat(seal("k", rows(0, 3))).isEqualTo(new Call.Saved(1, true));
    assertRefused(() -> seal("k", rows(0, 4)), ErrorCode.CONFLICT, "another body");
    assertStoreHoldsWhatIsSaved();
  }

  @Test
  void anUploadWhoseAcknowledgementWasLostIsKept() throws Exception {
    coordinator.overrides.add(
        submit -> {
          coordinator.save(submit);
          throw new TidemarkException(ErrorCode.NOT_LEADER, "deposed");
        });
    assertThat(seal("k", rows(0, 3))).isEqualTo(new Call.Saved(1, true));
    seal("k", rows(0, 3)); // Its upload goes after any that the first might wrongly delete.
    assertStoreHoldsWhatIsSaved();
  }

  @Test
  void aRefusalAfterAnAttemptInDoubtDeletesNothing() throws Exception {
    var delayed = new AtomicReference<Call.Submit>();
    coordinator.overrides.add(
        submit -> {
          delayed.set(submit);
          throw new TidemarkException(ErrorCode.NOT_LEADER, "deposed");
        });
    coordinator.overrides.add(
        _ -> CompletableFuture.failedFuture(new TidemarkException(ErrorCode.BACKLOG, "full")));
    assertRefused(() -> seal("k", rows(0, 3)), ErrorCode.BACKLOG, "full");
    coordinator.save(delayed.get());
    seal("k", rows(0, 3));
    assertStoreHoldsWhatIsSaved();
  }

  @Test
  void aRecreatedCollectionIsWrittenUnderItsNewId() throws Exception {
    seal("a", rows(0, 3));
    coordinator.rules = FakeCoordinator.rules(2, 5);
    seal("b", rows(0, 3));
    assertThat(coordinator.saved.getLast().change().objects())
        .allMatch(object -> object.file().startsWith("2/5-"));
    assertStoreHoldsWhatIsSaved();
  }

  @Test
  void aSealIsBuiltAgainForNewIndexSettings() {
    coordinator.overrides.add(
        _ -> {
          BuildRules later = FakeCoordinator.rules(1, 5);
          coordinator.rules =
              new BuildRules(
                  later.spec().withIndex("title", new IndexSettings.Text("english")),
                  later.uploadEpoch(),
                  later.maxSegmentBytes(),
                  later.maxSpanningBytes());
          throw new TidemarkException(ErrorCode.CONFLICT, "the index settings have changed");
        });
    seal("k", rows(0, 3));

    assertThat(coordinator.pieces().getFirst().content().indexes())
        .allMatch(coordinator.rules.spec()::wants);
  }

  @Test
  void aSealWhoseCallerHasHungUpIsNotSaved() throws Exception {
    var submitted = new CompletableFuture<Void>();
    var answer = new CompletableFuture<Object>();
    coordinator.overrides.add(
        _ -> {
          submitted.complete(null);
          return answer;
        });
    Connection caller = dialWorker();
    var request =
        new WorkerProtocol.Seal(FakeCoordinator.NAME, "k", WriteToken.FIRST, Lines.of(rows(0, 3)));
    var reply = caller.call(WorkerProtocol.SEAL, request, PATIENCE_MS);
    submitted.join();
    caller.close();
    assertRefused(() -> Failures.await(reply), ErrorCode.UNAVAILABLE, "closed");
    // The worker has one event loop, so it has seen the close by the time it answers this.
    assertRefused(() -> seal("other", new byte[0]), ErrorCode.BAD_REQUEST, "no rows");

    // Told that the collection is a new one, it builds again and comes to submit once more.
    coordinator.rules = FakeCoordinator.rules(2, 1);
    answer.completeExceptionally(new TidemarkException(ErrorCode.CONFLICT, "created again"));
    restart(""); // Stopping lets the writes in hand finish.
    assertThat(coordinator.saved).isEmpty();
  }

  @Test
  void aBrokenStoreGivesARetryableRefusal() throws Exception {
    restart("error=1");
    assertRefused(() -> seal("k", rows(0, 3)), ErrorCode.UNAVAILABLE, "object store");
    assertThat(coordinator.saved).isEmpty();
  }
}
