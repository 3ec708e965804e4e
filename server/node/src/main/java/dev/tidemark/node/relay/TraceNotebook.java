package dev.tidemark.node.relay;

import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.core.protocol.VersionDelta;
import dev.tidemark.wire.TraceNotes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Takes this node's {@link TraceNotes}. Any thread may note a write, and the rest is for the view
 * keeper's.
 */
public final class TraceNotebook {
  /** Writes are noted while no report can be sent, too. */
  private static final int MAX_RELAYED = 4_096;

  private static final class Next {
    final long version;
    final long readAt;
    long openingAt;

    Next(long version, long readAt) {
      this.version = version;
      this.readAt = readAt;
    }
  }

  private record Offer(long number, long readAt, long takenAt) {}

  private final BlockingQueue<TraceNotes.Relayed> relayed = new LinkedBlockingQueue<>(MAX_RELAYED);
  private final Map<String, Next> nexts = new HashMap<>();
  private final Map<String, Offer> offers = new HashMap<>();

  /** By the numbers of the commands that put lengths in service. */
  private final List<Offer> lengths = new ArrayList<>();

  void relayed(TraceNotes.Relayed write) {
    var _ = relayed.offer(write);
  }

  /** The keeper has just taken in a command that was read at {@code readAt}. */
  public void obeyed(ToPeer.Command command, long readAt) {
    command.released().forEach(nexts::remove);
    if (command.sequence() == 0) {
      lengths.clear();
    }
    if (command.tails().stream().anyMatch(TailNews.Promoted.class::isInstance)) {
      lengths.add(new Offer(command.sequence(), readAt, TraceNotes.nowMicros()));
    }
    for (Assignment assignment : command.assignments()) {
      VersionDelta next = assignment.next();
      if (next == null) {
        nexts.remove(assignment.collection());
      } else if (next.base() != next.number()) {
        nexts.put(assignment.collection(), new Next(next.number(), readAt));
      }
      if (assignment.offer() != null) {
        offers.put(
            assignment.collection(),
            new Offer(assignment.offer().version(), readAt, TraceNotes.nowMicros()));
      }
    }
  }

  /** A slice's objects are all loaded. */
  public void opening(String collection, SliceId slice) {
    Next next = nexts.get(collection);
    if (next != null && next.version == slice.viewVersion()) {
      next.openingAt = TraceNotes.nowMicros();
    }
  }

  /** Takes out what goes with a report, if there is anything. */
  public Optional<TraceNotes> takeFor(FromPeer.Report report) {
    long now = TraceNotes.nowMicros();
    var loaded = new ArrayList<TraceNotes.Loaded>();
    for (ReplicaReport holding : report.holdings()) {
      Next next = nexts.get(holding.collection());
      if (next != null
          && next.openingAt != 0
          && holding.ready().stream().anyMatch(slice -> slice.viewVersion() == next.version)) {
        nexts.remove(holding.collection());
        loaded.add(
            new TraceNotes.Loaded(
                holding.collection(),
                next.version,
                next.openingAt - next.readAt,
                now - next.openingAt));
      }
    }
    if (loaded.isEmpty() && offers.isEmpty() && relayed.isEmpty() && lengths.isEmpty()) {
      return Optional.empty();
    }
    List<TraceNotes.Obeyed> obeyed =
        lengths.stream()
            .map(
                each ->
                    new TraceNotes.Obeyed(
                        each.number(), each.takenAt() - each.readAt(), now - each.takenAt()))
            .toList();
    lengths.clear();
    var notes = new TraceNotes(new ArrayList<>(), loaded, new ArrayList<>(), obeyed);
    relayed.drainTo(notes.relayed());
    offers.forEach(
        (collection, offer) ->
            notes
                .admitted()
                .add(
                    new TraceNotes.Admitted(
                        collection,
                        offer.number(),
                        offer.takenAt() - offer.readAt(),
                        now - offer.takenAt())));
    offers.clear();
    return Optional.of(notes);
  }
}
