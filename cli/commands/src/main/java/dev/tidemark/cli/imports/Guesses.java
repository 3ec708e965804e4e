package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads unclear numbers and dates by all the clear ones so far. A look at a stream sees only its
 * first rows, so a later value can show that an earlier one was misread. The import then stops and
 * names both ({@code MisreadsTest}).
 */
final class Guesses {
  private record Guess(String text, Object reading, Function<Conventions, @Nullable Object> read) {}

  private final Supplier<Conventions> surveyed;
  private final Conventions seen = new Conventions(Map.of());

  private Conventions foreseen = new Conventions(Map.of());
  private @Nullable Conventions both;

  /** The first of each kind of unclear value. The others of its kind were read as it was. */
  private final Map<List<Object>, Guess> made = new LinkedHashMap<>();

  /** {@code surveyed} may read the whole file, so it is asked only about an unclear value. */
  Guesses(Supplier<Conventions> surveyed) {
    this.surveyed = surveyed;
  }

  /**
   * How to read an unclear value, or null if nothing tells.
   *
   * @param kind tells apart the values of one field for which {@code read} may differ
   */
  <T> @Nullable T guess(
      String field, Object kind, String text, Function<Conventions, @Nullable T> read) {
    T reading = read.apply(all());
    if (reading != null) {
      made.computeIfAbsent(List.of(field, kind), _ -> new Guess(text, reading, read::apply));
    }
    return reading;
  }

  void proved(String field, DecimalMark mark, String text) {
    if (seen.add(field, mark)) {
      review(text, "--decimal point or --decimal comma");
    }
  }

  void proved(String field, Dates.Order order, String text) {
    if (seen.add(field, order)) {
      review(text, "--dates dmy or --dates mdy");
    }
  }

  /** Takes in what rows that are yet to be read will prove. Each is reviewed at its turn. */
  void learn(Conventions more) {
    foreseen = foreseen.and(more);
    both = null;
  }

  private void review(String proof, String flags) {
    both = null;
    for (Guess guess : made.values()) {
      if (!Objects.equals(guess.read().apply(all()), guess.reading())) {
        throw Checks.bad(
            "%s shows that the earlier %s may have been misread: import again with %s"
                .formatted(Checks.quote(proof), Checks.quote(guess.text()), flags));
      }
    }
  }

  private Conventions all() {
    if (both == null) {
      both = surveyed.get().and(foreseen).and(seen);
    }
    return both;
  }
}
