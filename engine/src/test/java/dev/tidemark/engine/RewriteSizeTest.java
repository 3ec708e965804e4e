package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.engine.flat.TightRows;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A full node has no room for a rewrite that grows, however small its rows with revisions are. */
class RewriteSizeTest extends EditingTest {
  private long length() {
    return shelf.pieces.stream().mapToLong(piece -> piece.content().rows().length()).sum();
  }

  private void deleteEvery(int nth) {
    write(
        IntStream.range(0, 2_000 / nth)
            .mapToObj(n -> "{'id':'" + n * nth + "','_delete':true}")
            .toArray(String[]::new));
  }

  @Test
  void noCompactionOfDeletedRowsTakesMoreThanTheRowsDid() throws IOException {
    write(lines(2_000, "'rev':1,'_revision':1"));
    for (int nth : new int[] {100, 10, 1}) {
      long before = length();
      inEpoch(70_000 / nth);
      deleteEvery(nth);
      compactAll();

      assertThat(length()).isLessThanOrEqualTo(before);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_700_000_000_000L, Long.MAX_VALUE - 2_000})
  void revisionsOfDeletesCostTheOtherRowsNothing(long revision) throws IOException {
    finalizeUpgrade();
    write(lines(2_000, "'rev':1"));
    compactAll();
    long before = length();
    write(everyTwentieth("'_delete':true", revision + 1));
    compactAll();

    assertThat(length()).isLessThan(before + 100 * 8);
    write(everyTwentieth("'rev':2", revision));
    assertThat(total()).as("after older writes").isEqualTo(1_900);
    write(everyTwentieth("'rev':3", revision + 2));
    compactAll();
    assertThat(total()).as("after newer ones").isEqualTo(2_000);
  }

  @Test
  void rowsWithoutRevisionsLeaveTheirDeletesRevisionsToThoseDeletes() throws IOException {
    write(lines(2_000, "'rev':1"));
    compactAll();
    write(everyTwentieth("'_delete':true", 1_700_000_000_000L));
    long before = length();

    shelf.compact(piece -> piece.content().deleteCount() == 0, ALL, true);

    assertThat(length()).isLessThan(before);
    shelf.compact(piece -> piece.content().deleteCount() > 0, ALL, true);
    write(everyTwentieth("'rev':2", 1));
    assertThat(total()).as("after older writes").isEqualTo(1_900);
  }

  private static String[] everyTwentieth(String fields, long firstRevision) {
    return IntStream.range(0, 100)
        .mapToObj(n -> "{'id':'%d',%s,'_revision':%d}".formatted(20 * n, fields, firstRevision + n))
        .toArray(String[]::new);
  }

  private long total() {
    return shelf.search(shelf.slice(), SearchRequest.builder().build()).total();
  }

  @Test
  void aDeleteByALongListTakesThatListOnce() {
    String list =
        IntStream.range(0, 1_000)
            .mapToObj(n -> Long.toString(Long.MAX_VALUE - n))
            .collect(Collectors.joining(","));
    write(lines(800, "'_delete':true,'_if':[{'field':'rev','in':[" + list + "]}]"));

    assertThat(length()).isLessThan(2L * list.length());
  }

  @Test
  void aMergeOfRowsAndTheirPatchesHasJustTheRows() throws IOException {
    write("{'id':'0','rev':9,'_revision':7}");
    var run = new ArrayList<>(shelf.seal(rows(lines(500, "'rev':1,'title':'oak'"))));
    run.addAll(shelf.seal(rows(lines(500, "'_patch':true,'rev':2"))));
    List<String> served = all(shelf.slice());
    long before = length();

    shelf.fold(run);

    assertThat(length()).isLessThan(before);
    write("{'id':'0','rev':3,'_revision':6}");
    assertThat(all(shelf.slice())).isEqualTo(served);
  }

  private List<Content> sealAs040() {
    var builder = new SegmentBuilder(TightRows.in(shelf.engine), shelf.rules);
    List<Content> sealed = shelf.upload(builder.seal(rows(lines(2_000, "'rev':1,'_revision':1"))));
    shelf.add(sealed, Segment.Origin.SEAL);
    return sealed;
  }

  @ParameterizedTest
  @ValueSource(longs = {700, 70_000, 1L << 40})
  void norOfThoseThatWereStoredWithoutRoom(long epoch) throws IOException {
    sealAs040();
    long before = length();

    inEpoch(epoch);
    deleteEvery(100);
    finalizeUpgrade();
    compactAll();

    assertThat(length()).as("a segment of 0.4.0").isLessThanOrEqualTo(before);
    write("{'id':'100','_revision':0}", "{'id':'101','_delete':true,'_revision':0}");
    assertThat(total()).as("after older writes").isEqualTo(1_980);
  }

  @Test
  void deletesWithRevisionsTakeLessThanTheSmallPlainRowsThatTheyDelete() throws IOException {
    finalizeUpgrade();
    write(each(n -> "'rev':" + n));
    compactAll();
    long before = length();

    write(each(n -> "'_delete':true,'_revision':" + (1_700_000_000_000L + 7L * n)));
    compactAll();

    assertThat(length()).isLessThan(before);
    write(each(n -> "'_revision':" + (1_700_000_000_000L + 7L * n + (n % 2 == 0 ? 1 : -1))));
    assertThat(total()).as("after older and newer writes").isEqualTo(1_000);
  }

  @Test
  @KnownBug(id = "WAKE-4", fails = "deleted rows that had no values")
  void evenIfThoseHadNothingButIds() throws IOException {
    finalizeUpgrade();
    write(IntStream.range(0, 2_000).mapToObj("{'id':'%d'}"::formatted).toArray(String[]::new));
    compactAll();
    long before = length();

    write(each(n -> "'_delete':true,'_revision':" + (1_700_000_000_000L + 7L * n)));
    compactAll();

    assertThat(length()).as("deleted rows that had no values").isLessThanOrEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'_if':[{'field':'rev','eq':2}]", "'_revision':4"})
  void deletesThatWereIgnoredLeaveNothing(String guard) throws IOException {
    finalizeUpgrade();
    write(each(n -> "'_revision':5,'rev':1,'title':'%s'".formatted(("oak" + n).repeat(20))));
    compactAll();
    List<Piece> rows = List.copyOf(shelf.pieces);
    write(each(_ -> "'_delete':true," + guard));

    shelf.compact(piece -> piece.content().editCount() > 0, ALL, true);

    assertThat(shelf.pieces.size()).as("the segments that are left").isEqualTo(rows.size());
    assertThat(shelf.pieces).isEqualTo(rows);
    assertThat(total()).isEqualTo(2_000);
  }

  @Test
  @KnownBug(id = "MEM-40", fails = "the rows and their ignored deletes")
  void norDoTheyGrowIfTheirIdsWereOnceDeletedWithRevisions() throws IOException {
    finalizeUpgrade();
    inEpoch(10);
    write(each(_ -> "'_delete':true,'_revision':5"));
    compactAll();
    write(each(n -> "'rev':1,'title':'%s'".formatted(("oak" + n).repeat(20))));
    List<Piece> rows = List.copyOf(shelf.pieces);
    write(each(_ -> "'_delete':true,'_if':[{'field':'rev','eq':2}]"));
    long before = length();

    shelf.compact(piece -> !rows.contains(piece), ALL, true);

    assertThat(total()).isEqualTo(2_000);
    assertThat(length()).as("the rows and their ignored deletes").isLessThanOrEqualTo(before);
  }

  @Test
  void aNodeGivesUpItsPatchedRowOnceThatIsStoredThoughItsLastWriteHasGone() throws IOException {
    write("{'id':'a','title':'oak'}");
    write("{'id':'a','_patch':true,'title':'elm'}");
    List<Piece> earlier = List.copyOf(shelf.pieces);
    write("{'id':'a','_delete':true,'_if':[{'field':'rev','eq':2}]}");
    Slice patched = shelf.slice();
    shelf.compact(piece -> !earlier.contains(piece), ALL, true);
    write("{'id':'b'}");
    compactAll();

    Slice stored = shelf.slice(ALL, patched);

    assertThat(all(stored)).containsExactly("a {'title':'elm'}", "b {}");
    assertThat(stored.liveRows().patched()).isEmpty();
  }

  @Test
  void aSealOfSmallRowsShrinksWhenAFewAreDeleted() throws IOException {
    finalizeUpgrade();
    write(each(n -> "'rev':" + n));

    for (int nth : new int[] {500, 100}) {
      long before = length();
      deleteEvery(nth);
      compactAll();

      assertThat(length()).isLessThan(before);
      assertThat(total()).isEqualTo(2_000 - 2_000 / nth);
    }
  }

  private static String[] each(IntFunction<String> fields) {
    return IntStream.range(0, 2_000)
        .mapToObj(n -> "{'id':'%d',%s}".formatted(n, fields.apply(n)))
        .toArray(String[]::new);
  }

  private void finalizeUpgrade() {
    shelf.engine = shelf.engine.forRewrites();
  }

  @Test
  void thoseAreStillTakenFromAPipelineAndGainNoRoom() throws IOException {
    shelf.builder().verify(new Change.Seal(sealAs040()), _ -> Optional.empty(), shelf::read);
    long before = length();
    compactAll();

    assertThat(length()).as("with a byte for each seal number").isLessThanOrEqualTo(before + 2_000);
  }

  @Test
  void aDeletedRowsRevisionTakesThePlaceOfItsRow() throws IOException {
    write(lines(2_000, "'rev':1,'_revision':5"));
    deleteEvery(1);

    shelf.compact(piece -> piece.content().deleteCount() > 0, ALL, true);
    shelf.compact(piece -> piece.content().editCount() > 0, ALL, true);
    assertThat(shelf.pieces.stream().map(Piece::content))
        .as("the deletes, which can now go")
        .anyMatch(content -> content.deleteCount() > 0);
    shelf.compact(piece -> piece.content().deleteCount() > 0, ALL, true);

    assertThat(shelf.pieces).allMatch(piece -> piece.content().deleteCount() == 0);
    write("{'id':'7','_revision':4}");
    assertThat(all(shelf.slice())).isEmpty();
  }
}
