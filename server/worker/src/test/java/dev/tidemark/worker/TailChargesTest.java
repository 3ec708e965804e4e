package dev.tidemark.worker;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.planner.memory.TailCharge;
import dev.tidemark.core.protocol.TailSizes;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.engine.tail.TailRows;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.TailEntry;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The planner's charge for small writes is never below what the real engine builds from them. */
class TailChargesTest {
  /** However few its rows, an object may take this. A tail has only a few, as parts are joined. */
  private static final long FIXED_PER_OBJECT = 3 << 10;

  private final Engine engine = Engine.configured();
  private final Random dice = new Random(1);
  private int ids;

  /** Each is as much to index for its length as we could think of. */
  private final List<Supplier<String>> values =
      List.of(
          () -> text(" ", () -> of('a', 26) + of('0', 10)),
          () -> text("", () -> of('a', 26) + of('0', 10)),
          () -> text("-", () -> of('a', 26) + of('0', 10) + of('a', 26)),
          () -> text(" ", () -> of('a', 26) + "-" + of('0', 10) + "." + of('A', 26)),
          () -> text(" ", () -> dice.nextInt(99) + "x" + dice.nextInt(99) + "ml"),
          () -> text(" ", () -> of('a', 26) + of('a', 26) + of('a', 26) + "s"),
          () -> text("", () -> of(0x4e00, 20_000)),
          () -> text("", () -> of(0x3300, 0x100)),
          () -> text(" ", () -> of(0xfd50, 0xac) + of(0xbc, 3)),
          () -> "\"tags\":[" + some(",", 100, () -> '"' + of('a', 26) + of('a', 26) + '"') + "]",
          () -> "\"n\":[" + some(",", 100, () -> "" + dice.nextInt(99)) + "]",
          () -> "\"x\":[" + some(",", 100, () -> dice.nextInt(9) + "e" + dice.nextInt(99)) + "]",
          () -> "\"v\":[1," + dice.nextInt(9) + "]",
          () -> "\"_delete\":true,\"_revision\":" + dice.nextInt(9));

  @ParameterizedTest
  @ValueSource(strings = {"standard", "whitespace", "folded", "folded@2", "english", "german@2"})
  void noChargeIsBelowWhatIsBuilt(String analyzer) {
    CollectionSpec spec = spec(analyzer);
    var builder =
        new SegmentBuilder(engine, new BuildRules(spec, 0, Long.MAX_VALUE, Long.MAX_VALUE));
    for (int round = 0; round < 4 * values.size(); round++) {
      Supplier<String> value = values.get(round % values.size());
      var tail = new ArrayList<TailEntry>();
      for (int left = 1 + dice.nextInt(6); left > 0; left--) {
        tail.add(entry(spec, tail.size() + 1, some("\n", 60, () -> line(value.get()))));
      }

      Content built = builder.forOwnUse(TailRows.of(engine, spec, tail)).at("part", 0);

      assertThat(built.charge() + tail.stream().mapToLong(TailEntry::heapBytes).sum())
          .as("values like %.60s", value.get())
          .isLessThanOrEqualTo(
              tail.stream().mapToLong(entry -> TailCharge.most(entry, spec)).sum()
                  + FIXED_PER_OBJECT * built.objects().size());
    }
  }

  /** It tries each character by itself, and between those that an analyzer cuts or joins at. */
  @ParameterizedTest
  @ValueSource(strings = {"standard", "folded", "folded@2", "german@2"})
  void noAnalyzerMakesMoreOfALineThanAnotherAnalyzerIsGivenRoomFor(String analyzer) {
    var settings = IndexSettings.Text.named(analyzer);
    double most = 0;
    for (int each = ' '; each < 0x20000; each++) {
      for (String between : isWorthTrying(each) ? List.of("", " ", "1", "a-") : List.<String>of()) {
        String text = (Character.toString(each) + between).repeat(4);
        double indexed = engine.mostIndexBytes(settings, text);
        most = Math.max(most, indexed / text.getBytes(StandardCharsets.UTF_8).length);
      }
    }
    // The readers of a small object take a quarter more, and the text itself is stored.
    assertThat(1.25 * most + 3).isLessThanOrEqualTo(TailSizes.MOST_PER_BYTE_OF_ANY_ANALYZER);
  }

  /** Ideographs and syllables are many, and alike. */
  private static boolean isWorthTrying(int character) {
    return Character.isDefined(character)
        && (character < 0x3400 || character >= 0xf900 || character % 64 == 0);
  }

  @Test
  void ordinaryTextIsChargedNoExcess() {
    for (String text :
        List.of(
            "Panasonic KX-T450 cordless phones, 2 x 18V batteries",
            "The quick brown fox jumps over the lazy dog, and it is a sight to see. ".repeat(50),
            "纯棉短袖上衣，夏季新款，宽松百搭。".repeat(50))) {
      assertThat(entry(spec("folded@2"), 1, line("\"t\":\"" + text + '"')).lines())
          .allMatch(lines -> lines.excess() == 0, text);
    }
  }

  private static CollectionSpec spec(String analyzer) {
    return new CollectionSpec(
        "shop",
        1,
        1,
        1,
        List.of(
            Field.of("t", FieldType.TEXT),
            Field.of("tags", FieldType.KEYWORD),
            Field.of("n", FieldType.LONG),
            Field.of("x", FieldType.DOUBLE),
            new Field("v", FieldType.VECTOR, 2)),
        Map.of("t", IndexSettings.Text.named(analyzer), "v", new IndexSettings.Vector(16, 100)));
  }

  private TailEntry entry(CollectionSpec spec, long change, String body) {
    return new TailEntry(
        change, 0, 0, 0, TailRows.check(engine, spec, body.getBytes(StandardCharsets.UTF_8)));
  }

  private String line(String fields) {
    return "{\"id\":\"%s\",%s}".formatted(Integer.toString(++ids, Character.MAX_RADIX), fields);
  }

  private String text(String between, Supplier<String> word) {
    return "\"t\":\"" + some(between, 300, word) + '"';
  }

  private String some(String between, int most, Supplier<String> each) {
    return Stream.generate(each).limit(1 + dice.nextInt(most)).collect(joining(between));
  }

  private String of(int first, int count) {
    return Character.toString(first + dice.nextInt(count));
  }
}
