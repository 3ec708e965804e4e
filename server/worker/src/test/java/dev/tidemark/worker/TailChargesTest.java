package dev.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.planner.memory.TailCharge;
import dev.tidemark.core.protocol.TailSizes;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.engine.tail.TailRows;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.TailEntry;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The planner's charge for small writes is never below what the real engine builds from them. */
class TailChargesTest {
  /** However few its rows, an object may take this. A tail has only a few, as parts are joined. */
  private static final long FIXED_PER_OBJECT = 3 << 10;

  private final Engine engine = Engine.configured();
  private final Random dice = new Random(1);
  private final DenseValues dense = new DenseValues(dice);
  private int ids;

  @ParameterizedTest
  @ValueSource(strings = {"standard", "whitespace", "folded", "folded@2", "english", "german@2"})
  void noChargeIsBelowWhatIsBuilt(String analyzer) {
    CollectionSpec spec = DenseValues.spec(analyzer);
    var builder =
        new SegmentBuilder(engine, new BuildRules(spec, 0, Long.MAX_VALUE, Long.MAX_VALUE));
    var kinds = new ArrayList<>(dense.kinds);
    kinds.add(() -> "\"_delete\":true,\"_revision\":" + dice.nextInt(9));
    for (int round = 0; round < 4 * kinds.size(); round++) {
      Supplier<String> value = kinds.get(round % kinds.size());
      var tail = new ArrayList<TailEntry>();
      for (int left = 1 + dice.nextInt(6); left > 0; left--) {
        tail.add(entry(spec, tail.size() + 1, dense.some("\n", 60, () -> line(value.get()))));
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
      assertThat(entry(DenseValues.spec("folded@2"), 1, line("\"t\":\"" + text + '"')).lines())
          .allMatch(lines -> lines.excess() == 0, text);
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
