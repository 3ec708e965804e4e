package dev.tidemark.bench.workload;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One generator's share of a workload: the collections whose number leaves {@code index - 1} when
 * divided by {@code count}. It loads, writes, searches and checks those alone.
 */
public record Part(int index, int count) {
  public static final Part WHOLE = new Part(1, 1);

  public Part {
    if (index < 1 || index > count) {
      throw new IllegalArgumentException("a part is written I/N, with I from 1 to N");
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Part parse(String text) {
    String[] sides = text.split("/", -1);
    return new Part(Integer.parseInt(sides[0]), sides.length == 2 ? Integer.parseInt(sides[1]) : 0);
  }

  public boolean owns(int number) {
    return number % count == index - 1;
  }

  /** The items whose places in the list it owns. */
  public <T> List<T> of(List<T> items) {
    return IntStream.range(0, items.size()).filter(this::owns).mapToObj(items::get).toList();
  }

  @JsonValue
  @Override
  public String toString() {
    return index + "/" + count;
  }
}
