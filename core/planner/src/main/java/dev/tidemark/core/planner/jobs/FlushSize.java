package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.catalog.collection.FlushRules;
import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.WriteLog;
import java.util.List;

/**
 * How many entries one flush takes. Its segments must pass through the nodes' slots, and so must
 * the whole rows that its patches give. Both are known only roughly before it is built. So its
 * worker may take fewer, and if it still lacks room it is discarded and the next takes half.
 */
final class FlushSize {
  /** A patched row is built by its node and stored by a compaction. Others get as much again. */
  private static final int SHARE_OF_FREE_ROOM = 4;

  private final ReplicaSet collection;
  private final Footprint footprint;
  private final Ledgers ledgers;

  /** The entries of the last flush, until it is in service or has been discarded. */
  private WriteLog offered = WriteLog.empty();

  private boolean saved;

  /** About how many bytes of lines were found to fit. */
  private long fittingBytes = Tail.JOB_BYTES;

  FlushSize(ReplicaSet collection, Footprint footprint, Ledgers ledgers) {
    this.collection = collection;
    this.footprint = footprint;
    this.ledgers = ledgers;
  }

  /** Usual lines then fit half of a node's slot. */
  static long maxBytes(long maxSegmentBytes) {
    return Math.min(maxSegmentBytes / 4, Tail.JOB_BYTES);
  }

  /** As many of the first entries as should fit, and at least one. */
  List<TailEntry> firstOf(List<TailEntry> due, long maxSegmentBytes) {
    WriteLog log = collection.state().tail().log();
    long bytes = Math.min(fittingBytes, maxBytes(maxSegmentBytes));
    List<TailEntry> entries = log.heapBytes() <= bytes ? due : TailEntry.firstOf(due, bytes);
    long patches = log.patches();
    long left = footprint.patchesThatFit(patches, roomForRows());
    if (left == patches) {
      return entries;
    }
    int count = 0;
    for (TailEntry entry : entries) {
      left -= entry.patchesOf(collection.allShards());
      if (left < 0) {
        break;
      }
      count++;
    }
    return entries.subList(0, Math.max(1, count));
  }

  private long roomForRows() {
    long room = collection.maySleep() ? ledgers.wakeRoom().segmentCap() : Long.MAX_VALUE;
    for (ReplicaState replica : collection.replicas()) {
      if (!replica.askedShards().isEmpty()) {
        Ledger ledger = ledgers.of(replica.node());
        long free = ledger.room(Ledger.Line.ROWS, 0) / SHARE_OF_FREE_ROOM;
        room = Math.min(room, Math.max(ledger.flushStep(), free));
      }
    }
    return room;
  }

  /** Says whether these entries are being tried for the first time. */
  boolean offer(List<TailEntry> entries) {
    boolean first = offered.isEmpty();
    offered = collection.state().tail().log().freeze(entries.getLast().change());
    return first;
  }

  /** The last flush lacks room. It may be saved and discarded between two {@link #review}s. */
  void foundUnfit() {
    saved = !offered.isEmpty();
  }

  /** Takes in what has become of the last flush. A worker builds all before it takes fewer. */
  void review() {
    if (offered.isEmpty()) {
      return;
    }
    long flushed = collection.state().current().tail().flushed();
    if (flushed >= offered.first()) {
      fittingBytes =
          flushed < offered.last()
              ? offered.freeze(flushed).heapBytes()
              : Math.min(Tail.JOB_BYTES, fittingBytes + fittingBytes / 4);
      offered = WriteLog.empty();
    } else if (saved && !FlushRules.isUnderWay(collection.state())) {
      fittingBytes = offered.heapBytes() / 2;
    }
    saved = FlushRules.isUnderWay(collection.state());
  }
}
