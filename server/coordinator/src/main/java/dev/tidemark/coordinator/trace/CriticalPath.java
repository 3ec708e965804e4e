package dev.tidemark.coordinator.trace;

import dev.tidemark.model.status.ChangeTrace;
import dev.tidemark.model.status.Stage;
import dev.tidemark.wire.TraceNotes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lays one seal's stages end to end. From its arrival at the planner on, each ends at a time of
 * this process's clock, so they add up whatever the other processes say.
 */
final class CriticalPath {
  /** A turn's command and its batch are noted within this long of each other. */
  private static final long SAME_TURN_MICROS = 1_000;

  private final Timeline timeline;
  private final Seal seal;
  private final String self;
  private final long now;
  private final Spans spans = new Spans();
  private long totalMicros;
  private long reached;

  private CriticalPath(Timeline timeline, Seal seal, String self, long now) {
    this.timeline = timeline;
    this.seal = seal;
    this.self = self;
    this.now = now;
    this.reached = seal.arrivedAt;
  }

  /**
   * A seal's trace so far.
   *
   * @param ledSince when this planner started
   */
  static Traced of(Timeline timeline, Seal seal, String self, long ledSince, Hops hops, long now) {
    var path = new CriticalPath(timeline, seal, self, now);
    boolean served = seal.change <= timeline.servedThrough();
    if (seal.relayed != null) {
      path.toPlanner(seal.relayed, ledSince, hops);
    }
    path.toEntries(served);
    return new Traced(
        new ChangeTrace(
            timeline.collection,
            seal.change,
            served,
            path.totalMicros / 1e3,
            0,
            seal.relayed == null ? 0 : seal.relayed.bytes(),
            path.spans),
        path.reached);
  }

  private void toPlanner(TraceNotes.Relayed write, long ledSince, Hops hops) {
    TraceNotes.Held worker = write.worker();
    add(Stage.RECEIVE, seal.receiver, write.receive());
    add(Stage.RETRY, seal.receiver, write.retry());
    add(
        Stage.NETWORK,
        worker.id(),
        hops.oneWay(seal.receiver + " " + worker.id(), write.roundTrip() - worker.total()));
    worker.laps().forEach(lap -> add(lap.stage(), worker.id(), lap.micros()));
    long remainder = worker.submit() - (seal.answeredAt - seal.arrivedAt);
    if (seal.arrivedAt - remainder < ledSince) {
      add(Stage.COMMIT, self, remainder); // It has waited for an election.
    } else {
      add(Stage.NETWORK, self, hops.oneWay(worker.id(), remainder));
    }
  }

  private void toEntries(boolean served) {
    Round own = seal.inTail ? awaitLength() : awaitVersion();
    if (own != null) {
      promote(own, served);
    }
  }

  /** An entry is sent once it is committed, and the seals before it are in service. */
  private @Nullable Round awaitLength() {
    Round own = timeline.lengths.of(seal.change);
    long askedAt = own == null ? now : own.askedAt;
    if (seal.saved != null) {
      until(Math.min(askedAt, seal.saved.fullSince()), Stage.QUEUE, self);
    }
    until(Math.min(askedAt, seal.answeredAt), Stage.COMMIT, self);

    timeline.rounds.reversed().values().stream()
        .filter(base -> base.through < seal.change && base.askedAt < askedAt)
        .findFirst()
        .filter(
            base ->
                own == null
                    || (base.promotion != null
                        && base.promotion.fullSince() <= askedAt + SAME_TURN_MICROS))
        .ifPresent(base -> awaitPromotion(base, askedAt));
    until(askedAt, Stage.QUEUE, self);
    return own;
  }

  private void awaitPromotion(Round earlier, long latest) {
    until(
        Math.min(latest, earlier.promotion == null ? now : earlier.promotion.at()),
        Stage.BEHIND,
        earlier.straggler().orElse(self));
  }

  private @Nullable Round awaitVersion() {
    var earlier = new ArrayList<Round>();
    Round own = null;
    for (Round round : timeline.rounds.values()) {
      if (round.through < seal.change) {
        earlier.add(round);
      } else if (own == null || own.promotion == null) {
        own = round; // One that was abandoned gives way to the next.
      }
    }
    long askedAt = own == null ? now : own.slowest == null ? own.askedAt : own.slowest.askedAt();
    awaitTurn(earlier, askedAt);
    return own;
  }

  private void promote(Round own, boolean served) {
    load(own);
    if (own.promotion == null) {
      return;
    }
    until(own.promotion.committedAt(now), Stage.COMMIT, self);
    until(own.announcedAt, Stage.QUEUE, self);
    Seal.Admission last = seal.admission;
    if (!served) {
      until(now, Stage.OFFER, timeline.lacking(seal).orElse(self));
    } else if (last != null) {
      until(last.offeredAt(), Stage.OFFER, last.node());
      until(last.offeredAt() + last.network(), Stage.NETWORK, last.node());
      until(last.at(), Stage.OFFER, last.node());
    }
  }

  /** From its arrival until the slowest node is asked to open it. */
  private void awaitTurn(List<Round> earlier, long askedAt) {
    if (seal.saved != null) {
      until(Math.min(askedAt, seal.saved.fullSince()), Stage.QUEUE, self);
      until(Math.min(askedAt, seal.saved.at()), Stage.COMMIT, self);
    }
    for (Round round : earlier) {
      Append promotion = round.promotion;
      if (promotion == null && round != earlier.getLast()) {
        continue;
      }
      awaitRoom(Math.min(askedAt, round.askedAt));
      until(
          Math.min(askedAt, promotion == null ? now : promotion.at()),
          Stage.BEHIND,
          round.straggler().orElse(self));
      if (promotion != null) {
        until(Math.min(askedAt, promotion.committedAt(now)), Stage.COMMIT, self);
        until(Math.min(askedAt, round.announcedAt), Stage.QUEUE, self);
      }
    }
    awaitRoom(askedAt);
  }

  /** With no version ahead of it, a seal waits for memory, or loads on its own if it is large. */
  private void awaitRoom(long end) {
    Seal.Staging staging = seal.staging;
    until(staging == null ? end : Math.min(end, staging.at()), Stage.ROOM, self);
    if (staging != null) {
      until(end, Stage.LOAD, staging.node());
    }
  }

  /** From then until its promotion goes to the log. */
  private void load(Round round) {
    Round.Load slowest = round.slowest;
    if (slowest != null) {
      long held = slowest.took().load() + slowest.took().open();
      until(slowest.heardAt() - held, Stage.NETWORK, slowest.node());
      until(slowest.heardAt() - slowest.took().open(), Stage.LOAD, slowest.node());
      until(slowest.heardAt(), Stage.OPEN, slowest.node());
    }
    Append promotion = round.promotion;
    long decidedAt = promotion == null ? now : promotion.fullSince();
    // Followers are not waited for, so the last report before a promotion was enough for it.
    if (round.loading.isEmpty() || (promotion != null && slowest != null)) {
      until(decidedAt, Stage.QUEUE, self);
    } else {
      until(decidedAt, Stage.LOAD, round.straggler().orElseThrow());
    }
    if (promotion != null) {
      until(promotion.at(), Stage.COMMIT, self);
    }
  }

  private void until(long time, Stage stage, String process) {
    long end = Math.min(time, now);
    if (end > reached) {
      add(stage, process, end - reached);
      reached = end;
    }
  }

  private void add(Stage stage, String process, long micros) {
    if (micros <= 0) {
      return;
    }
    totalMicros += micros;
    spans.extend(stage, process, micros);
  }
}
