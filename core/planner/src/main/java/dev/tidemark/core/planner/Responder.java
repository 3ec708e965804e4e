package dev.tidemark.core.planner;

import dev.tidemark.model.TidemarkException;

/** Takes the one answer to a call. */
public interface Responder<R> {
  void reply(R value);

  void refuse(TidemarkException refusal);
}
