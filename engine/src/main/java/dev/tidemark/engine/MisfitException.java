package dev.tidemark.engine;

import dev.tidemark.model.TidemarkException;
import java.io.IOException;

/** Something that a collection has saved means nothing under a draft's fields. */
public final class MisfitException extends IOException {
  private static final long serialVersionUID = 1;

  MisfitException(String what, TidemarkException why) {
    super(what + " does not fit the draft's fields: " + why.getMessage(), why);
  }
}
