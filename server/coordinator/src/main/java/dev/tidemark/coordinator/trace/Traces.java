package dev.tidemark.coordinator.trace;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.output.OutputBuffer;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.Served;
import dev.tidemark.wire.TraceNotes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Turns what the planner heard and said into traces. One thread gives it events, with their times.
 */
final class Traces {
  /** A node sends its notes with its next report, unless it has died. */
  private static final long NOTES_MICROS = 1_000 * Timing.SILENCE_MS;

  /** The planner sends every live node a command more often than this. */
  private static final long UNTOLD_MICROS = 3_000 * Timing.HEARTBEAT_MS;

  /** When a node was last sent a command, and the collections that it has been assigned. */
  private static final class Node {
    final Set<Timeline> timelines = new HashSet<>();
    long toldAt;

    /** The commands that put lengths in service, until it says that it has obeyed them. */
    final Deque<Announced> announced = new ArrayDeque<>();

    /**
     * The entries that its position has yet to pass, and the collections for which that is void.
     */
    final Deque<Fed> fed = new ArrayDeque<>();

    final Set<String> lagging = new HashSet<>();
  }

  private record Fed(long command, Timeline timeline, long through) {}

  private record Announced(long command, long at, Timeline timeline, Served served) {}

  final Archive archive = new Archive();

  private final String self;
  private final Hops hops = new Hops();
  private final Map<String, Timeline> timelines = new HashMap<>();

  /** Those with a seal or a version to finish or forget. */
  private final Set<Timeline> active = new HashSet<>();

  private final Map<String, Node> nodes = new HashMap<>();

  /** The batch of each write, by its very list of segments or lines, until its call is answered. */
  private final IdentityHashMap<List<?>, Append> unanswered = new IdentityHashMap<>();

  /** The last batches, as many as can be in flight at once. */
  private final Deque<Append> appends = new ArrayDeque<>();

  private long ledSince;
  private long lastToldAt;

  Traces(String self) {
    this.self = self;
  }

  void appended(RecordBatch batch, long at, CompletableFuture<Long> commit) {
    var append = new Append(fullSince(at), at, commit);
    appends.add(append);
    for (CatalogRecord record : batch.records()) {
      if (record instanceof CatalogRecord.TermStarted) {
        ledSince = at;
        Stream.of(timelines, nodes, unanswered).forEach(Map::clear);
        active.clear();
      } else if (record instanceof CatalogRecord.Saved saved
          && saved.change() instanceof Change.Seal seal) {
        unanswered.put(seal.segments(), append);
      } else if (record instanceof CatalogRecord.Appended write) {
        unanswered.put(write.lines(), append);
      } else if (record instanceof CatalogRecord.Skipped skipped) {
        timeline(skipped.collection()).becameCurrent(skipped.length(), at);
        skipped
            .changes()
            .forEach(change -> timeline(skipped.collection()).becameCurrent(change, at));
      } else if (record instanceof CatalogRecord.Promoted promoted) {
        timeline(promoted.collection()).promoted(append);
      } else if (record instanceof CatalogRecord.Dropped dropped) {
        forget(dropped.collection());
      }
    }
  }

  private void forget(String collection) {
    Timeline gone = timelines.remove(collection);
    active.remove(gone);
    nodes.values().forEach(node -> node.timelines.remove(gone));
  }

  /** A batch has waited for room if the log was still full when the one before it was appended. */
  private long fullSince(long at) {
    if (appends.size() < OutputBuffer.MAX_IN_FLIGHT) {
      return at;
    }
    long lastAt = appends.getLast().at();
    return appends.removeFirst().committedAt(at) > lastAt ? lastAt : at;
  }

  void saved(
      String collection,
      List<?> rows,
      boolean asLines,
      long change,
      long arrivedAt,
      long answeredAt) {
    boolean inTail = asLines && !DraftName.isDraft(collection);
    timeline(collection)
        .saved(new Seal(change, inTail, arrivedAt, answeredAt, unanswered.remove(rows)));
  }

  void sent(String peer, ToPeer message, long at) {
    if (message instanceof ToPeer.Open) {
      Optional.ofNullable(nodes.remove(peer)).ifPresent(node -> leave(peer, node));
    } else if (message instanceof ToPeer.Command command) {
      Node node = nodes.computeIfAbsent(peer, _ -> new Node());
      node.toldAt = at;
      lastToldAt = at;
      for (String collection : command.released()) {
        node.lagging.remove(collection);
        Timeline timeline = timelines.get(collection);
        if (timeline != null && node.timelines.remove(timeline)) {
          timeline.left(peer, at);
          active.add(timeline);
        }
      }
      for (Assignment assignment : command.assignments()) {
        Timeline timeline = timeline(assignment.collection());
        node.timelines.add(timeline);
        timeline.told(peer, assignment, at);
      }
      for (TailNews news : command.tails()) {
        if (news instanceof TailNews.Entries entries) {
          Timeline timeline = timeline(news.collection());
          timeline.lengths.sent(peer, entries.through(), at);
          node.fed.add(new Fed(command.sequence(), timeline, entries.through()));
        } else if (news instanceof TailNews.Promoted promoted) {
          Timeline timeline = timeline(news.collection());
          timeline.lengths.offered(promoted.served().length(), at);
          timeline.becameCurrent(promoted.served().length(), at);
          node.announced.add(new Announced(command.sequence(), at, timeline, promoted.served()));
        }
      }
    }
  }

  private static void leave(String id, Node node) {
    node.timelines.forEach(timeline -> timeline.left(id, node.toldAt));
  }

  void heard(String node, FromPeer.TailReport report, long at) {
    Node told = nodes.get(node);
    if (told == null) {
      return;
    }
    for (TailProgress progress : report.tails()) {
      find(progress.collection())
          .ifPresent(its -> its.lengths.readable(its.collection, node, progress.readable(), at));
      if (progress.lags()) {
        told.lagging.add(progress.collection());
      } else {
        told.lagging.remove(progress.collection());
      }
    }
    while (!told.fed.isEmpty() && told.fed.getFirst().command() <= report.position()) {
      Fed sent = told.fed.removeFirst();
      String collection = sent.timeline().collection;
      if (!told.lagging.contains(collection)) {
        sent.timeline().lengths.readable(collection, node, sent.through(), at);
      }
    }
  }

  private void obeyed(String node, TraceNotes.Obeyed took, long at) {
    Node told = nodes.get(node);
    while (told != null
        && !told.announced.isEmpty()
        && told.announced.getFirst().command() <= took.command()) {
      Announced sent = told.announced.removeFirst();
      long network = hops.oneWay(node, at - sent.at() - took.until() - took.since());
      sent.timeline()
          .lengthened(
              sent.served(),
              new Seal.Admission(node, sent.at(), network, sent.at() + network + took.until()));
    }
  }

  void heard(String node, TraceNotes notes, long at) {
    for (TraceNotes.Loaded loaded : notes.loaded()) {
      find(loaded.collection()).ifPresent(timeline -> timeline.loaded(node, loaded, at));
    }
    for (TraceNotes.Admitted admitted : notes.admitted()) {
      find(admitted.collection())
          .ifPresent(timeline -> timeline.admitted(node, admitted, at, hops));
    }
    notes.obeyed().forEach(took -> obeyed(node, took, at));
    for (TraceNotes.Relayed write : notes.relayed()) {
      Seal seal = find(write.collection()).map(its -> its.seals.get(write.change())).orElse(null);
      if (seal != null && seal.relayed == null) {
        seal.receiver = node;
        seal.relayed = write;
      }
    }
  }

  /** Finishes the traces that are complete, and forgets what is old. */
  void advance(long now) {
    for (Iterator<Map.Entry<String, Node>> all = nodes.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<String, Node> each = all.next();
      if (lastToldAt - each.getValue().toldAt > UNTOLD_MICROS) {
        leave(each.getKey(), each.getValue());
        all.remove();
      }
    }
    active.forEach(timeline -> finish(timeline, now));
    for (Timeline timeline : List.copyOf(active)) {
      if (!timeline.trim(now)) {
        active.remove(timeline);
        if (timeline.isIdle()) {
          forget(timeline.collection);
        }
      }
    }
    archive.expire(now);
  }

  private void finish(Timeline timeline, long now) {
    if (timeline.seals.isEmpty()) {
      return;
    }
    for (Seal seal : List.copyOf(timeline.seals.headMap(timeline.servedThrough(), true).values())) {
      if (seal.relayed != null || now - seal.answeredAt > NOTES_MICROS) {
        archive.add(trace(timeline, seal, now), now);
        timeline.seals.remove(seal.change);
      }
    }
  }

  /** The trace so far of a seal that is not finished. */
  Optional<Traced> unfinished(String collection, long change, long now) {
    return find(collection)
        .flatMap(
            its -> Optional.ofNullable(its.seals.get(change)).map(seal -> trace(its, seal, now)));
  }

  /** Those of each collection's oldest seal that is not in service. */
  Stream<Traced> waiting(long now) {
    return active.stream()
        .flatMap(
            its ->
                its.seals.tailMap(its.servedThrough(), false).values().stream()
                    .limit(1)
                    .map(seal -> trace(its, seal, now)));
  }

  private Traced trace(Timeline timeline, Seal seal, long now) {
    return CriticalPath.of(timeline, seal, self, ledSince, hops, now);
  }

  private Optional<Timeline> find(String collection) {
    return Optional.ofNullable(timelines.get(collection));
  }

  private Timeline timeline(String collection) {
    Timeline timeline = timelines.computeIfAbsent(collection, Timeline::new);
    active.add(timeline);
    return timeline;
  }
}
