package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.collection.Step;
import dev.tidemark.core.catalog.collection.Transfer;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.Piece;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The jobs that rewrite, for a draft, the rows that it copies and those written since the fork. */
public final class Conversions {
  /** Leaves the workers' other slots to the compactions of what is being served. */
  private static final int MAX_COPYING = 4;

  private static final int MAX_FOLLOWING = 4;

  /** Followed writes gather for this long, so that each does not cost a job and an upload. */
  private static final long GATHER_MS = 250;

  /** A run of followed writes ends once it has this many rows. */
  private static final int RUN_ROWS = 20_000;

  private final ReplicaSet collection;

  /** Why the last job for a seal failed, by the seal's first segment. */
  private final Map<Long, FromPeer.JobEnded> failures = new HashMap<>();

  private long hurriedUntil;

  /** Until then a publish may be repeated, so its jobs keep what they read. */
  private long keptUntil;

  private long lastJobMs;
  private long lastReplayMs;

  /** When the job for a seal started, by the seal's first segment. */
  private final Map<Long, Long> startedAt = new HashMap<>();

  Conversions(ReplicaSet collection) {
    this.collection = collection;
  }

  /** Those that could start now, oldest first. */
  List<Job> jobs(BuildRules rules, List<Job> running) {
    if (!collection.isDraft()) {
      return List.of();
    }
    var taken = new HashSet<Long>();
    int copying = 0;
    int following = 0;
    for (Job job : running) {
      if (job instanceof Job.Convert convert) {
        convert.inputs().forEach(piece -> taken.add(piece.id()));
        copying += convert.whole() ? 1 : 0;
        following += convert.whole() ? 0 : 1;
      }
    }
    var jobs = new ArrayList<>(sinceForkJobs(rules, running));
    List<Waiting.Seal> seals = collection.backlog().seals();
    boolean oldest = true;
    for (int at = 0; at < seals.size(); ) {
      Waiting.Seal first = seals.get(at++);
      if (!first.needsConverting()) {
        continue;
      }
      Transfer transfer = Objects.requireNonNull(first.transfer());
      boolean readsDraft =
          transfer.kind() == Transfer.Kind.REFILTERED
              || transfer.kind() == Transfer.Kind.TOMBSTONES
              || transfer.kind() == Transfer.Kind.REPLAYED;
      boolean mayStart = !taken.contains(idOf(first)) && (oldest || !readsDraft);
      oldest = false;
      if (!mayStart) {
        continue;
      }
      boolean whole = transfer.kind() == Transfer.Kind.COPY;
      var run = new ArrayList<>(List.of(first));
      long rows = rowsOf(first);
      while (!whole
          && !readsDraft
          && at < seals.size()
          && rows < RUN_ROWS
          && joins(seals.get(at), first, taken)) {
        rows += rowsOf(seals.get(at));
        run.add(seals.get(at++));
      }
      boolean due = collection.now() < hurriedUntil || collection.waitedMs(first) >= GATHER_MS;
      if (whole ? copying++ < MAX_COPYING : due && following++ < MAX_FOLLOWING) {
        List<Piece> inputs = run.stream().flatMap(seal -> seal.pieces().stream()).toList();
        boolean quick = !whole && rows < RUN_ROWS;
        Job.Carry carry = carryOf(run);
        boolean keeps = carry != null && collection.now() < keptUntil;
        boolean revisions =
            carry != null
                && collection.state().sinceFork().filter(ChangesSinceFork::noRevisions).isEmpty();
        jobs.add(
            new Job.Convert(
                rules.keepingDeletes(revisions),
                sourceOf(transfer),
                inputs,
                whole,
                quick,
                carry,
                keeps));
      }
    }
    return jobs;
  }

  /** Those that need none of the draft's own rows, and so may run while these are being loaded. */
  List<Job> sinceForkJobs(BuildRules rules, List<Job> running) {
    return running.stream().anyMatch(Job.Fold.class::isInstance)
        ? List.of()
        : collection
            .state()
            .sinceFork()
            .flatMap(sinceFork -> SinceForkFolds.job(sinceFork, rules))
            .stream()
            .toList();
  }

  /**
   * Earlier writes since the fork may by now have been folded with ones that have more fields. A
   * job with its own seals' definition could not read those, and failed for ever ({@code
   * SwitchesTest}).
   */
  private CollectionSpec sourceOf(Transfer transfer) {
    return transfer.kind() == Transfer.Kind.CARRIED || transfer.kind() == Transfer.Kind.REPLAYED
        ? collection.state().sinceFork().orElseThrow().source()
        : transfer.spec();
  }

  private Job.@Nullable Carry carryOf(List<Waiting.Seal> run) {
    Transfer transfer = Objects.requireNonNull(run.getFirst().transfer());
    long number = run.getLast().number();
    long began = collection.state().sinceFork().map(ChangesSinceFork::began).orElse(0L);
    return switch (transfer.kind()) {
      case EDITION, COPY, FOLLOWED -> null;
      case CARRIED -> {
        Draft draft = Objects.requireNonNull(collection.state().draft());
        boolean edits =
            run.stream()
                .flatMap(seal -> seal.segments().stream())
                .anyMatch(segment -> draft.needsRowsFor(segment.content()));
        ChangesSinceFork sinceFork = collection.state().sinceFork().orElseThrow();
        yield new Job.Carry(
            Job.Carry.Kind.OUTCOMES,
            number,
            transfer.after(),
            began,
            edits ? sinceFork.rowsThrough(transfer.after()) : List.of());
      }
      case REPLAYED -> {
        ChangesSinceFork sinceFork = collection.state().sinceFork().orElseThrow();
        long last = run.getLast().segments().getLast().change();
        List<Long> filters =
            sinceFork.entries().stream()
                .flatMap(entry -> entry.filters().stream())
                .filter(seal -> seal > transfer.after() && seal <= last)
                .toList();
        yield new Job.Carry(
            Job.Carry.Kind.REPLAY,
            number,
            transfer.after(),
            began,
            sinceFork.rowsThrough(transfer.after()),
            new Job.Carry.Replay(filters, rowsBefore(number)));
      }
      case REFILTERED ->
          new Job.Carry(Job.Carry.Kind.MATCHES, number, 0, began, rowsBefore(number));
      case TOMBSTONES -> {
        // Release 0.6.0 may lead again, and has no way to discard the revisions of rows.
        Job.Carry.Kind kind =
            collection.level() >= FeatureLevels.THIRD
                ? Job.Carry.Kind.REVISIONS
                : Job.Carry.Kind.TOMBSTONES;
        yield new Job.Carry(kind, number, transfer.after(), began, rowsBefore(number));
      }
    };
  }

  /** They are listed by the thread that sends the job, if it is ever started. */
  private List<Piece> rowsBefore(long seal) {
    CollectionState state = collection.state();
    return new LazyList<>(
        () -> {
          List<Waiting> earlier =
              state.waiting().stream()
                  .filter(change -> change instanceof Waiting.Seal && change.number() < seal)
                  .toList();
          return Step.from(state.current(), 0, earlier).version().rowPieces();
        });
  }

  private static boolean joins(Waiting.Seal seal, Waiting.Seal first, Set<Long> taken) {
    Transfer run = Objects.requireNonNull(first.transfer());
    Transfer its = seal.transfer();
    return its != null
        && its.kind() == run.kind()
        && its.spec().equals(run.spec())
        && seal.isFollowed() == first.isFollowed()
        && !taken.contains(idOf(seal));
  }

  private static long idOf(Waiting.Seal seal) {
    return seal.segments().getFirst().id();
  }

  private static long rowsOf(Waiting.Seal seal) {
    return seal.segments().stream().mapToLong(segment -> segment.content().rowCount()).sum();
  }

  void started(Job job) {
    if (job instanceof Job.Convert convert && !convert.whole()) {
      startedAt.put(convert.inputs().getFirst().id(), collection.now());
    }
  }

  void ended(Job job, FromPeer.@Nullable JobEnded news) {
    if (job instanceof Job.Convert convert) {
      long id = convert.inputs().getFirst().id();
      failures.compute(id, (_, _) -> news == null || news.failure() == null ? null : news);
      Long since = startedAt.remove(id);
      lastJobMs = since == null ? lastJobMs : collection.now() - since;
      boolean replay = convert.carry() != null && convert.carry().replay() != null;
      lastReplayMs = replay ? lastJobMs : lastReplayMs;
    }
  }

  /**
   * How long the last job for the writes since the fork took, or the last replay if another waits.
   */
  public long lastJobMs() {
    return awaitsReplay() ? Math.max(lastJobMs, lastReplayMs) : lastJobMs;
  }

  /** Whether deletes by filter have yet to run again, which takes a read of the whole draft. */
  public boolean awaitsReplay() {
    return collection.backlog().seals().stream()
        .map(Waiting.Seal::transfer)
        .anyMatch(transfer -> transfer != null && transfer.kind() == Transfer.Kind.REPLAYED);
  }

  /**
   * Has followed writes converted as soon as they come, because a publish waits. Says if that is
   * news.
   */
  public boolean hurryUntil(long time) {
    boolean news = hurriedUntil != time;
    hurriedUntil = time;
    keptUntil = time + Job.Carry.KEPT_MS;
    return news;
  }

  /** The first seal that is not converted yet. */
  public Optional<Waiting.Seal> oldest() {
    return collection.isDraft()
        ? collection.backlog().seals().stream().filter(Waiting.Seal::needsConverting).findFirst()
        : Optional.empty();
  }

  /** Why that one is not, if a job for it has failed. */
  public Optional<String> failure() {
    return lastFailure().map(FromPeer.JobEnded::failure);
  }

  /** Whether that is for its rows, and so will not pass. */
  public boolean failsForGood() {
    return lastFailure().filter(FromPeer.JobEnded::failedForGood).isPresent();
  }

  /** Whether it is for what the rows say. A file that is lost might yet be put back. */
  public boolean isStuck() {
    return lastFailure().filter(end -> end.failedForGood() && end.lost() == null).isPresent();
  }

  /** Whether it is one of the collection's later writes, which can never be given to the draft. */
  public boolean isStuckAtAWrite() {
    return isStuck()
        && oldest().map(Waiting.Seal::transfer).orElseThrow().kind() != Transfer.Kind.COPY;
  }

  private Optional<FromPeer.JobEnded> lastFailure() {
    return oldest().map(seal -> failures.get(idOf(seal)));
  }

  /**
   * The newest run of waiting seals that can be merged, which is all of them outside a draft.
   * Behind one that may yet fail, a copy's own stay apart from its collection's, which it would
   * give up.
   */
  static List<Waiting.Seal> lastConvertedRun(ReplicaSet collection) {
    List<Waiting.Seal> seals = collection.backlog().seals();
    if (!collection.isDraft()) {
      return seals;
    }
    List<Waiting.Seal> newestFirst =
        seals.reversed().stream().dropWhile(Waiting.Seal::needsConverting).toList();
    boolean certain = newestFirst.stream().noneMatch(Waiting.Seal::needsConverting);
    return newestFirst.stream()
        .takeWhile(seal -> !seal.needsConverting())
        .takeWhile(seal -> certain || seal.isFollowed() == newestFirst.getFirst().isFollowed())
        .toList()
        .reversed();
  }
}
