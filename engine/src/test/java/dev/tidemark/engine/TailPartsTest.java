package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.engine.tail.TailParts;
import dev.tidemark.engine.tail.TailRows;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Segment;
import dev.tidemark.model.TailEntry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two collections take the same writes: one as seals, and one mostly as entries of a tail. */
class TailPartsTest extends EditingTest {
  private final List<TailEntry> tail = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aTailReadsAsItsSealsWouldHoweverItIsCutOrFlushed(long seed) throws IOException {
    var dice = new Random(seed);
    try (var sealed = new Shelf(shelf.engine, shelf.rules, folder)) {
      TailParts parts = TailParts.NONE;
      Slice slice = null;
      long stretch = 0;
      for (int step = 0; step < 120; step++) {
        String[] lines =
            Stream.generate(() -> line(dice)).limit(1 + dice.nextInt(3)).toArray(String[]::new);
        sealed.seal(rows(lines));
        if (dice.nextInt(8) == 0) {
          write(lines);
          stretch++;
        } else {
          tail.add(
              shelf.entry(
                  String.join("\n", lines).replace('\'', '"').getBytes(StandardCharsets.UTF_8),
                  stretch));
        }
        if (dice.nextInt(20) == 0 && !tail.isEmpty()) {
          flush(1 + dice.nextInt(tail.size()));
        }
        if (dice.nextBoolean()) {
          parts =
              TailParts.plan(
                      shelf.spec(),
                      ALL,
                      tail,
                      List.of(parts),
                      4 << 10,
                      List.of(TailParts.Joins.values()).get(dice.nextInt(2)))
                  .build(shelf.engine, ALL, tail, shelf::keep);
          slice = shelf.sliceWith(parts, slice);
          assertThat(all(slice)).as("step %d", step).isEqualTo(all(sealed.slice()));
        }
      }
    }
  }

  @Test
  void aLongTailHasFewParts() throws IOException {
    TailParts parts = TailParts.NONE;
    for (int row = 0; row < 1_000; row++) {
      tail.add(shelf.entry(("{\"id\":\"" + row + "\"}").getBytes(StandardCharsets.UTF_8), 0));
      parts =
          TailParts.plan(shelf.spec(), ALL, tail, List.of(parts), 512 << 10, TailParts.Joins.ALL)
              .build(shelf.engine, ALL, tail, shelf::keep);
      assertThat(parts.pieces()).hasSizeLessThan(20);
    }
  }

  @Test
  void aFlushHasNoMoreBuiltAgainThanOnePartMayHave() throws IOException {
    for (int row = 0; row < 1_000; row++) {
      tail.add(shelf.entry(("{\"id\":\"" + row + "\"}").getBytes(StandardCharsets.UTF_8), 0));
    }
    TailParts parts =
        TailParts.plan(shelf.spec(), ALL, tail, List.of(), 8 << 10, TailParts.Joins.ALL)
            .build(shelf.engine, ALL, tail, shelf::keep);
    flush(3);
    assertThat(
            TailParts.plan(shelf.spec(), ALL, tail, List.of(parts), 8 << 10, TailParts.Joins.ALL)
                .unbuiltBytes())
        .isBetween(1L, 8L << 10);
  }

  @Test
  void partsFromBeforeAndAfterAFieldWasAddedAreJoined() throws IOException {
    CollectionSpec wider = shelf.spec().withField(Field.of("later", FieldType.LONG), null);
    TailParts parts = TailParts.NONE;
    for (int row = 1; row <= 4; row++) {
      CollectionSpec spec = row < 3 ? shelf.spec() : wider;
      String line = (row < 3 ? "{\"id\":\"%d\"}" : "{\"id\":\"%d\",\"later\":1}").formatted(row);
      tail.add(
          new TailEntry(
              row,
              0,
              0,
              0,
              TailRows.check(shelf.engine, spec, line.getBytes(StandardCharsets.UTF_8))));
      parts =
          TailParts.plan(spec, ALL, tail, List.of(parts), 8 << 10, TailParts.Joins.ALL)
              .build(shelf.engine, ALL, tail, shelf::keep);
    }
    assertThat(parts.pieces()).hasSize(1);
  }

  private void flush(int count) {
    List<TailEntry> first = tail.subList(0, count);
    shelf.add(shelf.upload(shelf.builder().flush(first)), Segment.Origin.FOLD);
    first.clear();
  }

  private static String line(Random dice) {
    String rest =
        switch (dice.nextInt(8)) {
          case 0 -> "'_delete':true";
          case 1, 2 -> "'_patch':true,'title':'p%d'";
          case 3 -> "'_revision':%1$d,'title':'r%1$d'";
          case 4 -> "'_revision':%d,'_delete':true";
          default -> "'title':'t%1$d','rev':%1$d";
        };
    return "{'id':'" + dice.nextInt(12) + "'," + rest.formatted(1 + dice.nextInt(50)) + "}";
  }
}
