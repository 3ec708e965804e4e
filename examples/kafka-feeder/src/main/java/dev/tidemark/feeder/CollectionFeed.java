package dev.tidemark.feeder;

import dev.tidemark.feeder.SourceWriter.Absent;
import dev.tidemark.feeder.SourceWriter.Ask;
import dev.tidemark.feeder.SourceWriter.Call;
import dev.tidemark.feeder.SourceWriter.Conflict;
import dev.tidemark.feeder.SourceWriter.Failed;
import dev.tidemark.feeder.SourceWriter.Found;
import dev.tidemark.feeder.SourceWriter.Outcome;
import dev.tidemark.feeder.SourceWriter.Rejected;
import dev.tidemark.feeder.SourceWriter.Saved;
import dev.tidemark.feeder.SourceWriter.Write;
import dev.tidemark.model.SourceHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides one collection's next call. It has one under way at most, so batches grow by themselves
 * under load. Its only I/O is that of its {@link Merge}.
 *
 * <pre>
 * UNSURE   asks where the collection is     to SURE, ABSENT or RESTING
 * SURE     writes what is unsaved           to any other, once a write is not saved
 * RESTING  has met a failure                to UNSURE, when the feeder next retries
 * ABSENT   has no collection to write to    to UNSURE, at its next record
 * </pre>
 */
final class CollectionFeed {
  private static final Logger LOG = LoggerFactory.getLogger(CollectionFeed.class);
  private static final int MAX_RECORDS = 10_000;

  private enum State {
    UNSURE,
    SURE,
    RESTING,
    ABSENT
  }

  final String name;
  private final Merge merge;
  private final List<Track> tracks = new ArrayList<>();
  private State state = State.UNSURE;
  private boolean calling;
  private boolean grewDuringCall;

  /** Whether it has had to rest since it last got on. Others do not wait for such a one. */
  private boolean failing;

  /** How many of the tracks it last asked about. A new one is not written before it has. */
  private int askedAbout;

  /** The {@link SourceHistory#id} that the tracks' positions are of. */
  private long history;

  /** A record that is skipped or held once the collection has said where it is. */
  private @Nullable Rejected refused;

  private @Nullable Conflict conflict;

  /** The most records of a write: while looking for a bad one, and for lack of room. */
  private int searchLimit = MAX_RECORDS;

  private int roomLimit = MAX_RECORDS;

  CollectionFeed(String name, Merge merge) {
    this.merge = merge;
    this.name = name;
  }

  List<Track> tracks() {
    return tracks;
  }

  /** Hears of a track, or of more records in it. */
  void follow(Track track) {
    if (!tracks.contains(track)) {
      tracks.add(track);
    }
    grewDuringCall = true;
    if (state == State.ABSENT) {
      state = State.UNSURE;
    }
  }

  void retry() {
    if (state == State.RESTING) {
      state = State.UNSURE;
    }
  }

  /** Whether it has nothing to do until its next record. */
  boolean isIdle() {
    return !calling && (state == State.ABSENT || (state == State.SURE && behind().isEmpty()));
  }

  /** The tracks whose unsaved records are worth keeping in memory. */
  List<Track> pending() {
    return state == State.RESTING || state == State.ABSENT || (failing && calling)
        ? List.of()
        : behind();
  }

  /** Those of them that it cannot get on without. */
  List<Track> needed() {
    List<Track> pending = state == State.SURE ? pending() : List.of();
    pending.forEach(Track::findNext);
    Optional<Track> oldest = Merge.oldest(pending);
    return oldest.isPresent()
        ? oldest.filter(track -> track.next() < track.partition.ordered).stream().toList()
        : pending.stream().filter(track -> track.nextTime().isEmpty()).toList();
  }

  /** Its outcome must be given to {@link #take}. */
  Optional<Call> nextCall() {
    if (calling) {
      return Optional.empty();
    }
    if (state == State.SURE && askedAbout < tracks.size()) {
      state = State.UNSURE;
    }
    askedAbout = tracks.size();
    Optional<Call> call =
        switch (state) {
          case UNSURE -> Optional.of(ask());
          case SURE -> nextWrite();
          case RESTING, ABSENT -> Optional.empty();
        };
    calling = call.isPresent();
    grewDuringCall = false;
    return call;
  }

  private Optional<Call> nextWrite() {
    behind().forEach(Track::findNext);
    List<Track> behind = behind();
    Track oldest = Merge.oldest(behind).orElse(null);
    if (oldest == null || !oldest.partition.window.covers(oldest.next())) {
      return Optional.empty();
    }
    if (history == 0 && tracks.size() > 1) {
      // A write could pass a rollback that has moved only another partition's position.
      rest("its key is in several partitions, whose order needs `tidemark upgrade finalize`");
      return Optional.empty();
    }
    for (Track track : Stream.concat(Stream.of(oldest), behind.stream()).distinct().toList()) {
      long ordered = track.partition.ordered;
      if (track.next() >= ordered) {
        return Optional.empty();
      }
      List<Entry> batch =
          merge.batch(track, behind, Math.min(searchLimit, roomLimit)).stream()
              .takeWhile(entry -> entry.offset() < ordered)
              .toList();
      if (!batch.isEmpty()) {
        return Optional.of(new Write(track, track.position(), history, batch));
      }
    }
    rest(
        ("the next record of each of its partitions has a row with an older record in another, so no"
                + " order suits both offsets and timestamps. Save offset %d of %s yourself, with the"
                + " header 'Tidemark-Source: %s=%d', and check its rows once the feeder has caught up")
            .formatted(
                oldest.next(), oldest.partition.id, oldest.partition.source, oldest.next() + 1));
    return Optional.empty();
  }

  Ask ask() {
    long heard = tracks.stream().mapToLong(Track::change).min().orElse(Track.NO_CHANGE);
    return new Ask(name, tracks.stream().mapToLong(Track::id).min().orElse(0), heard);
  }

  void take(Outcome outcome) {
    calling = false;
    switch (outcome) {
      case Found found -> found(found);
      case Saved saved -> saved(saved.write(), saved.change());
      case Rejected rejected -> rejected(rejected);
      case Conflict met -> {
        conflict = met;
        state = State.UNSURE;
      }
      case Absent absent -> {
        LOG.warn("Passed over the records of {} until it can be reached: {}", name, absent.why());
        state = grewDuringCall ? State.UNSURE : State.ABSENT;
      }
      case Failed failed -> {
        if (failed.call() instanceof Write write) {
          roomLimit = Math.ceilDiv(write.entries().size(), 2);
        }
        rest(failed.why());
      }
    }
  }

  private void found(Found found) {
    if (askedAbout < tracks.size()) {
      return;
    }
    ToLongFunction<Track> saved =
        track -> found.positions().getOrDefault(track.partition.source, 0L);
    Map<String, Long> furthest = Objects.requireNonNullElse(found.history().furthest(), Map.of());
    boolean isAsBelieved =
        history == found.history().id()
            && tracks.stream().allMatch(it -> saved.applyAsLong(it) == it.position());
    for (Track track : tracks) {
      track.foundAt(
          saved.applyAsLong(track),
          furthest.getOrDefault(track.partition.source, 0L),
          found.id(),
          found.change());
    }
    history = found.history().id();
    state = State.SURE;
    if (isAsBelieved && conflict != null) {
      rest(conflict.why());
    } else if (isAsBelieved && refused != null) {
      skipOrHold(refused.write(), refused.why());
    }
    conflict = null;
    refused = null;
  }

  private void saved(Write write, long change) {
    write.track().saved(write.entries(), change);
    failing = false;
    searchLimit = Math.min(MAX_RECORDS, 2 * searchLimit);
    // A write that lacks room takes the client's whole timeout to fail, so this grows slowly.
    roomLimit = Math.min(MAX_RECORDS, roomLimit + Math.ceilDiv(roomLimit, 8));
  }

  /** One bad line gets a whole write refused, and must not stop the feed. */
  private void rejected(Rejected rejected) {
    int records = rejected.write().entries().size();
    if (records > 1) {
      searchLimit = records / 2;
    } else {
      // Lines are judged before positions, so this refusal may hide a rollback.
      refused = rejected;
      state = State.UNSURE;
    }
  }

  private void skipOrHold(Write write, String why) {
    Track track = write.track();
    Entry entry = write.entries().getFirst();
    if (track.mayHaveSaved(entry)) {
      rest(
          ("it may once have saved offset %d of %s, and now refuses it: %s. Give it back the"
                  + " fields that it had. Or, to skip the record, make any write to it with the"
                  + " header 'Tidemark-Source: %s=%d'")
              .formatted(
                  entry.offset(),
                  track.partition.id,
                  why,
                  track.partition.source,
                  entry.offset() + 1));
    } else {
      LOG.warn("Skipped offset {} of {}: {}", entry.offset(), track.partition.source, why);
      track.skip(entry);
    }
  }

  private void rest(String why) {
    LOG.warn("Holding the records of {}, and will try again: {}", name, why);
    state = State.RESTING;
    failing = true;
  }

  private List<Track> behind() {
    return tracks.stream().filter(Track::isBehind).toList();
  }
}
