package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.Batch;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;

/** The planner, as its shell sees it. */
public final class Leader {
  /** The planner's only ways to act. Neither may call back into it. */
  public interface Io {
    void append(Batch batch);

    void send(String peer, ToPeer message);
  }

  public Leader(Catalog committed, PlannerSettings settings, Io io, long nowMs) {}

  public void connected(String peer) {}

  public void disconnected(String peer) {}

  public void receive(String peer, FromPeer message) {}

  public <R> void call(Call<R> call, Responder<R> responder) {
    responder.refuse(
        new TidemarkException(ErrorCode.UNAVAILABLE, "the planner is not written yet"));
  }

  public void committed() {}

  public void advance(long nowMs) {}
}
