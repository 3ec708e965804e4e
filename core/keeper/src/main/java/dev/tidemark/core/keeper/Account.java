package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.Memory;
import java.util.LinkedHashMap;
import java.util.Map;

/** The ledger's sums for one collection, or for the whole node. */
final class Account {
  /** Called when a sum or a trouble changes. */
  final Runnable changed;

  final Map<StoredObject, ReplicaReport.Trouble> troubles = new LinkedHashMap<>();
  private long currentBytes;
  private long nextBytes;
  private long stagedBytes;
  private long supersededBytes;
  long residentBytes;
  long missingBytes;
  long lineBytes;

  /** The part of its resident bytes that is patched rows. */
  long patchedBytes;

  /** The same with the parts of its tail, which the planner charges with the tail. */
  long builtBytes;

  /**
   * How long its loads have gone without a byte, over those that were given up. If compaction
   * replaced each hung object within the time that makes a stall, none would ever be reported
   * (ChurnTest).
   */
  long silentMs;

  /** Whether its collection is on demand, and this node is letting go of its copy. */
  boolean fallsAsleep;

  int objects;
  private int freeing;
  private int failedFrees;
  private long failedFreeBytes;

  Account(Runnable changed) {
    this.changed = changed;
  }

  /** Adds an object in its present state to the sums, or with a sign of -1 takes it out. */
  void count(Resident resident, int sign) {
    long charge = sign * resident.object.charge();
    objects += sign;
    freeing += resident.state == Resident.State.FREEING ? sign : 0;
    if (resident.state.charged()) {
      residentBytes += charge;
      patchedBytes += resident.patched && !resident.ofTail ? charge : 0;
      builtBytes += resident.patched ? charge : 0;
      switch (resident.state.leaving() ? Purpose.SUPERSEDED : resident.purpose) {
        case CURRENT -> currentBytes += charge;
        case NEXT -> nextBytes += charge;
        case STAGED -> stagedBytes += charge;
        case PAGE, SUPERSEDED -> supersededBytes += charge;
      }
    }
    if (resident.state.leaving() && resident.failures > 0) {
      failedFrees += sign;
      failedFreeBytes += charge;
    }
  }

  void countLines(long bytes) {
    lineBytes += bytes;
    residentBytes += bytes;
    currentBytes += bytes;
  }

  /** The same for the buffers and marks of {@link KeptSlices}. */
  void countForPins(long bytes) {
    lineBytes += bytes;
    residentBytes += bytes;
    supersededBytes += bytes;
  }

  /** As {@link #count}, for what it lacks of an object that it claims, whoever pays for that. */
  void countMissing(Resident resident, int sign) {
    if (resident.state != Resident.State.LOADED && resident.purpose != Purpose.SUPERSEDED) {
      missingBytes += sign * resident.object.charge();
    }
  }

  /** Whether it has loads or frees to see through. */
  boolean isBusy() {
    return missingBytes > 0 || freeing > 0;
  }

  Memory memory() {
    return new Memory(
        residentBytes,
        currentBytes,
        nextBytes,
        stagedBytes,
        supersededBytes,
        failedFrees,
        failedFreeBytes);
  }
}
