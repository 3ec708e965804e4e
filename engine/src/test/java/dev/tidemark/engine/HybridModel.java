package dev.tidemark.engine;

import dev.tidemark.api.Row;
import dev.tidemark.api.SearchRequest;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The vector's side of a hybrid search, the slow and obvious way. */
final class HybridModel {
  private final SearchRequest request;
  private final Map<String, Row> rows;
  private final int most;

  /** The rows that pass the filters and {@code min_similarity}, the nearest first. */
  private final List<String> passing;

  HybridModel(SearchRequest request, Map<String, Row> rows) {
    this.request = request;
    this.rows = rows;
    most = request.vector().nearest() == 0 ? 50 : request.vector().nearest();
    Double least = request.vector().minSimilarity();
    passing =
        rows.keySet().stream()
            .filter(id -> Model.passesFilters(rows.get(id), request))
            .filter(id -> rows.get(id).values().containsKey("look"))
            .filter(id -> least == null || cosine(id) >= least.floatValue())
            .sorted()
            .sorted(Comparator.comparingDouble(id -> -cosine(id)))
            .toList();
  }

  /** The rows that match by their vectors and pass the filters. */
  List<String> near() {
    float least = Objects.requireNonNullElse(request.vector().minSimilarity(), 0.5).floatValue();
    return passing.stream().filter(id -> cosine(id) >= least).toList();
  }

  /** The rows that match if the filters leave no other. */
  List<String> lastResort() {
    if (passing.isEmpty()) {
      return passing;
    }
    var shown = new BigDecimal(Float.toString(cosine(passing.getFirst())));
    float least = Math.min(0.9f, shown.setScale(1, RoundingMode.FLOOR).floatValue());
    return passing.stream().filter(id -> cosine(id) >= least).toList();
  }

  Stream<String> fused(List<String> byWords, List<String> near) {
    List<String> byVector = passing.stream().limit(most).toList();
    List<String> best = byWords.stream().limit(most).toList();
    var scores = new HashMap<String, Float>();
    Stream.concat(best.stream(), near.stream().filter(byVector::contains))
        .forEach(id -> scores.put(id, scoreIn(best, id) + scoreIn(byVector, id)));
    Stream<String> first =
        scores.keySet().stream().sorted().sorted(Comparator.comparingDouble(id -> -scores.get(id)));
    return Stream.of(first, byWords.stream(), near.stream()).flatMap(ids -> ids).distinct();
  }

  private static float scoreIn(List<String> side, String id) {
    return side.contains(id) ? 1f / (61 + side.indexOf(id)) : 0;
  }

  private float cosine(String id) {
    return Model.score(rows.get(id), request);
  }
}
