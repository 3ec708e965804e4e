package dev.tidemark.core.planner.state;

import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.SliceRows;
import dev.tidemark.core.protocol.TailProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * How much of its collection's tail one replica has been sent, and what its node says of that. A
 * replica gets a new feed with each session, and whenever its shards change.
 */
public final class TailFeed {
  /** A feed goes down this list. */
  public enum Phase {
    /** The node has not been told of it. */
    NEW,
    /** The node is to say what it has kept of earlier feeds. */
    ASKED,
    FLOWING
  }

  private Phase phase = Phase.NEW;
  private long id;
  private long sent;
  private long held;
  private long readable;
  private List<TailProgress.Built> built = List.of();

  /** Whether the node may have entries of the feed before that are no longer in the tail. */
  private boolean owesDiscard;

  TailFeed successor() {
    var next = new TailFeed();
    next.owesDiscard = owesDiscard || phase != Phase.NEW;
    return next;
  }

  /** It says so once. */
  public boolean takeOwedDiscard() {
    boolean owed = owesDiscard;
    owesDiscard = false;
    return owed;
  }

  public void begin(long newId) {
    id = newId;
    phase = Phase.ASKED;
  }

  /** The node has all that it needs up to this change. */
  public void flowFrom(long change) {
    phase = Phase.FLOWING;
    sent = change;
    held = change;
  }

  public void sent(long through) {
    sent = through;
  }

  /** {@code served} is the length in service. Counts of shorter ones are of no more use. */
  public void reported(TailProgress progress, long served) {
    held = Math.max(held, Math.min(sent, progress.held()));
    readable = Math.min(sent, progress.readable());
    if (!progress.built().isEmpty()) {
      var kept = new ArrayList<>(progress.built());
      for (TailProgress.Built old : built) {
        if (old.isAt(served)
            && kept.stream()
                .noneMatch(it -> it.isAt(served) && it.rows().slice().equals(old.rows().slice()))) {
          kept.add(old);
        }
      }
      built = kept;
    }
  }

  /** Forgets the counts of the slices that the node no longer has. */
  void keepCountsOf(Predicate<SliceId> isHeld) {
    if (built.size() > 1) {
      built = built.stream().filter(each -> isHeld.test(each.rows().slice())).toList();
    }
  }

  public Phase phase() {
    return phase;
  }

  public long id() {
    return id;
  }

  public long sent() {
    return sent;
  }

  /** Whether the node has confirmed all that it was sent. */
  public boolean isConfirmed() {
    return held >= sent;
  }

  public boolean canRead(long length) {
    return readable >= length;
  }

  public Stream<SliceRows> rowsAt(long length) {
    return built.stream().filter(each -> each.isAt(length)).map(TailProgress.Built::rows);
  }
}
