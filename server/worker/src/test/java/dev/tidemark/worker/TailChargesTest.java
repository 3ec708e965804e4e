package dev.tidemark.worker;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.planner.memory.TailCharge;
import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.engine.buffer.BufferCharge;
import dev.tidemark.engine.tail.TailRows;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TailEntry;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the planner reckons for small writes is never below what the real engine builds of them. */
class TailChargesTest {
  private final Engine engine = Engine.configured();
  private final Random dice = new Random(1);
  private final DenseValues dense = new DenseValues(dice);
  private int ids;

  /** A line is charged by one analyzer, and may be flushed by another. */
  @ParameterizedTest
  @ValueSource(strings = {"standard", "whitespace", "folded", "folded@2", "english", "german@2"})
  void storedRowsTakeNoMoreThanTheirChargeUnderAnyAnalyzer(String analyzer) {
    for (Supplier<String> value : dense.kinds) {
      requireCovered(DenseValues.spec("whitespace"), DenseValues.spec(analyzer), value);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LONG", "DOUBLE", "KEYWORD", "TEXT"})
  void norDoRowsThatHaveOneOfManyFields(FieldType type) {
    List<Field> fields = IntStream.range(0, 120).mapToObj(at -> Field.of("f" + at, type)).toList();
    var indexes = new HashMap<String, IndexSettings>();
    fields.stream()
        .filter(_ -> type == FieldType.TEXT)
        .forEach(field -> indexes.put(field.name(), IndexSettings.Text.named("folded")));
    var spec = new CollectionSpec("shop", 1, 1, 1, fields, indexes);
    String form = type == FieldType.TEXT || type == FieldType.KEYWORD ? "\"w%d\"" : "%d";

    requireCovered(
        spec, spec, () -> ("\"f%d\":" + form).formatted(dice.nextInt(120), dice.nextInt()));
  }

  private void requireCovered(
      CollectionSpec checked, CollectionSpec built, Supplier<String> value) {
    long objects = (long) TailCharge.BUILT_OBJECT_BYTES * (1 + built.indexes().size());
    for (int rows : List.of(1, 5, 20, 100, 600)) {
      String body = Stream.generate(() -> line(value.get())).limit(rows).collect(joining("\n"));
      TailEntry entry = entry(checked, 1, body);
      long stored =
          new SegmentBuilder(engine, new BuildRules(built, 0, Long.MAX_VALUE, Long.MAX_VALUE))
              .flush(List.of(entry)).stream().mapToLong(BuiltSegment::charge).sum();

      assertThat(stored)
          .as("%d rows like %.60s", rows, value.get())
          .isLessThanOrEqualTo(
              (rows < 600 ? TailCharge.BUILT_PER_CHARGE : 1) * entry.charge() + objects);
    }
  }

  @Test
  void thePlannerReckonsWithTheEnginesBuffer() {
    assertThat(TailCharge.BUFFER_BYTES + 7L * TailCharge.BUFFER_BYTES_PER_SEGMENT)
        .isEqualTo(BufferCharge.fixed(7));
    assertThat(ShardLines.MOST_PER_BYTE).isEqualTo(BufferCharge.MOST_PER_BYTE);
    assertThat(ShardLines.MOST_PER_LINE).isEqualTo(BufferCharge.MOST_PER_LINE);
  }

  @Test
  void ordinaryLinesAreChargedAFewTimesTheirLength() {
    String prose = "The quick brown fox jumps over the lazy dog, and it is a sight to see. ";
    for (String fields :
        List.of(
            "\"t\":\"" + prose.repeat(10) + '"',
            "\"_patch\":true,\"t\":\"" + prose + '"',
            "\"_patch\":true,\"_upsert\":true,\"n\":1999,\"x\":4.5,\"tags\":\"sale\"")) {
      String lines = (line(fields) + "\n").repeat(10);

      assertThat(entry(DenseValues.spec("folded@2"), 1, lines).charge())
          .as(fields)
          .isBetween(2L * lines.length(), 6L * lines.length());
    }
  }

  private TailEntry entry(CollectionSpec spec, long change, String body) {
    return new TailEntry(
        change, 0, 0, 0, TailRows.check(engine, spec, body.getBytes(StandardCharsets.UTF_8)));
  }

  private String line(String fields) {
    return "{\"id\":\"%s\",%s}".formatted(Integer.toString(++ids, Character.MAX_RADIX), fields);
  }
}
