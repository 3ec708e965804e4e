package dev.tidemark.engine.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Operations;
import org.junit.jupiter.api.Test;

/** Words of few different letters have every kind of edit, overlapping in every way. */
class TyposTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<String> terms =
      Stream.generate(this::word).limit(3_000).distinct().sorted().toList();
  private final Dictionary dictionary =
      Dictionary.of(terms.stream().map(term -> term.getBytes(UTF_8)).toList());

  @Test
  void aScanFindsWhatLucenesAutomatonAccepts() {
    for (int i = 0; i < 200; i++) {
      String word = word() + word().charAt(0);
      Automaton one = new LevenshteinAutomata(word, true).toAutomaton(1);
      Automaton two =
          new LevenshteinAutomata(word.substring(1), true).toAutomaton(2, word.substring(0, 1));
      assertThat(scan(Typos.one(word, false))).as(word).isEqualTo(accepted(one, false));
      assertThat(scan(Typos.one(word, true))).as(word).isEqualTo(accepted(one, true));
      assertThat(scan(Typos.two(word))).as(word).isEqualTo(accepted(two, false));
    }
  }

  private List<String> scan(Typos typos) {
    var found = new ArrayList<String>();
    new TypoAutomaton(List.of(typos)).scan(dictionary, (_, t) -> found.add(terms.get(t)));
    return found;
  }

  private List<String> accepted(Automaton automaton, boolean byStart) {
    return terms.stream()
        .filter(
            term ->
                IntStream.rangeClosed(byStart ? 0 : term.length(), term.length())
                    .anyMatch(end -> Operations.run(automaton, term.substring(0, end))))
        .toList();
  }

  private String word() {
    var word = new StringBuilder();
    random.ints(1 + random.nextInt(8), 0, 5).forEach(letter -> word.append("abéè機".charAt(letter)));
    return word.toString();
  }
}
