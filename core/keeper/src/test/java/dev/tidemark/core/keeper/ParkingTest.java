package dev.tidemark.core.keeper;

import static dev.tidemark.core.keeper.Script.UNIT;
import static dev.tidemark.core.keeper.Script.object;
import static dev.tidemark.core.keeper.Script.slice;
import static dev.tidemark.core.keeper.Script.version;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.model.Piece;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Pinned versions on a node's disk, and the pages that read them. */
class ParkingTest {
  private static final long LENGTH = object("a").length();

  private Script node = new Script(100 * UNIT);

  /** Notes the segments of each part, with a full stop after the last. */
  private final class Page implements PageReader {
    final List<String> parts = new ArrayList<>();
    private Consumer<Boolean> ended;

    Page(long version) {
      node.keeper.readParked(id(version), slice(version), 1_000, this);
      node.settle();
    }

    @Override
    public boolean readsInParts() {
      return true;
    }

    @Override
    public void read(ParkedSlice slice, List<Piece> pieces, boolean last, Consumer<Boolean> then) {
      parts.add(
          pieces.stream()
              .map(piece -> piece.content().rows().file())
              .collect(Collectors.joining("", "", last ? "." : "")));
      ended = then;
    }

    @Override
    public void refused(TidemarkException why) {
      parts.add(why.code().code());
    }

    void goOn() {
      ended.accept(true);
      node.settle();
    }
  }

  private static Lease.Id id(long number) {
    return new Lease.Id("n9", number);
  }

  private void lease(long number, SliceId... views) {
    node.keeper.lease(new Lease(id(number), "shop", List.of(views), 0));
    node.settle();
  }

  /** Version 1 has these segments and a pin, and version 2 has none. */
  private void park(String... objects) {
    node.serve(version(1, objects));
    lease(1, slice(1));
    node.serve(version(2));
    node.freed(objects);
  }

  @Test
  void aPinnedVersionLeavesMemoryOnTimeAndTheDiskWithItsLease() {
    node.serve(version(1, "a", "b"));
    lease(1, slice(1));
    node.assign(version(2, "b"), null);
    node.opened();
    assertThat(node.decided()).contains("park 1", "close 1", "file a").doesNotContain(" b");
    node.freed("a");
    assertThat(node.keeper.memory().residentBytes()).isEqualTo(UNIT);
    assertThat(node.holding().supersededBytes()).isZero();
    assertThat(node.keeper.parkedBytes()).isEqualTo(LENGTH);

    var page = new Page(1);
    assertThat(node.decided()).isEqualTo("load a");
    node.loaded("a");
    page.goOn();
    assertThat(page.parts).containsExactly("ab.");
    assertThat(node.decided()).isEqualTo("file a");

    lease(1);
    assertThat(node.decided()).isEqualTo("unpark 1, delete a");
    assertThat(node.keeper.parkedBytes()).isZero();
    assertThat(new Page(1).parts).containsExactly("view_not_held");
  }

  @Test
  void aLeaseLastsWhileItIsRenewedEvenOnceTheNodeHasNoCopy() {
    park("a");
    node.command(List.of(), "shop");
    node.decided();
    for (int round = 0; round < 3; round++) {
      node.pass(Lease.LASTS_MS / 2);
      lease(1, slice(1));
    }
    assertThat(node.decided()).isEmpty();
    node.pass(Lease.LASTS_MS);
    assertThat(node.decided()).isEqualTo("unpark 1, delete a");
  }

  @Test
  void aPageTakesASegmentAtATimeIfNeedBeAndOtherLoadsGoFirst() {
    node = new Script(3 * UNIT);
    park("a", "b", "c");
    node.serve(version(3, "x", "y"));
    var page = new Page(1);
    node.loaded("a");
    node.assign(version(3, "x", "y"), version(4, "x", "y", "z"));
    page.goOn();
    node.decided();
    node.freed("a");
    assertThat(node.decided()).isEqualTo("load z");

    node.loaded("z");
    node.opened();
    node.serve(version(5, "y", "z"));
    node.freed("x");
    for (String name : List.of("b", "c")) {
      node.loaded(name);
      page.goOn();
      node.freed(name);
    }
    assertThat(page.parts).containsExactly("a", "b", "c.");
  }

  @Test
  void whileALoadLacksRoomPagesTakeTurns() {
    node = new Script(4 * UNIT);
    park("a", "b");
    node.assign(version(2), version(3, "A"));
    Stream.of(1, 2).forEach(_ -> new Page(1));
    node.pass(500);
    assertThat(node.loads).containsOnlyKeys("a", "b");

    node = new Script(3 * UNIT);
    park("a", "b");
    node.assign(version(2), version(3, "A"));
    Stream.of(1, 2).forEach(_ -> new Page(1));
    assertThat(node.loads).containsOnlyKeys("a");
  }

  @Test
  void pastTheQuotaTheOldestPinEndsButNotUnderAPage() {
    node = new Script(100 * UNIT, 2 * LENGTH);
    park("a");
    var page = new Page(1);
    node.loaded("a");
    for (long number = 3; number <= 4; number++) {
      node.serve(version(10 * number, "n" + number));
      lease(10 * number, slice(10 * number));
      node.serve(version(10 * number + 1));
      node.freed("n" + number);
    }
    assertThat(new Page(1).parts).containsExactly("view_not_held");
    assertThat(node.keeper.parkedBytes()).isEqualTo(3 * LENGTH);

    page.goOn();
    assertThat(node.decided()).isEqualTo("unpark 1, delete a, free a");
    new Page(30);
    assertThat(node.decided()).isEqualTo("load n3");
  }

  @Test
  void aPageThatFindsNoRoomOrNoFileIsRefusedAndHoldsNothing() {
    node = new Script(UNIT);
    park("a");
    var unreadable = new Page(1);
    node.loadFailed("a", true);
    assertThat(unreadable.parts).containsExactly("view_not_held");
    node.loadFailed("a", true);
    assertThat(node.holding().troubles()).isEmpty();

    node.serve(version(3, "x"));
    var crowded = new Page(1);
    node.pass(1_100);
    assertThat(crowded.parts).containsExactly("timeout");
  }
}
