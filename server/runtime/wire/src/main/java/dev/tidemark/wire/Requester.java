package dev.tidemark.wire;

/**
 * Whoever has sent a request, as its handler sees them.
 *
 * <p>The caller of a {@link Method#watched} method says when it stops waiting: at its timeout, or
 * when it completes the call's future itself. Until then it sends a reminder each second, and so
 * learns of a request or reply that was lost. It never has to send a request again merely because
 * that is slow, which would add to an overload. See {@code WireTest}.
 */
public final class Requester {
  private final Connection connection;
  private volatile boolean calledOff;

  Requester(Connection connection) {
    this.connection = connection;
  }

  public Connection connection() {
    return connection;
  }

  void callOff() {
    calledOff = true;
  }

  /** Whether nobody will read the reply. Any thread may ask. */
  public boolean hasGone() {
    return calledOff || connection.isClosed();
  }
}
