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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides one collection's next call. It has one under way at most, so batches grow by themselves
 * under load. It does no I/O.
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
  private final List<Track> tracks = new ArrayList<>();
  private State state = State.UNSURE;
  private boolean calling;
  private boolean grewDuringCall;
  private boolean justAsked;

  /** Whether it has had to rest since it last got on. Others do not wait for such a one. */
  private boolean failing;

  /** Whether it has been out of touch since it last asked, as before a start. */
  private boolean wasAway = true;

  private @Nullable Conflict conflict;

  /** The most records of a write: while looking for a bad one, and for lack of room. */
  private int searchLimit = MAX_RECORDS;

  private int roomLimit = MAX_RECORDS;

  CollectionFeed(String name) {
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
    Optional<Call> call =
        switch (state) {
          case UNSURE -> Optional.of(ask());
          case SURE -> nextWrite();
          case RESTING, ABSENT -> Optional.empty();
        };
    calling = call.isPresent();
    grewDuringCall = false;
    justAsked = false;
    return call;
  }

  private Optional<Call> nextWrite() {
    behind().forEach(Track::findNext);
    List<Track> behind = behind();
    Track track = Merge.oldest(behind).orElse(null);
    if (track == null) {
      return Optional.empty();
    }
    List<Entry> batch =
        Merge.batch(track, behind, track.partition.ordered, Math.min(searchLimit, roomLimit));
    if (batch.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        isSpread() && !justAsked ? ask() : new Write(track, track.position(), batch));
  }

  Ask ask() {
    long heard = tracks.stream().mapToLong(Track::change).max().orElse(Track.NO_CHANGE);
    long id = tracks.stream().mapToLong(Track::id).max().orElse(0);
    return new Ask(name, id, wasAway ? heard : Track.NO_CHANGE);
  }

  /**
   * A write notices a rollback only if that has moved its own source's position. So a key in
   * several partitions asks for all positions around each write ({@code CollectionFeedTest}).
   */
  private boolean isSpread() {
    return tracks.size() > 1;
  }

  void take(Outcome outcome) {
    calling = false;
    switch (outcome) {
      case Found found -> found(found);
      case Saved saved -> saved(saved.write(), saved.change());
      case Rejected rejected -> rejected(rejected.write(), rejected.why());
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
        wasAway = true;
        rest(failed.why());
      }
    }
  }

  private void found(Found found) {
    Map<String, Long> positions = found.positions();
    ToLongFunction<Track> saved = track -> positions.getOrDefault(track.partition.source, 0L);
    List<Track> moved =
        tracks.stream().filter(it -> saved.applyAsLong(it) != it.position()).toList();
    boolean wentBack = moved.stream().anyMatch(it -> saved.applyAsLong(it) < it.position());
    Conflict unexplained = moved.isEmpty() ? conflict : null;
    conflict = null;
    if (wentBack && tracks.stream().anyMatch(it -> it.isUnconfirmed() && !moved.contains(it))) {
      rest(
          "it has lost one partition's records, and has later ones of another. Roll it back"
              + " again, so that all can be saved in order");
    } else if (unexplained != null) {
      rest(unexplained.why());
    } else {
      for (Track track : tracks) {
        track.foundAt(saved.applyAsLong(track), found.id(), found.change());
      }
      state = State.SURE;
      justAsked = true;
      wasAway = false;
    }
  }

  private void saved(Write write, long change) {
    state = isSpread() ? State.UNSURE : State.SURE;
    write.track().saved(write.entries(), change);
    failing = false;
    searchLimit = Math.min(MAX_RECORDS, 2 * searchLimit);
    // A write that lacks room takes the client's whole timeout to fail, so this grows slowly.
    roomLimit = Math.min(MAX_RECORDS, roomLimit + Math.ceilDiv(roomLimit, 8));
  }

  /** One bad line gets a whole write refused, and must not stop the feed. */
  private void rejected(Write write, String why) {
    Track track = write.track();
    Entry entry = write.entries().getFirst();
    if (write.entries().size() > 1) {
      searchLimit = write.entries().size() / 2;
    } else if (track.mayHaveSaved(entry)) {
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
      // Lines are judged before positions, so this refusal may hide a rollback.
      state = State.UNSURE;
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
