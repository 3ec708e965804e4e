package dev.tidemark.tools.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.Json;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.Version;
import dev.tidemark.sim.reference.Action;
import dev.tidemark.sim.reference.Line;
import dev.tidemark.sim.reference.Schema;
import dev.tidemark.tools.model.Exchanges.Response;
import dev.tidemark.worker.SegmentPipeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** One trial's pipeline. It builds and uploads a change, and gives the body that submits it. */
final class Pipeline {
  private static final long CHARGE = 10_000;

  /** The name in the model of each opaque file that it has uploaded. */
  private final Map<String, String> names = new ConcurrentHashMap<>();

  /** Gives nothing if what the change needs is not there, or has gone before it could be read. */
  Optional<String> build(Action action, Exchanges http, String path, String store)
      throws InterruptedException {
    Response described = http.get(path + "/build-rules");
    Response listed = http.get(path + "/versions/current/pieces");
    if (!described.ok() || !listed.ok()) {
      return Optional.empty();
    }
    BuildRules rules = Json.REPLIES.treeToValue(described.body(), BuildRules.class);
    List<Piece> pieces =
        Json.REPLIES.treeToValue(listed.body(), Version.class).pieces().stream()
            .filter(piece -> !piece.content().isSummary())
            .toList();
    try (var builder = new SegmentPipeline(store, () -> rules)) {
      return (rules.spec().opaque()
              ? opaque(action, pieces, builder)
                  .map(change -> Map.of("collection_id", rules.spec().id(), "change", change))
              : builtIn(action, pieces, builder))
          .map(Json.REPLIES::writeValueAsString);
    } catch (IOException | InvalidObjectException | TidemarkException _) {
      return Optional.empty();
    }
  }

  private static Optional<?> builtIn(Action action, List<Piece> pieces, SegmentPipeline builder)
      throws IOException {
    if (action instanceof Action.Write write) {
      return Optional.of(builder.seal(Bodies.rows(write.lines()).getBytes(UTF_8)));
    } else if (pieces.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        action == Action.Rewrite.PIPELINE_COMPACT
            ? builder.compact(pieces.subList(pieces.size() / 3, pieces.size()))
            : builder.swap(pieces.getLast().segment(), Schema.TITLE));
  }

  private Optional<Object> opaque(Action action, List<Piece> pieces, SegmentPipeline builder)
      throws IOException {
    if (action instanceof Action.Write write) {
      Line line = write.lines().getFirst();
      String name = line.values().getOrDefault(Schema.FILE, "");
      List<?> segments = List.of(segment(name, List.of(line.id()), builder));
      return Optional.of(Map.of("type", "seal", "segments", segments));
    } else if (action instanceof Action.Merge merge) {
      var inputs = new ArrayList<Object>();
      for (String input : merge.inputs()) {
        idOf(input, pieces).ifPresent(id -> inputs.add(Map.of("segment", id, "shards", "0")));
      }
      List<?> outputs = List.of(segment(merge.output(), merge.ids(), builder));
      return inputs.size() < merge.inputs().size()
          ? Optional.empty()
          : Optional.of(Map.of("type", "compact", "inputs", inputs, "outputs", outputs));
    }
    var swap = (Action.Swap) action;
    StoredObject object = upload(swap.index(), builder);
    Map<String, ?> index =
        Map.of("field", Schema.INDEX, "settings", Map.of("opaque", Map.of()), "object", object);
    return idOf(swap.file(), pieces)
        .map(id -> Map.of("type", "swap", "segment", id, "index", index));
  }

  private Optional<Long> idOf(String name, List<Piece> pieces) {
    return pieces.stream()
        .filter(piece -> name.equals(names.get(piece.content().rows().file())))
        .map(Piece::id)
        .findFirst();
  }

  private Map<String, ?> segment(String name, List<String> ids, SegmentPipeline builder)
      throws IOException {
    StoredObject rows = upload(name + " " + String.join(" ", ids), builder);
    names.put(rows.file(), name);
    return Map.of("shards", "0", "rows", rows);
  }

  private static StoredObject upload(String text, SegmentPipeline builder) throws IOException {
    Path file = Files.createTempFile("tidemark-model", null);
    try {
      return builder.upload(Files.writeString(file, text), CHARGE);
    } finally {
      Files.delete(file);
    }
  }
}
