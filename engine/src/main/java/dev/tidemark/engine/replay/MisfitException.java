package dev.tidemark.engine.replay;

import dev.tidemark.model.TidemarkException;
import java.io.IOException;

/** Something that a collection has saved can never be given to a draft with its meaning. */
public final class MisfitException extends IOException {
  private static final long serialVersionUID = 1;

  MisfitException(String what, TidemarkException why) {
    super(what + " does not fit the draft's fields: " + why.getMessage(), why);
  }

  MisfitException(String why) {
    super(why);
  }
}
