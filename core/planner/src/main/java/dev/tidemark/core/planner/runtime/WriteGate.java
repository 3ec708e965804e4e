package dev.tidemark.core.planner.runtime;

import dev.tidemark.core.planner.memory.Intake;
import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.memory.TailAdmission;
import dev.tidemark.core.planner.memory.WriteAdmission;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.Problem;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a write past its collection's quota and its nodes' memory, and remembers the last that
 * either refused.
 *
 * <p>A writer that is refused soon gives up, and its operator looks much later. So the refusal is a
 * problem for as long as that write would still be refused, unless other rows are saved a minute or
 * more after it. See {@code HealthTest}.
 */
public final class WriteGate {

  private static final long REMEMBERED_MS = 60_000;

  /**
   * A backlog passes by itself, and a writer that is still held up tries again sooner than this.
   */
  private static final long BACKLOG_SHOWN_MS = 5_000;

  private record Refused(List<String> keys, List<Content> contents, Intake intake) {}

  private final ReplicaSet collection;
  private final Quota quota;
  private final WriteAdmission room;
  private final TailAdmission tail;
  private final BuildThrottle builds;

  private @Nullable Refused last;
  private long refusedAt;
  private @Nullable String backlog;
  private long backlogAt;

  WriteGate(ReplicaSet collection, Quota quota, WriteAdmission room, TailAdmission tail) {
    this.tail = tail;
    this.collection = collection;
    this.quota = quota;
    this.room = room;
    this.builds = new BuildThrottle(collection, room);
  }

  public TailAdmission tail() {
    return tail;
  }

  public Quota quota() {
    return quota;
  }

  /**
   * Charges a new seal to its nodes.
   *
   * @throws TidemarkException with OVER_QUOTA or NO_ROOM if it does not fit
   */
  public void admit(List<String> keys, List<Content> contents, Intake intake) {
    builds.built(keys);
    if (lackOfRoom().isEmpty()) {
      last = null; // Or it would come back as later rows fill the room.
    }
    remembering(
        new Refused(keys, contents, intake),
        () -> {
          if (intake.mayStay()) {
            quota.admit(keys, contents);
          }
          room.admit(keys, contents, intake);
        });
    if ((intake == Intake.ROWS && collection.now() - refusedAt >= REMEMBERED_MS)
        || (last != null && !Collections.disjoint(keys, last.keys()))) {
      last = null;
    }
  }

  private void remembering(Refused write, Runnable check) {
    try {
      check.run();
    } catch (TidemarkException refusal) {
      if (refusal.code() == ErrorCode.OVER_QUOTA || refusal.code() == ErrorCode.NO_ROOM) {
        last = write;
        refusedAt = collection.now();
      }
      if (refusal.code() == ErrorCode.NO_ROOM) {
        builds.refused();
      }
      throw refusal;
    }
  }

  /**
   * Charges a new tail entry to its nodes. A segment of its rows takes less, so if it does not fit,
   * it is refused only where it is slight. Deletes never are, since their room is what empties a
   * full node.
   *
   * @return false if its exact size must decide, so that it has to be built as a seal
   * @throws TidemarkException with OVER_QUOTA or NO_ROOM if it does not fit
   */
  public boolean admit(String key, TailEntry entry, Intake intake) {
    boolean admitted = admitAsEntry(key, entry, intake);
    if (!admitted && intake == Intake.ROWS) {
      builds.beforeBuilding(key, entry);
    }
    return admitted;
  }

  private boolean admitAsEntry(String key, TailEntry entry, Intake intake) {
    boolean onlyDeletes = intake != Intake.ROWS;
    if (intake == Intake.TOMBSTONES && !quota.allows(entry::heapBytes)) {
      // What stays of a delete is shorter than its line, so no worker need measure it.
      List<Content> lines = List.of(TailAdmission.asSegment(entry, _ -> entry.heapBytes()));
      remembering(new Refused(List.of(key), lines, intake), () -> quota.admit(List.of(key), lines));
    }
    // Deletes that had to be built on a full node could not empty it while the store was down.
    // Unbuilt, they get the first half of their room (WakeRoomTest).
    Intake unbuilt = onlyDeletes ? Intake.TOMBSTONES : Intake.ROWS;
    if ((!onlyDeletes && quota.needsExactSize(entry::charge, () -> tail.chargeOf(entry)))
        || !room.keepsWakeRoomFor(entry, unbuilt)) {
      return false;
    }
    if (last == null
        && (onlyDeletes || quota.allows(() -> tail.chargeOf(entry)))
        && tail.tryAdmit(entry)) {
      return true;
    }
    List<Content> most = tail.asSegment(entry).stream().toList();
    if (most.isEmpty()
        || ((onlyDeletes || collection.maySleep()) && room.lack(most, unbuilt) != null)) {
      return false;
    }
    admit(List.of(key), most, onlyDeletes ? Intake.DELETES : Intake.ROWS);
    return true;
  }

  /** Refuses a write before it is built, if it was refused before and would be again. */
  public void admitAgain(String key) {
    if (last != null && last.keys().contains(key)) {
      refusedAt = collection.now();
    }
    quota.admitAgain(key);
    room.admitAgain(key);
  }

  /** Runs a step of a write, and remembers if that refuses it for a backlog. */
  public <T> T notingBacklog(Supplier<T> step) {
    try {
      return step.get();
    } catch (TidemarkException refusal) {
      if (refusal.code() == ErrorCode.BACKLOG) {
        backlog = refusal.getMessage();
        backlogAt = collection.now();
      }
      throw refusal;
    }
  }

  /** Why writes are refused, if they are. */
  public Optional<Problem> problem() {
    return lackOfRoom().or(this::recentBacklog);
  }

  /** The ledgers that still lack the room for the last write that was refused. */
  public List<Ledger> full() {
    return last == null ? List.of() : room.lacking(last.contents(), last.intake());
  }

  private Optional<Problem> recentBacklog() {
    return Optional.ofNullable(backlog)
        .filter(_ -> collection.now() - backlogAt < BACKLOG_SHOWN_MS)
        .map(
            why ->
                problem(
                    Problem.Kind.BACKLOG,
                    why,
                    "nothing if it is brief, since clients retry; otherwise send fewer, larger batches, or add a worker"));
  }

  private Optional<Problem> lackOfRoom() {
    if (last == null) {
      return Optional.empty();
    }
    String excess = last.intake().mayStay() ? quota.excess(last.contents()) : null;
    if (excess != null) {
      return Optional.of(problem(Problem.Kind.OVER_QUOTA, excess, quota.remedy()));
    }
    Intake intake = last.intake();
    return Optional.ofNullable(room.lack(last.contents(), intake))
        .map(lack -> problem(Problem.Kind.NO_ROOM, lack, room.remedy(intake)));
  }

  private Problem problem(Problem.Kind kind, String why, String remedy) {
    String name = collection.name();
    return new Problem(
        kind, name, "writes to %s are being refused: %s".formatted(name, why), remedy);
  }
}
