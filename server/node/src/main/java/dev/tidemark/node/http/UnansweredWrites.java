package dev.tidemark.node.http;

import dev.tidemark.api.LineIds;
import dev.tidemark.engine.RowTable;
import dev.tidemark.model.DraftName;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's unanswered writes without a token, by row. Any thread may use it.
 *
 * <p>A write's ids are read only once another call overlaps it, and never on an event loop. Until
 * then it is loose, and so it stays if it is large or the index is full. A later write looks its
 * own rows up in the index, and is compared with each loose one.
 */
final class UnansweredWrites {
  /** An indexed row takes about 70 bytes of heap, and a loose write's takes 8. */
  private static final int MAX_INDEXED_ROWS = 1 << 17;

  private static final int MAX_INDEXED_ROWS_EACH = 1_024;

  /** The row is the hash of an id in the index, and else 0. */
  record Place(String collection, long row, long number) {}

  private static final Comparator<Place> ORDER =
      Comparator.comparing(Place::collection)
          .thenComparingLong(Place::row)
          .thenComparingLong(Place::number);

  private final NavigableMap<Place, Write> all = new ConcurrentSkipListMap<>(ORDER);
  private final NavigableMap<Place, Write> loose = new ConcurrentSkipListMap<>(ORDER);
  private final NavigableMap<Place, Write> byRow = new ConcurrentSkipListMap<>(ORDER);
  private final AtomicLong arrivals = new AtomicLong();
  private final Semaphore indexRoom;

  UnansweredWrites() {
    this(MAX_INDEXED_ROWS);
  }

  UnansweredWrites(int maxIndexedRows) {
    indexRoom = new Semaphore(maxIndexedRows);
  }

  /** A call's place in the order of arrival. */
  class Turn {
    final Place place;

    /**
     * A collection's write reaches its drafts, so their writes wait for it. A draft's write changes
     * no other rows than its own, and a rebuild would hold up the live feed if that waited for it.
     */
    private final List<String> follows;

    private Turn(String collection) {
      place = new Place(collection, 0, arrivals.incrementAndGet());
      follows = Stream.of(collection, DraftName.owner(collection)).distinct().toList();
    }

    /** Whether nothing can hold it up. This reads no body. */
    boolean isFirst() {
      return follows.stream().allMatch(name -> before(all, name, 0).isEmpty());
    }

    /** The writes that it must wait for, found as they are asked for. Some may come twice. */
    Stream<Write> heldUpBy() {
      return earlier(all, 0).filter(other -> other.rows().length > 0);
    }

    Stream<Write> earlier(NavigableMap<Place, Write> writes, long row) {
      return follows.stream().flatMap(name -> before(writes, name, row).stream());
    }

    /** The newest is first, since the others have mostly been answered once that has. */
    private Collection<Write> before(NavigableMap<Place, Write> writes, String name, long row) {
      return writes
          .subMap(new Place(name, row, 0), true, new Place(name, row, place.number()), false)
          .descendingMap()
          .values();
    }
  }

  /** The turn of a call that may undo any row. No later call waits for it. */
  Turn ofAnyRow(String collection) {
    return new Turn(collection);
  }

  /** The caller must {@link Write#end} it. */
  Write add(String collection, @Nullable String key, byte[] body) {
    var write = new Write(collection, key, body);
    loose.put(write.place, write);
    all.put(write.place, write);
    return write;
  }

  final class Write extends Turn {
    final CompletableFuture<Boolean> answered = new CompletableFuture<>();
    private final @Nullable String key;
    private final byte[] body;

    /** Its own lock, so that an event loop which ends the write never waits for a parse. */
    private final Object reading = new Object();

    /** Sorted hashes. With 32 bits, any two large batches would seem to share a row. */
    private long @Nullable [] rows;

    private long[] indexed = {};
    private boolean ended;

    private Write(String collection, @Nullable String key, byte[] body) {
      super(collection);
      this.key = key;
      this.body = body;
    }

    /**
     * A write enters the index before it stops being loose, so it is missed by neither look if the
     * loose ones are looked at first. A repeat of this very write may overtake it.
     */
    @Override
    Stream<Write> heldUpBy() {
      long[] own = index();
      Stream<Write> compared = earlier(loose, 0).filter(other -> intersect(other.index(), own));
      Stream<Write> lookedUp =
          Arrays.stream(own)
              .takeWhile(_ -> !byRow.isEmpty())
              .mapToObj(row -> earlier(byRow, row))
              .flatMap(Function.identity());
      return Stream.of(compared, lookedUp)
          .flatMap(Function.identity())
          .filter(other -> key == null || !key.equals(other.key));
    }

    /** Gives its rows, and enters them into the index if they fit. */
    private long[] index() {
      long[] own = rows();
      synchronized (this) {
        if (!ended
            && indexed.length == 0
            && own.length <= MAX_INDEXED_ROWS_EACH
            && indexRoom.tryAcquire(own.length)) {
          indexed = own;
          Arrays.stream(own).forEach(row -> byRow.put(placeOf(row), this));
          loose.remove(place);
        }
      }
      return own;
    }

    void end() {
      synchronized (this) {
        ended = true;
        all.remove(place);
        loose.remove(place);
        Arrays.stream(indexed).forEach(row -> byRow.remove(placeOf(row)));
        indexRoom.release(indexed.length);
      }
      answered.complete(true);
    }

    private Place placeOf(long row) {
      return new Place(place.collection(), row, place.number());
    }

    private long[] rows() {
      synchronized (reading) {
        if (rows == null) {
          LongStream.Builder hashes = LongStream.builder();
          var _ =
              LineIds.read(
                  body, id -> hashes.add(RowTable.hashOf(id.getBytes(StandardCharsets.UTF_8))));
          rows = hashes.build().sorted().toArray();
        }
        return rows;
      }
    }
  }

  /** How many writes a later one is compared with, and how many rows are indexed. */
  record Size(int looseWrites, int indexedRows) {}

  Size size() {
    return new Size(loose.size(), byRow.size());
  }

  private static boolean intersect(long[] some, long[] others) {
    return some.length > others.length
        ? intersect(others, some)
        : Arrays.stream(some).anyMatch(hash -> Arrays.binarySearch(others, hash) >= 0);
  }
}
