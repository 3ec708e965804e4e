package dev.tidemark.tools.model;

import dev.tidemark.api.Json;
import dev.tidemark.sim.reference.Action;
import dev.tidemark.sim.reference.Line;
import dev.tidemark.sim.reference.Schema;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ObjectNode;

/** The JSON that the trials send. */
final class Bodies {
  private Bodies() {}

  static String of(Map<String, ?> keys) {
    return Json.REPLIES.writeValueAsString(keys);
  }

  static String create(Action.Create create) {
    return of(
        create.opaque()
            ? Map.of("shards", create.shards(), "engine", ListEngine.NAME, "settings", Map.of())
            : Map.of("shards", create.shards(), "fields", Schema.inOrder(Schema.FIRST)));
  }

  static String draft(Action.CreateDraft draft) {
    var body = new LinkedHashMap<String, Object>();
    body.put("from", draft.copy() ? "current" : "empty");
    body.put("follow", draft.follow());
    if (draft.shards() != null) {
      body.put("shards", draft.shards());
    }
    if (draft.fields() != null) {
      body.put("fields", Schema.inOrder(draft.fields()));
    }
    if (draft.analyzer() != null) {
      body.put("indexes", Map.of(Schema.TITLE, Map.of("analyzer", draft.analyzer())));
    }
    return of(body);
  }

  static String publish(Action.Publish publish) {
    var body = new LinkedHashMap<String, Object>();
    if (publish.discardChanges()) {
      body.put("discard_changes", true);
    }
    if (publish.discardRevisions()) {
      body.put("discard_revisions", true);
    }
    if (publish.expectSaved() != null) {
      body.put("expect_saved", publish.expectSaved());
    }
    if (publish.anyShare()) {
      body.put("min_rows_share", 0);
    }
    return of(body);
  }

  static List<Map<String, Object>> filter(Line.Condition condition) {
    var filter = new LinkedHashMap<String, Object>();
    filter.put("field", condition.field());
    if (condition.field().equals(Schema.STOCK)) {
      filter.put("gte", new BigDecimal(condition.operand()));
    } else {
      filter.put("eq", condition.operand());
    }
    return List.of(filter);
  }

  static String rows(List<Line> lines) {
    return lines.stream().map(line -> row(line).toString()).collect(Collectors.joining("\n"));
  }

  private static ObjectNode row(Line line) {
    ObjectNode row = Json.REPLIES.createObjectNode().put("id", line.id());
    if (line.kind() != Line.Kind.PUT) {
      row.put(line.kind().keepsOtherFields() ? "_patch" : "_delete", true);
    }
    if (line.kind() == Line.Kind.UPSERT) {
      row.put("_upsert", true);
    }
    if (line.revision() != 0) {
      row.put("_revision", line.revision());
    }
    if (line.condition() != null) {
      row.putPOJO("_if", filter(line.condition()));
    }
    line.values()
        .forEach(
            (field, value) -> {
              if (value.equals(Line.REMOVE)) {
                row.putNull(field);
              } else if ("long".equals(Schema.FIRST.get(field))) {
                row.put(field, Long.parseLong(value));
              } else {
                row.put(field, value);
              }
            });
    return row;
  }
}
