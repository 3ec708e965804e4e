package dev.tidemark.core.protocol;

import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that one node holds of one collection.
 *
 * @param ready the assigned slices that are open and verified
 * @param unready the other assigned slices
 * @param closeBehind the copies that have just loaded and opened a version within {@link
 *     Timing#LAG_MS}. One that lacks current is put in the next route all the same.
 * @param stagedReady the staged changes whose objects are all resident
 * @param missingBytes what its assigned slices and staged changes still need loaded
 * @param supersededBytes resident bytes that neither current, next nor a staged change uses
 * @param patchedBytes resident bytes of the rows that it has built from patches. They go when a
 *     compaction has settled those.
 * @param failedFrees how many superseded objects failed their last free
 * @param troubles the wanted objects that it cannot load at present
 * @param admitting the route that it admits searches at as an entry, which acknowledges the offer
 * @param pins the older routes that its running searches use
 * @param waste the segments whose hidden rows have doubled, or grown by a thirty-second of their
 *     rows or bytes since it was last given in this session. It is an estimate for one that is read
 *     in part.
 * @param rows the live rows of those of {@code ready} whose engine counts them
 * @param served the version that it admits searches at, with its tail, or 0
 */
public record ReplicaReport(
    String collection,
    List<SliceId> ready,
    List<SliceId> unready,
    List<ShardSet> closeBehind,
    List<Long> stagedReady,
    long missingBytes,
    long supersededBytes,
    long patchedBytes,
    int failedFrees,
    List<Trouble> troubles,
    @Nullable Pin admitting,
    List<Pin> pins,
    List<Waste> waste,
    List<SliceRows> rows,
    long served) {
  /** Whether it has the bytes of an earlier report, and no news of hidden rows. */
  public boolean countsAs(ReplicaReport earlier) {
    return waste.isEmpty()
        && supersededBytes == earlier.supersededBytes
        && patchedBytes == earlier.patchedBytes
        && failedFrees == earlier.failedFrees;
  }

  public record Pin(long route, long version) {}

  /** The rows of a segment that later rows hide, and about how much of its objects' length. */
  public record Waste(long segment, int hiddenRows, long hiddenBytes) {
    /** A segment is reported again when its waste has grown by one in this many rows or bytes. */
    public static final int STEPS = 32;

    /** Less than one part in so many is a trace. All traces come to a tenth of the headroom. */
    public static final int TRACES = 512;

    /** Says that a segment has hidden rows, though only a trace. */
    public static Waste trace(long segment) {
      return new Waste(segment, 0, 0);
    }
  }

  /**
   * A load that is not progressing. The node keeps retrying it.
   *
   * @param lost true if the store lacks the object or has it corrupt; false if it has been failing
   *     or hanging for {@link Timing#STALL_MS}. Waiting for a turn on the link or for room is
   *     neither.
   * @param patchBytes if an open found no room for the rows that patches give, what those come to
   *     at least
   * @param refused whether it is the collection's own engine that will not load the object
   * @param wholeEngine whether that engine is slow or starting again. The object is then any one of
   *     the copy's.
   */
  public record Trouble(
      StoredObject object,
      boolean lost,
      String detail,
      long patchBytes,
      boolean refused,
      boolean wholeEngine) {
    public Trouble(
        StoredObject object, boolean lost, String detail, long patchBytes, boolean refused) {
      this(object, lost, detail, patchBytes, refused, false);
    }

    public Trouble(StoredObject object, boolean lost, String detail, long patchBytes) {
      this(object, lost, detail, patchBytes, false);
    }

    public Trouble(StoredObject object, boolean lost, String detail) {
      this(object, lost, detail, 0);
    }
  }
}
