package dev.tidemark.engine.flat;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.engine.Engine;
import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.StoredObject;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What format 6 adds to a text index. {@code LargeVocabularyTest} searches such indexes. */
class TextGuidesTest {
  private static final int ROWS = 1_100;
  private static final IndexLabel LABEL =
      new IndexLabel(
          Field.of("title", FieldType.TEXT),
          new IndexSettings.Text("folded", 2),
          0,
          0,
          ROWS,
          false);

  private final FlatEngine engine = new FlatEngine();

  @ParameterizedTest
  @CsvSource({
    "0, 1, a, ''",
    "1, 3, abcdefghijklmnopqrstuvwxyz, s",
    "1, 30, ab, ''",
    "2, 12, 0123456789, ''",
    "8, 5, abcde, ing",
    "100, 4, abcdef, ''"
  })
  void theyAddAQuarterAtMost(int words, int letters, String alphabet, String ending) {
    List<Object> texts = texts(words, letters, alphabet, ending);
    int plain = IndexObject.write(LABEL, texts, false, IndexObject.FORMAT).length;
    byte[] guided = engine.writeIndex(LABEL, texts, false);
    assertThat(guided.length).isLessThanOrEqualTo(plain + plain / 4);
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 20000", "6, 1", "6, 20000"})
  void runsOfAnySizeGiveTheSameBytes(int format, long runBytes) {
    List<Object> texts = texts(8, 5, "abcde", "");
    SpillOutput atOnce = Scratch.HEAP.newOutput();
    SpillOutput inRuns = Scratch.HEAP.newOutput();
    new TextIndexWriter(atOnce, "english", ROWS, format).write(texts, Engine.EarlierIndexes.NONE);
    new TextIndexWriter(inRuns, "english", ROWS, format)
        .withRunsOf(runBytes)
        .write(texts, Engine.EarlierIndexes.NONE);
    assertThat(inRuns.read()).isEqualTo(atOnce.read());
  }

  @Test
  void aPipelinesAreChecked() {
    List<Object> texts = texts(8, 5, "abcde", "");
    byte[] guided = engine.writeIndex(LABEL, texts, false);
    assertThat(IndexObject.formatOf(ByteBuffer.wrap(guided))).isEqualTo(6);
    engine.checkIndex(LABEL, ByteBuffer.wrap(guided), texts);
    guided[guided.length - 100] ^= 1;
    assertThatThrownBy(() -> engine.checkIndex(LABEL, ByteBuffer.wrap(guided), texts))
        .hasMessageContaining("does not suit its rows");
  }

  /** Stored indexes are read as today's are written, so other bytes need another format. */
  @Test
  void theirBytesAreFrozen() {
    byte[] guided = engine.writeIndex(LABEL, texts(8, 5, "abeis1ж", ""), false);
    assertThat(StoredObject.checksum(ByteBuffer.wrap(guided))).isEqualTo(-840150270);
  }

  private static List<Object> texts(int words, int letters, String alphabet, String ending) {
    var random = new Random(1);
    Supplier<String> word =
        () ->
            random
                .ints(letters, 0, alphabet.length())
                .mapToObj(at -> alphabet.substring(at, at + 1))
                .collect(joining("", "", ending));
    return Stream.<Object>generate(() -> Stream.generate(word).limit(words).collect(joining(" ")))
        .limit(ROWS)
        .toList();
  }
}
