package dev.tidemark.core.catalog;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.WriteLog;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * A catalog with its tails' lines taken out, since those are many and are stored in their own way.
 *
 * @param logs those that are not empty, each by a key that is part of the snapshots' format
 */
public record SplitImage(CatalogImage rest, Map<String, WriteLog> logs) {
  /** Below feature level 3 the lines stay where they are, since 0.6.0 must find them there. */
  public static SplitImage of(CatalogImage whole) {
    if (whole.level() < FeatureLevels.THIRD) {
      return new SplitImage(whole, Map.of());
    }
    var logs = new HashMap<String, WriteLog>();
    CatalogImage rest =
        map(
            whole,
            (key, state) -> {
              if (state.tail().isEmpty()) {
                return state;
              }
              logs.put(key, state.tail().log());
              return state.with(WriteLog.empty());
            });
    return new SplitImage(rest, logs);
  }

  public CatalogImage whole() {
    return map(
        rest,
        (key, state) -> {
          WriteLog log = logs.get(key);
          return log == null ? state : state.with(log);
        });
  }

  private static CatalogImage map(
      CatalogImage image, BiFunction<String, CollectionState, CollectionState> change) {
    return image.with(
        image.collections().stream().map(it -> change.apply(it.spec().name(), it)).toList(),
        image.dropped().stream()
            .map(
                it ->
                    new DroppedCollection(
                        change.apply(it.name() + "#" + it.id(), it.state()), it.keptUntil()))
            .toList());
  }
}
