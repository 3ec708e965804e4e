package dev.tidemark.bench.patches;

import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.typing.Shop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The benchmark's own record of every row's price and stock. Any thread may add to it. Answers are
 * judged afterwards, each against the rows as they were at its {@code through}.
 */
final class PriceRecord {
  private record Saved(long change, PatchBatch batch) {}

  /** {@code search} is null if only the values of its hits are to be checked. */
  private record Answer(@Nullable Shopping search, SearchResponse response) {}

  private final double[] prices;
  private final boolean[] stock;
  private final int[] categories;
  private final int[] colours;
  private final Map<Integer, Queue<Integer>> rowsByWord = new ConcurrentHashMap<>();
  private final Queue<Saved> saved =
      new PriorityBlockingQueue<>(1, Comparator.comparingLong(Saved::change));
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();

  PriceRecord(int rows) {
    prices = new double[rows];
    stock = new boolean[rows];
    categories = new int[rows];
    colours = new int[rows];
  }

  void loaded(int row, Shop.Item item) {
    prices[row] = item.price();
    stock[row] = item.stock();
    categories[row] = item.category();
    colours[row] = item.colour();
    IntStream.concat(IntStream.of(item.title()), IntStream.of(item.body()))
        .filter(word -> word % Shopping.WORDS_PER_SOUGHT == 0)
        .distinct()
        .forEach(
            word -> rowsByWord.computeIfAbsent(word, _ -> new ConcurrentLinkedQueue<>()).add(row));
  }

  void saved(long change, PatchBatch batch) {
    saved.add(new Saved(change, batch));
  }

  /** With its {@code search}, the total, the facets and the choice of hits are checked too. */
  void answered(@Nullable Shopping search, SearchResponse response) {
    answers.add(new Answer(search, response));
  }

  int unjudged() {
    return answers.size();
  }

  /** Counts the wrong answers since the last call. Nothing may be under way. */
  long judge() {
    var inOrder = new ArrayList<>(answers);
    answers.clear();
    inOrder.sort(Comparator.comparingLong(answer -> answer.response.through()));
    long wrong = 0;
    for (Answer answer : inOrder) {
      while (!saved.isEmpty() && saved.element().change <= answer.response.through()) {
        saved.remove().batch.patches().forEach(this::apply);
      }
      boolean right =
          answer.response.hits().stream().allMatch(this::isRight)
              && (answer.search == null || isRight(answer.search, answer.response));
      wrong += right ? 0 : 1;
    }
    return wrong;
  }

  private void apply(PatchBatch.Patch patch) {
    if (patch.price() > 0) {
      prices[patch.row()] = patch.price();
    } else {
      stock[patch.row()] = patch.stock();
    }
  }

  private boolean isRight(Hit hit) {
    int row = Shop.rowOf(hit.id());
    JsonNode json = Json.MAPPER.readTree(hit.row().bytes());
    return json.path("price").asDouble() == prices[row]
        && json.path("stock").asBoolean() == stock[row];
  }

  private boolean isRight(Shopping search, SearchResponse response) {
    var cheapest =
        new TreeSet<>(
            Comparator.<Integer>comparingDouble(row -> prices[row]).thenComparing(Shop::id));
    var byColour = new int[Shop.COLOURS];
    rowsOf(search)
        .filter(row -> stock[row] && prices[row] >= search.from() && prices[row] <= search.to())
        .forEach(
            row -> {
              byColour[colours[row]]++;
              if (cheapest.add(row) && cheapest.size() > SearchRequest.DEFAULT_LIMIT) {
                cheapest.pollLast();
              }
            });
    List<FacetCount> facet =
        IntStream.range(0, byColour.length)
            .filter(colour -> byColour[colour] > 0)
            .mapToObj(colour -> new FacetCount(Shop.keyword(colour), byColour[colour]))
            .toList();
    return response.total() == IntStream.of(byColour).sum()
        && response.hits().stream()
            .map(Hit::id)
            .toList()
            .equals(cheapest.stream().map(Shop::id).toList())
        && (search.kind() == Shopping.Kind.EVERYWHERE
            || response.facets().getOrDefault("colour", List.of()).containsAll(facet));
  }

  private IntStream rowsOf(Shopping search) {
    IntStream all = IntStream.range(0, prices.length);
    return switch (search.kind()) {
      case EVERYWHERE -> all;
      case CATEGORY -> all.filter(row -> categories[row] == search.subject());
      case WORD ->
          rowsByWord.getOrDefault(search.subject(), new ConcurrentLinkedQueue<>()).stream()
              .mapToInt(row -> row);
    };
  }
}
