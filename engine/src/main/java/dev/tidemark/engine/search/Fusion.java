package dev.tidemark.engine.search;

import dev.tidemark.api.Hit;
import dev.tidemark.engine.Matches;
import dev.tidemark.engine.Ordering;
import dev.tidemark.engine.Partial.Ranked;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.SortableBytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Scores a hybrid search's hits by reciprocal rank fusion, which needs no scale that words and
 * cosines share.
 *
 * <p>Only a fixed number of the best by words are fused with the near rows, and the others follow
 * them all. If the lists grew with the page, a row that is deep in both would rise onto a page that
 * had been shown already ({@code HybridSearchTest}).
 */
final class Fusion {
  /** A hit scores 1 / (this + its place) on each side. */
  private static final int DAMPING = 60;

  private Fusion() {}

  /** Each of these hits once, in no order. {@code byWords} are in theirs. */
  static List<Ranked> of(Query query, List<Ranked> byWords, List<Ranked> near) {
    Map<String, Integer> places = query.loosening().neighbours().places();
    int fusedRows = query.fusedRows();
    var fused = new HashMap<String, Ranked>();
    for (Ranked hit : near) {
      fused.put(hit.hit().id(), scored(query, hit, byVector(places, hit, fusedRows)));
    }
    for (int place = 0; place < byWords.size(); place++) {
      Ranked hit = byWords.get(place);
      if (hit.hit().score() <= Matches.NEAR_ONLY_SCORE + 1) {
        fused.put(hit.hit().id(), scored(query, hit, scoreAt(fusedRows + place)));
      } else if (place < fusedRows) {
        float score = scoreAt(place) + byVector(places, hit, fusedRows);
        fused.put(hit.hit().id(), scored(query, hit, score));
      } else {
        fused.putIfAbsent(hit.hit().id(), scored(query, hit, scoreAt(place)));
      }
    }
    return new ArrayList<>(fused.values());
  }

  private static float byVector(Map<String, Integer> places, Ranked hit, int fusedRows) {
    Integer place = places.get(hit.hit().id());
    return place == null ? 0 : scoreAt(Math.min(place, fusedRows - 1));
  }

  private static float scoreAt(int place) {
    return 1f / (DAMPING + 1 + place);
  }

  /** In an order without the score the places say nothing of the words, so no hit has one. */
  private static Ranked scored(Query query, Ranked ranked, float score) {
    Hit hit = ranked.hit();
    Ordering ordering = query.ordering();
    Ordering.Parts parts = ordering.parts(ranked.position());
    int key = ordering.scoreKey();
    if (key >= 0) {
      parts.values().set(key, SortableBytes.of((double) score));
    }
    return new Ranked(
        ordering.position(parts),
        new Hit(hit.id(), key < 0 ? 0 : score, hit.row(), hit.highlight()),
        ranked.group());
  }
}
