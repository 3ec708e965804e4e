package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidemark.api.Filter;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.engine.history.LayerSizes;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ColumnPatches;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What column patches cost, and when their layers go. {@link LayersAgainstModelTest} mixes them.
 */
class LayersTest extends EditingTest {
  @Test
  void aColumnPatchBuildsNoRowAndHidesNone() {
    write("{'id':'a','title':'oak','price':1}");
    write("{'id':'a','_patch':true,'price':2,'added':['2025-05-31 10:00']}");

    Slice slice = shelf.slice();

    assertThat(all(slice))
        .containsExactly("a {'title':'oak','price':2.0,'added':['2025-05-31 10:00']}");
    assertThat(slice.liveRows().patched()).isEmpty();
    assertThat(slice.hiddenRows(shelf.pieces.getFirst().id())).isZero();
  }

  @Test
  void norDoesItBuildARowAgainThatAPatchOfTextHasMade() {
    write("{'id':'a','price':1}");
    write("{'id':'a','_patch':true,'title':'oak'}");
    Slice before = shelf.slice();
    write("{'id':'a','_patch':true,'price':2}");

    Slice after = shelf.slice(ALL, before);

    assertThat(after.liveRows().patched()).hasSize(1).isEqualTo(before.liveRows().patched());
    assertThat(all(after)).containsExactly("a {'price':2.0,'title':'oak'}");
    assertThat(all(before)).containsExactly("a {'price':1.0,'title':'oak'}");
  }

  @Test
  void aRowIsNoLongerHeldWholeOnceItsPatchOfTextIsStored() throws IOException {
    write("{'id':'a','price':1}");
    write("{'id':'a','_patch':true,'title':'oak'}");
    write("{'id':'a','_patch':true,'price':2}");
    Slice before = shelf.slice();
    Piece late = shelf.pieces.removeLast();
    compactAll();
    shelf.pieces.add(late);

    Slice after = shelf.slice(ALL, before);

    assertThat(after.liveRows().patched()).isEmpty();
    assertThat(all(after)).isEqualTo(all(before));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'price':%d",
        "'rev':null,'_revision':1%018d",
        "'brand':'%0100d'",
        "'brand':['a%1$d','b%1$d','c%1$d'],'in_stock':true",
        "'added':'2025-05-31T00:00:00.%06dZ'"
      })
  void layersTakeNoMoreThanTheirPatchesAreCharged(String fields) {
    write(lines(6_000, "'rev':1"));
    int segments = shelf.pieces.size();
    Slice slice = shelf.slice();
    long bytes = 0;
    for (int from = 0, size = 1; from + size <= 6_000; from += size, size += 1 + size / 4) {
      String[] lines = patches(from, from + size, fields);
      write(lines);
      bytes += rows(lines).stream().mapToLong(LayerSizes::of).sum();
      slice = shelf.slice(ALL, slice);

      assertThat(chargeOf(slice)).isBetween(1L, ColumnPatches.charge(bytes, segments));
      assertThat(slice.liveRows().built()).hasSizeLessThanOrEqualTo(1 + 2 * segments);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'_if':[{'field':'rev','eq':2}]"})
  void aNewPatchDoesNotPayForEarlierOnesEvenIfTheyWereIgnored(String condition) {
    write(lines(20_000, "'rev':1"));
    write(patches(0, 20_000, "'price':%d"));
    String busy = "{'id':'7','_patch':true,'price':-1" + condition + "}";
    write(IntStream.range(0, 5_000).mapToObj(_ -> busy).toArray(String[]::new));
    Slice slice = shelf.slice();
    write(busy);
    slice = shelf.slice(ALL, slice);
    write(busy);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long before = threads.getCurrentThreadAllocatedBytes();
    slice = shelf.slice(ALL, slice);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(500 << 10);
    assertThat(count(slice, Filter.lt("price", 0))).isEqualTo(condition.isEmpty() ? 1 : 0);
  }

  @Test
  void theCellsOfDeletedRowsGoUnlessTheNodeHasNoRoomToWriteTheRest() {
    write(lines(8_000, "'rev':1"));
    write(patches(0, 8_000, "'price':%d"));
    Slice patched = shelf.slice();
    write(lines(7_000, "'_delete':true"));
    PatchStore full =
        (_, _) -> {
          throw new TidemarkException(ErrorCode.NO_ROOM, "full");
        };

    Slice onFullNode =
        shelf.engine.slice(shelf.spec(), ALL, shelf.pieces, shelf::open, patched, full);
    Slice cleaned = shelf.slice(ALL, patched);

    assertThat(chargeOf(onFullNode)).isEqualTo(chargeOf(patched));
    assertThat(chargeOf(cleaned)).isLessThan(chargeOf(patched) / 2);
    assertThat(List.of(onFullNode, cleaned))
        .allMatch(slice -> count(slice, Filter.lt("price", 7_500)) == 500);
  }

  @Test
  void valuesOutlastACompactionOfThePatchesAloneAndLayersGoWithOneOfAll() throws IOException {
    write(lines(100, "'rev':1"));
    write(patches(0, 10, "'price':%d"));
    Slice patched = shelf.slice();

    shelf.compact(piece -> piece.content().editCount() > 0, ALL, true);
    Slice compacted = shelf.slice(ALL, patched);

    assertThat(all(compacted)).isEqualTo(all(patched));
    compactAll();
    assertThat(shelf.slice(ALL, compacted).liveRows().built()).isEmpty();
  }

  @Test
  void aFieldThatIsNewerThanItsSegmentIsPatched() {
    write("{'id':'a','rev':1}", "{'id':'b','rev':1}");
    write("{'id':'a','_patch':true,'rev':2}");
    Slice slice = shelf.slice();
    shelf.rules =
        shelf.rules.withSpec(shelf.spec().withField(Field.of("size", FieldType.LONG), null));
    write("{'id':'a','_patch':true,'size':3}");

    slice = shelf.slice(ALL, slice);

    assertThat(all(slice)).containsExactly("a {'rev':2,'size':3}", "b {'rev':1}");
    assertThat(count(slice, Filter.exists("size", false))).isEqualTo(1);
  }

  @Test
  void patchesOfARetypedFieldAreReadInItsNewType() throws IOException {
    write("{'id':'a','rev':1}", "{'id':'b','rev':1}");
    write("{'id':'a','_patch':true,'rev':2}");
    Slice before = shelf.slice();
    CollectionSpec old = shelf.spec();
    var fields = new ArrayList<>(old.fields());
    fields.replaceAll(it -> it.name().equals("rev") ? Field.of("rev", FieldType.DOUBLE) : it);
    shelf.rules =
        shelf.rules.withSpec(new CollectionSpec(old.name(), 1, 4, 1, fields, old.indexes()));
    for (Piece piece : List.copyOf(shelf.pieces)) {
      var built = new ArrayList<BuiltSegment>();
      shelf.builder().convert(old, List.of(piece), false, shelf::read, built::add);
      shelf.pieces.remove(piece);
      shelf.add(shelf.upload(built), Segment.Origin.FOLD);
    }

    Slice after = shelf.slice(ALL, before);

    assertThat(all(after)).containsExactly("a {'rev':2.0}", "b {'rev':1.0}");
    assertThat(count(after, Filter.gt("rev", 1.5))).isEqualTo(1);
  }

  private static String[] patches(int from, int to, String fields) {
    return IntStream.range(from, to)
        .mapToObj(n -> "{'id':'" + n + "','_patch':true," + fields.formatted(n) + "}")
        .toArray(String[]::new);
  }

  private static long chargeOf(Slice slice) {
    return slice.liveRows().built().stream().mapToLong(piece -> piece.content().charge()).sum();
  }

  private long count(Slice slice, Filter filter) {
    return shelf.search(slice, SearchRequest.builder().filter(List.of(filter)).build()).total();
  }
}
