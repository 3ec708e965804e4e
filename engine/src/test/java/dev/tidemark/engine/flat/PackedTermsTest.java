package dev.tidemark.engine.flat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.engine.analysis.Dictionary;
import dev.tidemark.engine.analysis.TypoAutomaton;
import dev.tidemark.engine.analysis.Typos;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedTermsTest {
  private static final List<String> LETTERS = List.of("a", "a", "b", "c", "é", "椅");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anAutomatonAcceptsWhatItDoesOfAPlainDictionary() {
    List<String> words = Stream.generate(this::word).limit(9_000).toList();
    PackedTerms packed = PackedTerms.EMPTY;
    for (int from = 0; from < 9_000; from += 3_000) {
      packed = with(packed, words.subList(from, from + 3_000));
    }
    Dictionary plain = dictionary(words);
    int found = 0;
    for (int i = 0; i < 600; i++) {
      String whole = words.get(i);
      String word = whole.substring(0, Math.min(whole.length(), 40));
      List<Typos> kinds = List.of(Typos.one(word, true), Typos.later(word, false), Typos.two(word));
      var typos = new TypoAutomaton(List.of(kinds.get(i % kinds.size())));
      var expected = new ArrayList<String>();
      typos.scan(plain, (_, t) -> expected.add(new String(plain.term(t), UTF_8)));
      Dictionary accepted = packed.acceptedBy(typos);
      Stream<byte[]> terms = IntStream.range(0, accepted.size()).mapToObj(accepted::term);
      assertThat(terms.map(term -> new String(term, UTF_8)).toList()).as(word).isEqualTo(expected);
      found += expected.size();
    }
    assertThat(found).isGreaterThan(5_000);
  }

  @Test
  void aTermTakesLittleMoreThanWhatItsNeighbourLacks() {
    List<String> words = IntStream.range(1_000, 9_000).mapToObj(n -> "catalogue" + n).toList();
    PackedTerms packed = with(PackedTerms.EMPTY, words);
    assertThat(packed.bytes()).isLessThan(3L * words.size());
    assertThat(packed.with(dictionary(words), _ -> true, packed.bytes())).isNotNull();
    assertThat(packed.with(dictionary(List.of("sofa")), _ -> true, packed.bytes())).isNull();
    assertThat(packed.with(dictionary(List.of("sofa")), _ -> false, packed.bytes())).isNotNull();
  }

  private static PackedTerms with(PackedTerms known, List<String> words) {
    return requireNonNull(known.with(dictionary(words), _ -> true, Long.MAX_VALUE));
  }

  private static Dictionary dictionary(List<String> words) {
    Stream<byte[]> terms = words.stream().distinct().map(word -> word.getBytes(UTF_8));
    return Dictionary.of(terms.sorted(Arrays::compareUnsigned).toList());
  }

  /** Some share more bytes, or have more of their own, than an entry's first byte can say. */
  private String word() {
    String start = random.nextInt(4) == 0 ? "ab".repeat(random.nextInt(6, 11)) : "";
    int letters = random.nextInt(1, random.nextInt(20) == 0 ? 300 : 9);
    return start
        + random.ints(letters, 0, LETTERS.size()).mapToObj(LETTERS::get).collect(joining());
  }
}
