package dev.tidemark.core.write;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A changing call on its way through a node.
 *
 * <ol>
 *   <li>It is not passed on if its caller has hung up.
 *   <li>A refusal is final only once no attempt can overturn it. A twin may wait in a paused worker
 *       or on another node, and be valid by the time that it is read. So the node fences the call
 *       and asks once more, which finds a twin that came before the fence. See {@code PassageTest}.
 *   <li>A client's own token is the client's to renew, and to fence if it gives up. For a call
 *       without one, the node does both.
 * </ol>
 */
record Passage<R>(
    Arrival arrival,
    BiConsumer<WriteToken, Outcome<R>> attempt,
    Consumer<Outcome<Call.Fenced>> fence,
    Outcome<R> outcome) {

  void send(WriteToken token) {
    arrival
        .caller()
        .hasHungUp(
            gone -> {
              if (gone) {
                giveUp("the client has hung up");
              } else {
                attempt.accept(token, new Outcome<>(outcome.done(), why -> refused(token, why)));
              }
            });
  }

  private void refused(WriteToken token, TidemarkException why) {
    if (why.code().judgesTheCall()) {
      fenceThen(() -> confirm(token, why), outcome.refused());
    } else if (arrival.token() != null) {
      outcome.refused().accept(why);
    } else {
      standIn(why);
    }
  }

  private void confirm(WriteToken fenced, TidemarkException refusal) {
    Consumer<TidemarkException> refusedAgain =
        why -> {
          switch (why.code()) {
            case STALE_TOKEN -> outcome.refused().accept(refusal);
            case EXPIRED_TOKEN -> giveUp(why.getMessage());
            default -> outcome.refused().accept(why);
          }
        };
    attempt.accept(fenced, new Outcome<>(outcome.done(), refusedAgain));
  }

  private void standIn(TidemarkException why) {
    WriteToken fresh = why.freshToken();
    if (fresh == null) {
      if (why.code().leavesDoubt()) {
        fenceThen(() -> {}, _ -> {});
      }
      outcome.refused().accept(why);
    } else if (why.code() == ErrorCode.EXPIRED_TOKEN) {
      // The client may have sent a twin to another node, and the catalog has forgotten it by now.
      giveUp(why.getMessage());
    } else if (arrival.caller().wasLeftUnread()) {
      // A proxy may keep the connection open for a client that went on to make that very change.
      giveUp(why.getMessage() + ", and the call waited for this node meanwhile: send it again");
    } else {
      send(fresh);
    }
  }

  /** A fence holds whether or not its collection exists. */
  private void fenceThen(Runnable fenced, Consumer<TidemarkException> failed) {
    fence.accept(
        new Outcome<>(
            _ -> fenced.run(),
            why -> {
              if (why.code() == ErrorCode.NOT_FOUND) {
                fenced.run();
              } else {
                failed.accept(why);
              }
            }));
  }

  private void giveUp(String why) {
    outcome.refused().accept(new TidemarkException(ErrorCode.UNAVAILABLE, why));
  }
}
