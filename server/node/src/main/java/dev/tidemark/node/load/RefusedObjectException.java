package dev.tidemark.node.load;

import dev.tidemark.model.StoredObject;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A running engine was given whole files, and would not load or open them. */
public final class RefusedObjectException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient @Nullable StoredObject culprit;

  RefusedObjectException(String message) {
    this(message, null);
  }

  RefusedObjectException(String message, @Nullable StoredObject culprit) {
    super(message);
    this.culprit = culprit;
  }

  /** The object for which a view was refused, if that was found out. */
  public @Nullable StoredObject culprit() {
    return culprit;
  }
}
