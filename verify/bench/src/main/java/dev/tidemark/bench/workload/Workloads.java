package dev.tidemark.bench.workload;

import dev.tidemark.api.Json;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes a workload from a name, a scale and changed settings. */
public final class Workloads {
  public static final String LOAD = "load";

  private static final String BASE = "tidewell";
  private static final String LIKE = "like";
  private static final String SCALE = "scale";

  private Workloads() {}

  /**
   * A workload with all its settings.
   *
   * @param name of a built-in workload, or the path of a JSON file. Either lists what differs from
   *     {@code tidewell}, or from the workload that it is {@code like}.
   * @param scale multiplies nodes, workers, collections and rates. Null takes the workload's own
   *     {@code scale}, or else 1.
   * @param settings applied last, by dotted key, such as {@code searches.rate}. {@link #LOAD}
   *     multiplies both rates.
   * @throws IllegalArgumentException naming the setting at fault
   */
  public static Workload of(String name, @Nullable Double scale, Map<String, String> settings) {
    if (scale != null && !(scale > 0)) {
      throw new IllegalArgumentException("the scale must be above 0");
    }
    try {
      ObjectNode named = read(name);
      ObjectNode tree = read(BASE);
      if (named.has(LIKE)) {
        overlay(tree, read(named.remove(LIKE).asString()));
      }
      overlay(tree, named);
      tree.remove(SCALE);
      scale(tree, scale != null ? scale : named.path(SCALE).asDouble(1));
      settings.forEach((key, value) -> set(tree, key, value));
      scaleRates(tree, tree.path(LOAD).asDouble(1));
      tree.remove(LOAD);
      return Json.read(Json.write(tree), Workload.class);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("workload: " + e.getOriginalMessage(), e);
    } catch (TidemarkException e) {
      throw new IllegalArgumentException("workload: " + e.getMessage(), e);
    }
  }

  private static void overlay(ObjectNode tree, ObjectNode differences) {
    for (Map.Entry<String, JsonNode> section : differences.properties()) {
      if (section.getValue() instanceof ObjectNode changes) {
        tree.withObjectProperty(section.getKey()).setAll(changes);
      } else {
        tree.set(section.getKey(), section.getValue());
      }
    }
  }

  private static ObjectNode read(String name) {
    try (InputStream builtIn = Workloads.class.getResourceAsStream(name + ".json")) {
      byte[] json = builtIn != null ? builtIn.readAllBytes() : Files.readAllBytes(Path.of(name));
      return Json.MAPPER.readValue(json, ObjectNode.class);
    } catch (IOException e) {
      throw new IllegalArgumentException(name + " is no built-in workload or readable file", e);
    }
  }

  private static void scale(ObjectNode tree, double scale) {
    scaleCount(tree.withObjectProperty("cluster"), "nodes", scale, tree.at("/data/copies").asInt());
    scaleCount(tree.withObjectProperty("cluster"), "workers", scale, 1);
    scaleCount(tree.withObjectProperty("data"), "collections", scale, 1);
    scaleRates(tree, scale);
  }

  private static void scaleRates(ObjectNode tree, double scale) {
    for (String section : List.of("searches", "seals")) {
      tree.withObjectProperty(section)
          .put("rate", tree.path(section).path("rate").asDouble() * scale);
    }
  }

  private static void scaleCount(ObjectNode section, String key, double scale, int least) {
    section.put(key, Math.max(least, Math.round(section.path(key).asInt() * scale)));
  }

  private static void set(ObjectNode tree, String key, String value) {
    List<String> path = List.of(key.split("\\.", -1));
    ObjectNode parent = tree;
    for (String step : path.subList(0, path.size() - 1)) {
      parent = parent.withObjectProperty(step);
    }
    if (parent.path(path.getLast()).isString()) {
      parent.put(path.getLast(), value);
    } else {
      parent.set(path.getLast(), Json.MAPPER.readTree(value));
    }
  }
}
