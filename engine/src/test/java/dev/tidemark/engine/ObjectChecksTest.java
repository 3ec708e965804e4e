package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.Version;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects that would give wrong answers and no error are refused, by a node or by a worker. */
class ObjectChecksTest extends ShelfTest {
  private Content oak;
  private Content elm;

  @BeforeEach
  void buildTwoSegmentsOfOneSize() {
    oak = shelf.seal(rows("{'id':'a','title':'oak','look':[1,0,0,0]}")).getFirst().content();
    elm = shelf.seal(rows("{'id':'b','title':'elm','look':[0,1,0,0]}")).getFirst().content();
  }

  @Test
  void aSliceNeedsEachIndexOfItsOwnRows() {
    Index title = oak.index("title").orElseThrow();
    assertRefused(
        new Content(oak.shards(), 1, 0, oak.rows(), List.of(title)), "has no index of notes");
    assertRefused(oak.with(elm.index("title").orElseThrow()), "other rows or settings");
    assertRefused(
        oak.with(new Index("notes", title.settings(), title.object())), "other rows or settings");
    assertRefused(
        oak.with(new Index("title", new IndexSettings.Text("english"), title.object())),
        "other rows or settings");
    assertRefused(new Content(ShardSet.all(4), 1, 0, oak.rows(), oak.indexes()), "says");
    assertRefused(new Content(oak.shards(), 2, 0, oak.rows(), oak.indexes()), "says");
    shelf.rules = Samples.rules(5);
    assertRefused(oak, "another number of shards");
  }

  @Test
  void openingFindsAFlippedByte() throws IOException {
    for (StoredObject object : oak.objects()) {
      byte[] bytes = shelf.bytes(object);
      bytes[bytes.length / 2] ^= 1;
      assertThatThrownBy(() -> shelf.engine.open(ByteBuffer.wrap(bytes), object))
          .hasMessageContaining("checksum");
    }
  }

  @Test
  void aLaterFormatIsNamed() {
    byte[] bytes = shelf.bytes(oak.rows());
    bytes[4] = 9;
    assertThatThrownBy(() -> shelf.engine.readRows(shelf.spec(), ByteBuffer.wrap(bytes)))
        .hasMessageContaining("format 9");
  }

  @Test
  void aCompactionFromBeforeTheFirstEditIsToBeBuiltAgain() throws IOException {
    shelf.seal(rows("{'id':'twice','rev':1}"));
    shelf.seal(rows("{'id':'twice','rev':2}"));
    Change built =
        compaction(shelf.upload(shelf.builder().compact(shelf.pieces, null, shelf::read)));
    shelf.seal(rows("{'id':'twice','_patch':true,'_revision':1,'rev':3}"));

    assertThatThrownBy(() -> verify(built)).hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
  }

  @Test
  void aWrongCompactionIsBlamedOnTheRowThatItLoses() throws IOException {
    shelf.seal(rows("{'id':'a','rev':1}"));
    shelf.seal(rows("{'id':'a','rev':2}"));
    List<Content> outputs = shelf.upload(shelf.builder().compact(shelf.pieces, null, shelf::read));
    for (String lost : List.of("lost1", "lost2", "lost3", "lost4")) {
      List<Segment> added = shelf.seal(rows("{'id':'%s'}".formatted(lost)));
      assertThatThrownBy(() -> verify(compaction(outputs))).hasMessageContaining(lost);
      shelf.pieces.removeIf(piece -> added.contains(piece.segment()));
    }
  }

  @Test
  void soundChangesPass() throws IOException {
    verify(new Change.Seal(shelf.upload(shelf.builder().seal(samples(300)))));
    verify(compaction(shelf.upload(shelf.builder().compact(shelf.pieces, null, shelf::read))));
    shelf.want("look", new IndexSettings.Vector(4, 20));
    verify(
        new Change.Swap(
            shelf.pieces.getFirst().id(),
            shelf.upload(shelf.builder().rebuild(oak, "look", shelf::read))));
  }

  @Test
  void unsoundChangesDoNot() throws IOException {
    assertThatThrownBy(() -> verify(new Change.Seal(List.of(oak, oak))))
        .hasMessageContaining("twice");
    List<Content> half =
        shelf.upload(shelf.builder().compact(shelf.pieces.subList(0, 1), null, shelf::read));
    assertThatThrownBy(() -> verify(compaction(half)))
        .hasMessageContaining("lose or change id \"b\"");
    assertThatThrownBy(() -> verify(new Change.Seal(half))).hasMessageContaining("seal numbers");
    assertThatThrownBy(() -> verify(new Change.Swap(99, oak.indexes().getFirst())))
        .hasMessageContaining("99");
  }

  /**
   * A pipeline's checksums are right even when its bytes are not. A changed header may be that of
   * another definition.
   */
  @Test
  void anyChangedByteOfASealIsRefused() {
    BuiltSegment built =
        shelf
            .builder()
            .seal(
                rows(
                    "{'id':'a','title':'oak','rev':1,'look':[1,2,3,4]}",
                    "{'id':'b','_delete':true}"))
            .getFirst();
    List<byte[]> objects = built.objects();
    for (byte[] bytes : objects) {
      for (int at = 0; at < bytes.length; at++) {
        for (int flip : new int[] {0x01, 0x7F, 0x80}) {
          bytes[at] ^= (byte) flip;
          assertThat(catchThrowable(() -> verify(new Change.Seal(shelf.upload(List.of(built))))))
              .as("byte %d of %d, flipped by %d", at, bytes.length, flip)
              .isInstanceOfSatisfying(
                  TidemarkException.class,
                  e ->
                      assertThat(e.code())
                          .isEqualTo(
                              e.getMessage().contains("was built for other fields")
                                      || e.getMessage().contains("was built for fewer fields")
                                  ? ErrorCode.CONFLICT
                                  : ErrorCode.BAD_REQUEST));
          bytes[at] ^= (byte) flip;
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 2_000})
  void anOpenObjectStaysWithinTheHeapThatItIsChargedFor(int rows) throws IOException {
    shelf.rules = Samples.rules(1);
    for (StoredObject object : shelf.seal(samples(rows)).getFirst().content().objects()) {
      byte[] bytes = shelf.bytes(object);
      var open = new ArrayList<OpenObject>();
      long before = heap();
      for (int i = 0; i < 2_000; i++) {
        open.add(shelf.engine.open(ByteBuffer.wrap(bytes), object));
      }
      assertThat((heap() - before) / open.size()).as("%s", object).isLessThan(object.heapCharge());
      for (OpenObject each : open) {
        each.close();
      }
    }
  }

  private static long heap() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private Change compaction(List<Content> outputs) {
    return new Change.Compact(
        shelf.pieces.stream().map(piece -> new Change.Input(piece.id(), piece.shards())).toList(),
        outputs,
        false);
  }

  private void verify(Change change) throws IOException {
    var current = new Version(1, 1, List.of(), shelf.pieces);
    shelf.builder().verify(change, id -> current.piece(id).map(Piece::segment), shelf::read);
  }

  private void assertRefused(Content content, String message) {
    List<Piece> pieces = List.of(Piece.whole(new Segment(1, 1, Segment.Origin.SEAL, content)));
    assertThatThrownBy(
            () -> shelf.engine.slice(shelf.spec(), ShardSet.all(4), pieces, shelf::open, null))
        .isInstanceOf(InvalidObjectException.class)
        .hasMessageContaining(message);
    assertThatThrownBy(() -> verify(new Change.Seal(List.of(content))))
        .isInstanceOf(TidemarkException.class);
  }
}
