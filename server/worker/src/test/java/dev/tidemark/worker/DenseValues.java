package dev.tidemark.worker;

import static java.util.stream.Collectors.joining;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Random fields for a row of {@link #spec}, as JSON. */
final class DenseValues {
  private final Random dice;

  /** Each is as much to index for its length as we could think of. */
  final List<Supplier<String>> kinds;

  DenseValues(Random dice) {
    this.dice = dice;
    kinds =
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
            () -> "\"v\":[1," + dice.nextInt(9) + "]");
  }

  static CollectionSpec spec(String analyzer) {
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

  private String text(String between, Supplier<String> word) {
    return "\"t\":\"" + some(between, 300, word) + '"';
  }

  String some(String between, int most, Supplier<String> each) {
    return Stream.generate(each).limit(1 + dice.nextInt(most)).collect(joining(between));
  }

  private String of(int first, int count) {
    return Character.toString(first + dice.nextInt(count));
  }
}
