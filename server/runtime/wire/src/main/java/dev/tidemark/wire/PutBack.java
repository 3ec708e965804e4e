package dev.tidemark.wire;

import dev.tidemark.model.StoredObject;
import java.util.List;

/** Objects that the store has lost, sent to the nodes that may still hold them. */
public record PutBack(List<StoredObject> objects) {
  public static final Topic<PutBack> TOPIC = Topic.of(29, PutBack.class);
}
