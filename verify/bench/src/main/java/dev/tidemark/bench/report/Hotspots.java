package dev.tidemark.bench.report;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What single collections went through, by collection and then by second.
 *
 * @param entries how many it had, at each second in which a generator saw that change
 * @param underWay its searches that were under way when a generator shed one. Only the collection
 *     with the most is given, since the others were shed for it.
 */
public record Hotspots(
    Map<String, NavigableMap<Integer, Integer>> entries,
    Map<String, NavigableMap<Integer, Integer>> underWay) {
  public static final Hotspots NONE = new Hotspots(Map.of(), Map.of());

  private static final int SHOWN = 3;

  Hotspots plus(Hotspots other) {
    return new Hotspots(
        Merge.maps(new TreeMap<>(entries), other.entries, (first, _) -> first),
        Merge.maps(new TreeMap<>(underWay), other.underWay, (first, _) -> first));
  }

  String text() {
    return peaks("most entries", entries) + peaks("under way when searches were shed", underWay);
  }

  private static String peaks(String title, Map<String, NavigableMap<Integer, Integer>> series) {
    record Peak(String collection, Map.Entry<Integer, Integer> at) {}
    return series.isEmpty()
        ? ""
        : series.entrySet().stream()
            .map(
                each ->
                    new Peak(
                        each.getKey(),
                        Collections.max(each.getValue().entrySet(), Map.Entry.comparingByValue())))
            .sorted(Comparator.comparing((Peak peak) -> peak.at().getValue()).reversed())
            .limit(SHOWN)
            .map(
                peak ->
                    "%d of %s in second %d"
                        .formatted(peak.at().getValue(), peak.collection(), peak.at().getKey()))
            .collect(Collectors.joining(", ", title + ": ", "\n"));
  }
}
