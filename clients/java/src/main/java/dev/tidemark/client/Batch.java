package dev.tidemark.client;

import dev.tidemark.api.Json;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.Map;

/** Rows, patches and deletes that are saved as one atomic change, and take effect in order. */
public final class Batch {
  private final ByteArrayOutputStream lines = new ByteArrayOutputStream();

  /** Replaces the whole row. */
  public Batch put(String id, Map<String, ?> fields) {
    var row = new LinkedHashMap<String, Object>(fields);
    row.put("id", id);
    lines.writeBytes(Json.write(row));
    lines.write('\n');
    return this;
  }

  public Batch delete(String id) {
    return put(id, Map.of("_delete", true));
  }

  /** Changes only these fields, and removes those that are null. It makes no row. */
  public Batch patch(String id, Map<String, ?> fields) {
    return put(id, with(fields, "_patch", true));
  }

  /** As {@link #patch}, but makes a row of these fields if there is none. */
  public Batch upsert(String id, Map<String, ?> fields) {
    return patch(id, with(fields, "_upsert", true));
  }

  /** As {@link #put}, unless the row already has this revision or a higher one. */
  public Batch put(String id, long revision, Map<String, ?> fields) {
    return put(id, with(fields, "_revision", revision));
  }

  public Batch patch(String id, long revision, Map<String, ?> fields) {
    return patch(id, with(fields, "_revision", revision));
  }

  public Batch upsert(String id, long revision, Map<String, ?> fields) {
    return upsert(id, with(fields, "_revision", revision));
  }

  public Batch delete(String id, long revision) {
    return put(id, revision, Map.of("_delete", true));
  }

  private static Map<String, ?> with(Map<String, ?> fields, String key, Object value) {
    var line = new LinkedHashMap<String, Object>(fields);
    line.put(key, value);
    return line;
  }

  public int sizeInBytes() {
    return lines.size();
  }

  public byte[] toJsonLines() {
    return lines.toByteArray();
  }
}
