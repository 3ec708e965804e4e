package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.NamePage;
import dev.tidemark.core.protocol.SearchUsage;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.status.CollectionUsage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UsageTest {

  private final Rig rig = new Rig();

  @BeforeEach
  void twoShops() {
    rig.addNodes(2, 1_000 * MB);
    rig.create("a", 1, 2);
    rig.create("b", 1, 1);
  }

  private static List<CollectionUsage> usage(Rig of) {
    return of.call(new Call.ListUsage(NamePage.ALL)).collections();
  }

  private Call.ReportUsage report(long number, String name, long searches) {
    return new Call.ReportUsage(
        "n1",
        number,
        List.of(new SearchUsage(name, rig.state(name).spec().id(), searches, 10 * searches)));
  }

  @Test
  void aWriteCountsOnceAndItsBytesOnceInTheStoreAndOnceForEachCopy() {
    Call.Submit submit =
        Call.Submit.of(
            rig.state("a").spec(),
            List.of(new Call.Write("key", 1, rig.log.token())),
            rig.seal("a", MB),
            false);
    rig.call(submit);
    rig.call(submit);

    CollectionUsage used = usage(rig).getFirst();
    Content content = rig.state("a").current().pieces().getFirst().content();
    assertThat(used.writes()).isOne();
    assertThat(used.writtenRows()).isEqualTo(content.rowCount());
    assertThat(used.storeBytes()).isEqualTo(content.lengthOf(content.rowCount()));
    assertThat(used.memoryBytes()).isEqualTo(2 * content.charge());
    assertThat(usage(rig).getLast().writes()).isZero();
  }

  @Test
  void aJobThatLeavesNothingIsNoWrite() {
    rig.write("a", MB);
    rig.settle();
    long before = usage(rig).getFirst().writes();
    Piece all = rig.state("a").current().pieces().getFirst();
    var emptied =
        new Change.Compact(List.of(new Change.Input(all.id(), all.shards())), List.of(), false);
    var key = List.of(new Call.Write("of a job", 0, null));
    rig.call(Call.Submit.of(rig.state("a").spec(), key, emptied, false));
    assertThat(usage(rig).getFirst().writes()).isEqualTo(before);
  }

  @Test
  void aReportCountsOnceThoughItIsRepeatedLateOrToTheNextLeader() {
    rig.call(report(7, "a", 5));
    rig.call(report(8, "a", 3));
    assertThat(rig.call(report(7, "a", 5))).isEqualTo(8);

    var next = new Rig(new Catalog(rig.log.image()));
    next.pass(Timing.SILENCE_MS + 100);
    next.call(report(8, "a", 3));

    assertThat(usage(next)).extracting(CollectionUsage::searches).containsExactly(8L, 0L);
    assertThat(usage(next)).extracting(CollectionUsage::cpuMicros).containsExactly(80L, 0L);
  }

  @Test
  void theNextCollectionOfANameIsBilledNothingOfTheLast() {
    rig.call(report(1, "a", 5));
    Call.ReportUsage late = report(2, "a", 3);
    rig.call(new Call.Drop("a"));
    rig.create("a", 1, 1);
    rig.call(late);

    assertThat(usage(rig)).extracting(CollectionUsage::searches).containsExactly(0L, 0L);
  }

  @Test
  void aPageHasOnlyNamesWithItsPrefixInItsScopesAfterItsCursor() {
    List.of("ab", "ac", "ad", "ba", "bb", "c").forEach(name -> rig.create(name, 1, 1));

    assertThat(names(NamePage.after("ab", 3))).containsExactly("ac", "ad", "b");
    assertThat(names(new NamePage("b", "", 9, List.of("*")))).containsExactly("b", "ba", "bb");
    assertThat(names(new NamePage("", "a", 4, List.of("c", "b", "a*", "ab"))))
        .containsExactly("ab", "ac", "ad", "b");
    assertThat(names(new NamePage("ba", "", 9, List.of("b", "a*", "c*")))).isEmpty();
  }

  private List<String> names(NamePage page) {
    return rig.call(new Call.ListUsage(page)).collections().stream()
        .map(CollectionUsage::name)
        .toList();
  }
}
