package dev.tidemark.core.entry;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The searches for which this node knows no entry, as when their collection is asleep. Those of one
 * collection share one {@link Call.Wake}, which keeps it awake until the last of them has ended.
 * Any thread may use it.
 */
public final class WaitingSearches {
  /** Calls to the leading coordinator. */
  public interface Io {
    /** It is refused at the deadline, if not before. */
    void wake(
        Call.Wake call,
        long deadlineMs,
        Consumer<Call.Woken> reply,
        Consumer<TidemarkException> refusal);

    void used(Call.WakeUsed call);

    long nowMs();
  }

  /**
   * One search.
   *
   * @param run is given the entries, and what to run once the search has ended
   */
  public record Waiter(
      long deadlineMs, BiConsumer<Call.Woken, Runnable> run, Consumer<TidemarkException> refuse) {}

  private final Io io;
  private final Shares room = new Shares(QueryRouter.MAX_WAITING);

  /** A collection is listed exactly while it has a call under way. */
  private final Map<String, List<Waiter>> waiting = new HashMap<>();

  private long lastTicket;

  /** No other node's tickets may be near {@code firstTicket}. */
  public WaitingSearches(Io io, long firstTicket) {
    this.io = io;
    lastTicket = firstTicket;
  }

  public void add(String collection, Waiter search) {
    if (room.tryTake(collection, 1)) {
      queue(collection, List.of(search), false);
    } else {
      search
          .refuse()
          .accept(
              new TidemarkException(
                  ErrorCode.OVERLOADED, "too many searches on this node wait for " + collection));
    }
  }

  private void queue(String collection, List<Waiter> searches, boolean isWaking) {
    Call.Wake call;
    synchronized (this) {
      List<Waiter> others = waiting.putIfAbsent(collection, new ArrayList<>(searches));
      if (others != null) {
        others.addAll(searches);
        return;
      }
      call = new Call.Wake(collection, ++lastTicket);
    }
    long deadlineMs = searches.stream().mapToLong(Waiter::deadlineMs).max().orElseThrow();
    io.wake(
        call,
        deadlineMs,
        woken -> answered(call, woken),
        why -> refused(collection, searches.size(), why, isWaking));
  }

  private synchronized List<Waiter> take(String collection) {
    return Objects.requireNonNull(waiting.remove(collection));
  }

  private void answered(Call.Wake call, Call.Woken woken) {
    String collection = call.collection();
    List<Waiter> searches = take(collection);
    if (woken.held() && woken.admitting().isEmpty()) {
      askAgain(collection, searches, stillWaking(collection), true);
      return;
    }
    room.release(collection, searches.size());
    var running = new AtomicInteger(searches.size());
    Runnable ended =
        () -> {
          if (running.decrementAndGet() == 0 && woken.held()) {
            io.used(new Call.WakeUsed(collection, call.ticket()));
          }
        };
    searches.forEach(search -> search.run().accept(woken, ended));
  }

  /** It says nothing of the searches that came after the call: the collection may exist by now. */
  private void refused(String collection, int asked, TidemarkException refusal, boolean isWaking) {
    TidemarkException why =
        isWaking && refusal.code() == ErrorCode.UNAVAILABLE ? stillWaking(collection) : refusal;
    List<Waiter> searches = take(collection);
    refuse(collection, searches.subList(0, asked), why);
    askAgain(collection, searches.subList(asked, searches.size()), why, isWaking);
  }

  private void askAgain(
      String collection, List<Waiter> searches, TidemarkException ifLate, boolean isWaking) {
    long nowMs = io.nowMs();
    refuse(collection, searches.stream().filter(it -> it.deadlineMs() <= nowMs).toList(), ifLate);
    List<Waiter> left = searches.stream().filter(it -> it.deadlineMs() > nowMs).toList();
    if (!left.isEmpty()) {
      queue(collection, left, isWaking);
    }
  }

  private void refuse(String collection, List<Waiter> searches, TidemarkException why) {
    room.release(collection, searches.size());
    searches.forEach(search -> search.refuse().accept(why));
  }

  private static TidemarkException stillWaking(String collection) {
    return new TidemarkException(
        ErrorCode.UNAVAILABLE,
        collection + " is still waking; search again, or see its status if this lasts");
  }
}
