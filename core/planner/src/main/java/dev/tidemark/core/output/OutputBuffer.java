package dev.tidemark.core.output;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.protocol.ToPeer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Holds back what the planner says until the log has committed the records it was based on. The
 * planner can therefore treat a decision as made the moment it makes it.
 *
 * <p>An answer must also come from a planner that still led after the call arrived. The commit of a
 * batch that was appended later proves that. If there is none, a round of heartbeats does, which
 * costs no entry and no disk.
 *
 * <p>An output depends on every record up to the {@link #flush} after it, so the order of the two
 * within a turn does not matter.
 */
public final class OutputBuffer {
  /** The planner's only ways to act. None may call back into it. */
  public interface Io {
    /** Appends to the log. The shell calls {@link #committed} for each, in order, once accepted. */
    void append(RecordBatch batch);

    /** Begins a round of heartbeats. The shell calls {@link #confirmed} for each, in order. */
    void confirm();

    void send(String peer, ToPeer message);

    /** Whether the shell gives a new cluster its feature level, by a {@code Call.Upgrade}. */
    default boolean choosesFirstLevel() {
      return false;
    }

    default KeptStates keptStates() {
      return KeptStates.NONE;
    }
  }

  /** Past this many, records gather and then share one batch. */
  public static final int MAX_IN_FLIGHT = 8;

  /** Answers that also need the batches before {@code position}. */
  private record Round(long position, List<Runnable> answers) {}

  private final Io io;
  private final long term;
  private final long firstPosition;

  /** Batches that take no more records, and wait for room. The open one follows them. */
  private final Deque<List<CatalogRecord>> ended = new ArrayDeque<>();

  // The open batch, and what has been said since the last flush or waits for that batch.
  private List<CatalogRecord> records = new ArrayList<>();
  private boolean urgent;
  private final List<Runnable> said = new ArrayList<>();
  private final List<Runnable> answers = new ArrayList<>();
  private final List<Runnable> afterRecords = new ArrayList<>();

  /** What waits for each batch in flight. The first of them is at {@link #committedPosition}. */
  private final List<List<Runnable>> inFlight = new ArrayList<>();

  private final Deque<Round> rounds = new ArrayDeque<>();
  private long committedPosition;
  private int held;

  /** For a planner that starts from {@code committed}, and whose first record starts its term. */
  public OutputBuffer(Io io, Catalog committed) {
    this.io = io;
    term = committed.term() + 1;
    firstPosition = committed.position();
    committedPosition = firstPosition;
  }

  public void record(CatalogRecord record) {
    records.add(record);
    urgent = true;
  }

  /** Has it ride with the next batch that goes anyway. No message and no read waits for it. */
  public void recordLazily(CatalogRecord record) {
    records.add(record);
  }

  /**
   * Puts later records in a later entry of the log. The catalog must be sound as it is, since that
   * entry may never commit. Outputs wait for both.
   */
  public void endBatch() {
    ended.add(records);
    records = new ArrayList<>();
    urgent = true;
  }

  /** Sends off the lazy records too. */
  public void hurry() {
    urgent |= !records.isEmpty();
  }

  /**
   * Runs {@code task} once every record so far is committed, lazy or not. It may use the planner.
   */
  public void afterCommit(Runnable task) {
    hold(afterRecords, task);
  }

  public void send(String peer, ToPeer message) {
    hold(said, () -> io.send(peer, message));
  }

  /** Holds an answer that may depend on any record, lazy or not. */
  public void answer(Runnable answer) {
    hurry();
    answerRead(answer);
  }

  /** Holds an answer that would do no harm if the lazy records never committed. */
  public void answerRead(Runnable answer) {
    hold(answers, answer);
  }

  /** Has what is said now wait for a new batch, even if that holds no record. */
  public void proveLeadership() {
    urgent = true;
  }

  /** The catalog's position once every record so far is committed. */
  public long position() {
    return committedPosition + inFlight.size() + ended.size() + (records.isEmpty() ? 0 : 1);
  }

  /**
   * Whether the archive has come this far. Coordinators on older disks then catch up from it, so
   * what only earlier catalogs name may be deleted from the store.
   */
  public boolean isWitnessed(long position) {
    return position <= io.keptStates().releasedThrough();
  }

  public boolean choosesFirstLevel() {
    return io.choosesFirstLevel();
  }

  public KeptStates keptStates() {
    return io.keptStates();
  }

  public int heldCount() {
    return held;
  }

  private void hold(List<Runnable> outputs, Runnable output) {
    held++;
    outputs.add(output);
  }

  /** To be called at the end of each turn. */
  public void flush() {
    while (!ended.isEmpty() && hasRoom()) {
      append(ended.remove(), new ArrayList<>());
    }
    if (urgent) {
      if (hasRoom()) {
        appendOpenBatch();
      }
      return;
    }
    long position = committedPosition + inFlight.size();
    if (!answers.isEmpty()) {
      rounds.add(new Round(position, take(answers)));
      io.confirm();
    }
    boolean tasks = records.isEmpty() && !afterRecords.isEmpty();
    runAt(position, take(said));
    if (tasks) {
      runAt(position, take(afterRecords));
      flush(); // If they ran at once, they may have said more.
    }
  }

  /** Until its first batch is accepted, another planner may turn out to have the same term. */
  private boolean hasRoom() {
    return inFlight.size() < (committedPosition == firstPosition ? 1 : MAX_IN_FLIGHT);
  }

  private void appendOpenBatch() {
    List<CatalogRecord> open = records;
    records = new ArrayList<>();
    urgent = false;
    List<Runnable> waiting = take(said);
    waiting.addAll(take(afterRecords));
    waiting.addAll(take(answers));
    append(open, waiting);
  }

  private void append(List<CatalogRecord> batch, List<Runnable> waiting) {
    long position = committedPosition + inFlight.size();
    inFlight.add(waiting);
    io.append(
        new RecordBatch(position, position == firstPosition ? RecordBatch.ANY_TERM : term, batch));
  }

  /** The oldest batch in flight has been applied and accepted. */
  public void committed() {
    committedPosition++;
    run(inFlight.removeFirst());
  }

  /** A majority has answered the oldest round. */
  public void confirmed() {
    Round round = rounds.remove();
    runAt(round.position(), round.answers());
  }

  private void runAt(long position, List<Runnable> outputs) {
    if (position > committedPosition) {
      inFlight.get(Math.toIntExact(position - committedPosition - 1)).addAll(outputs);
    } else {
      run(outputs);
    }
  }

  private void run(List<Runnable> outputs) {
    held -= outputs.size();
    outputs.forEach(Runnable::run);
  }

  private static List<Runnable> take(List<Runnable> outputs) {
    var taken = new ArrayList<>(outputs);
    outputs.clear();
    return taken;
  }
}
