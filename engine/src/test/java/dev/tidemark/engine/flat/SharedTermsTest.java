package dev.tidemark.engine.flat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.StoredObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every row of an index here has the same text, so that its terms are small beside its rows. */
class SharedTermsTest {
  private static final String FOLDED = "folded@2";

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(strings = {FOLDED, "english", "standard"})
  void aWordHasTheSameVariantsWithIt(String analyzer) {
    List<TextIndex> indexes = Stream.generate(() -> index(analyzer, 150, 2_000)).limit(3).toList();
    SharedTerms shared = SharedTerms.NONE.of(indexes.subList(0, 2)).of(indexes.subList(1, 3));
    int found = 0;
    for (TextIndex index : indexes.subList(1, 3)) {
      assertThat(shared.covers(index)).isTrue();
      for (int i = 0; i < 300; i++) {
        String word = word();
        List<String> alone = variants(word, i % 2 == 0, analyzer, index, SharedTerms.NONE);
        assertThat(variants(word, i % 2 == 0, analyzer, index, shared)).as(word).isEqualTo(alone);
        found += alone.size();
      }
    }
    assertThat(found).isGreaterThan(500);
  }

  @Test
  void itStaysWithinItsChargeAndForgetsIndexesThatHaveGone() {
    var indexes = new ArrayList<>(List.of(index(FOLDED, 20, 1_500), index(FOLDED, 20, 1_500)));
    SharedTerms shared = SharedTerms.NONE;
    for (int i = 0; i < 20; i++) {
      TextIndex gone = indexes.removeFirst();
      indexes.add(index(FOLDED, 20, 1_500));
      shared = shared.of(List.copyOf(indexes));
      long length = indexes.stream().mapToLong(TextIndex::byteSize).sum();
      assertThat(shared.terms.bytes()).isLessThanOrEqualTo(length / StoredObject.BYTES_PER_MARK);
      assertThat(indexes).allMatch(shared::covers);
      assertThat(shared.covers(gone)).isFalse();
    }
    assertThat(shared.of(indexes)).isSameAs(shared);
    assertThat(shared.of(List.of()).terms.bytes()).isZero();
  }

  @Test
  void anIndexWhoseTermsDoNotFitIsLeftOut() {
    TextIndex wordy = index(FOLDED, 1_000, 1);
    assertThat(SharedTerms.NONE.of(List.of(wordy)).covers(wordy)).isFalse();
  }

  private static List<String> variants(
      String word, boolean unfinished, String analyzer, TextIndex index, SharedTerms shared) {
    var vocabulary =
        new Vocabulary(
            TermCounts.NONE, new LazySharedTerms(List.of(), shared), List.of(), new SearchCache());
    var found = new ArrayList<String>();
    new Variants(
            word,
            null,
            Analysis.named(analyzer),
            Variants.Reach.TYPOS_OF_FORMS,
            unfinished ? word : null,
            vocabulary)
        .find(
            index,
            (closeness, place) -> found.add(closeness + new String(index.textAt(place), UTF_8)));
    return found;
  }

  private TextIndex index(String analyzer, int words, int rows) {
    var label =
        new IndexLabel(
            Field.of("title", FieldType.TEXT),
            IndexSettings.Text.named(analyzer),
            0,
            0,
            rows,
            false);
    Object text = Stream.generate(this::word).limit(words).collect(joining(", "));
    byte[] bytes = new FlatEngine().writeIndex(label, Collections.nCopies(rows, text), false);
    return (TextIndex) IndexObject.read(ByteBuffer.wrap(bytes));
  }

  private String word() {
    String letters = "aaabbbs1";
    return random
        .ints(random.nextInt(4, 10), 0, letters.length())
        .mapToObj(at -> letters.substring(at, at + 1))
        .collect(joining());
  }
}
