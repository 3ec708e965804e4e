package dev.tidemark.core.keeper;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.StoredObject;

/** One attempt to bring an object into memory. Its charge is already in the ledger. */
public final class Load {
  static final long FETCHED = Long.MAX_VALUE;

  final Resident resident;
  final Lanes.Lane lane;
  final long startedAtMs;
  private volatile long bytes;

  /** The bytes that the keeper last saw, and when they last grew. */
  long seenBytes;

  long grewAtMs;

  /** The same, and later by any wait that a busy link excuses. */
  long seenAtMs;

  boolean cancelled;
  boolean timedOut;

  Load(Resident resident, Lanes.Lane lane, long nowMs) {
    this.resident = resident;
    this.lane = lane;
    this.startedAtMs = nowMs;
    this.seenAtMs = nowMs;
  }

  public CollectionSpec spec() {
    return resident.spec;
  }

  public StoredObject object() {
    return resident.object;
  }

  /** Says, from any thread, how many bytes have arrived so far. */
  public void progress(long bytesSoFar) {
    bytes = bytesSoFar;
  }

  /** Says, from any thread, that only local work remains, which never counts as a stall. */
  public void fetched() {
    bytes = FETCHED;
  }

  boolean isArriving() {
    return seenBytes > 0 && bytes != FETCHED;
  }

  /** In bytes a millisecond. Bytes come in chunks, so it is taken up to when they last grew. */
  double speed() {
    return (double) seenBytes / Math.max(1, grewAtMs - startedAtMs);
  }

  long bytes() {
    return bytes;
  }
}
