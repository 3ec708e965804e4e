package dev.tidemark.core.write;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.model.WriteToken;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a client's call that changes something came to this node. Times are those of {@link
 * DelayedTokenSource.Clock}.
 *
 * @param id of this request, and of no other with its key. It is not 0.
 * @param key the same for all attempts of the call
 * @param digest of its path and body, as in {@link Call.Guarded}. A write has its own.
 * @param token the client's own, if it sent one
 * @param connectedMs when its connection was accepted
 * @param readMs when the node read its head
 * @param keyIsPrivate whether the node made the key up, so that no other request can bear it
 * @param scope as in {@link Call.Guarded}
 */
public record Arrival(
    long id,
    String key,
    long digest,
    @Nullable WriteToken token,
    long connectedMs,
    long readMs,
    Caller caller,
    boolean keyIsPrivate,
    List<String> scope) {
  /** A call whose key others may bear too. */
  public Arrival(
      long id,
      String key,
      long digest,
      @Nullable WriteToken token,
      long connectedMs,
      long readMs,
      Caller caller) {
    this(id, key, digest, token, connectedMs, readMs, caller, false, List.of());
  }

  /** A thread that reads many connections. Those of one thread have equal pollers. */
  public interface Poller {
    /** Runs {@code task} once it has dealt with every hang-up that has reached its sockets. */
    void afterPoll(Runnable task);
  }

  /** The client's connection. */
  public interface Caller {
    default Poller poller() {
      return Runnable::run;
    }

    /** Reads what the connection holds, and then says whether the client has hung up. */
    void hasHungUp(Consumer<Boolean> answer);

    /** Whether it is known that no hang-up has reached the socket. Any thread may ask. */
    default boolean isSurelyConnected() {
      return false;
    }

    /** Runs {@code task} if the client hangs up before the result is run. */
    default Runnable onHangUp(Runnable task) {
      return () -> {};
    }

    /** Whether the call is known to have lain in its socket while the node stood still. */
    default boolean wasLeftUnread() {
      return false;
    }

    /** Makes this call the connection's last. */
    void closeAfterReply();
  }

  /** The same call with a token that can only fetch the answer to an earlier attempt. */
  public Arrival asQuestion() {
    return new Arrival(
        id, key, digest, WriteToken.NONE, connectedMs, readMs, caller, keyIsPrivate, scope);
  }

  /** One attempt of it. */
  public <R> Call.Guarded<R> guard(Call<R> call, WriteToken borne) {
    return new Call.Guarded<>(call, key, digest, borne, scope);
  }

  /**
   * Passes the call on to a cell: see {@link ForwardedWrite}.
   *
   * @param known what this node has heard of that cell
   * @param attempt may make several copies, all with the one token
   * @param fence has that cell fence a key
   * @param stop does the same for a request that nobody waits for any more
   */
  public <R> void send(
      DelayedTokenSource known,
      BiConsumer<WriteToken, Outcome<R>> attempt,
      BiConsumer<String, Outcome<Call.Fenced>> fence,
      Consumer<String> stop,
      Outcome<R> outcome) {
    boolean scoped = !keyIsPrivate && !scope.isEmpty();
    BiConsumer<WriteToken, Outcome<R>> marked =
        scoped ? (borne, reply) -> attempt.accept(borne.asScoped(), reply) : attempt;
    new ForwardedWrite<>(this, known, marked, fence, stop, outcome)
        .send(token != null ? token : known.stamp(this));
  }
}
