package dev.tidemark.node.load;

import dev.tidemark.api.Json;
import dev.tidemark.core.keeper.PinnedSnapshot;
import dev.tidemark.model.StoredObject;
import dev.tidemark.wire.NodeEvent;
import dev.tidemark.wire.NodeEvent.Kind;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A record of what the node held and when, for a fault test to check. Each event is one JSON line,
 * written straight through so that a killed process loses none.
 */
public final class EventLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EventLog.class);

  private final @Nullable OutputStream out;

  /** Appends to {@code file}, or does nothing without one. */
  public EventLog(@Nullable Path file) throws IOException {
    out = file == null ? null : new FileOutputStream(file.toFile(), true);
    write(Kind.START, null, List.of());
  }

  void log(Kind kind, StoredObject object) {
    write(kind, null, List.of(object));
  }

  public void log(Kind kind, PinnedSnapshot<?> slice) {
    if (out != null) {
      String name =
          slice.spec().name() + "/" + slice.id().shards() + "@" + slice.id().viewVersion();
      write(kind, name, kind == Kind.CLOSE ? List.of() : slice.objects());
    }
  }

  private void write(Kind kind, @Nullable String slice, List<StoredObject> objects) {
    if (out == null) {
      return;
    }
    List<String> ids = objects.stream().map(StoredObject::id).toList();
    long bytes = objects.stream().mapToLong(StoredObject::charge).sum();
    var event = new NodeEvent(System.currentTimeMillis(), kind, slice, ids, bytes);
    try {
      out.write((Json.MAPPER.writeValueAsString(event) + "\n").getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      LOG.warn("Cannot write the event log: {}", e.toString());
    }
  }

  @Override
  public void close() throws IOException {
    if (out != null) {
      out.close();
    }
  }
}
