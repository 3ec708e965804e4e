package dev.tidemark.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a store records of the clusters that have used it. Each note is a file's name, so none can
 * overwrite another.
 */
public final class Tenancy {
  /** The note of a group whose store a restore has given to another. */
  public static final String EVICTED = "evicted";

  /** Not saved, but given with the notes of a group that has its mark in that place. */
  public static final String MARKED = "marked";

  /** Not saved, but sent in place of notes, to ask only whether the group is {@link #EVICTED}. */
  public static final String IS_EVICTED = "evicted?";

  /** Not saved, but sent with notes that are to be added without listing the others. */
  public static final String ADD_ONLY = "add-only";

  private static final Logger LOG = LoggerFactory.getLogger(Tenancy.class);

  private static final String PROBE = "probe";

  /** What the note of a lone coordinator's count begins with. Only the highest is kept. */
  private static final String TALLY = "tally-";

  /** For each group, the members that were replaced, its tally, and whether it is evicted. */
  private static final String GROUPS = "groups/";

  /** For each group, where its members have listened. */
  private static final String ADDRESSES = "addresses/";

  /** For each cluster whose backup was restored here, the restores. */
  private static final String RESTORES = "restores/";

  /** For each cluster, its latest stamp and those that are proposed. */
  private static final String STAMPS = "stamps/";

  private final Backend anywhere;
  private final ConfinedBackend own;

  /** The key of the mark that a listing last found. It proves nothing until it is read again. */
  private volatile String lastMark = "";

  Tenancy(Backend anywhere, ConfinedBackend own) {
    this.anywhere = anywhere;
    this.own = own;
  }

  /** The clusters that have a mark here. */
  public List<Long> marked() throws IOException {
    return anywhere.listAll(StoreId.FOLDER, "").stream()
        .flatMap(key -> StoreId.clusterOf(key).stream())
        .distinct()
        .toList();
  }

  public void addStamp(long cluster, long stamp) throws IOException {
    own.put(stampKey(cluster, stamp), Payload.of("stamp\n".getBytes(StandardCharsets.UTF_8)));
  }

  /** It needs no proof of the place. */
  public boolean hasStamp(long cluster, long stamp) throws IOException {
    return anywhere.has(stampKey(cluster, stamp));
  }

  /** It lists a folder in which many files have been deleted, so no write may wait for it. */
  public List<Long> stamps(long cluster) throws IOException {
    return read(anywhere, STAMPS, cluster).stream()
        .filter(name -> name.matches("[0-9a-f]{1,16}"))
        .map(name -> Long.parseUnsignedLong(name, 16))
        .toList();
  }

  public void removeStamps(long cluster, List<Long> stamps) {
    tidy(own, stamps.stream().map(stamp -> stampKey(cluster, stamp)).toList());
  }

  /** Deletes notes that no longer count. One that stays does no harm, so this fails nothing. */
  private static void tidy(Backend place, List<String> keys) {
    try {
      place.delete(keys);
    } catch (IOException e) {
      LOG.debug("outdated notes stay in the store", e);
    }
  }

  public static String stampKey(long cluster, long stamp) {
    return prefix(STAMPS, cluster) + Long.toHexString(stamp);
  }

  public void addAddresses(long group, List<String> addresses) throws IOException {
    add(own, ADDRESSES, group, addresses);
  }

  public List<String> addresses(long group) throws IOException {
    return read(own, ADDRESSES, group);
  }

  public void evict(long group) throws IOException {
    add(own, GROUPS, group, List.of(EVICTED));
  }

  public void addRestore(long source, String note) throws IOException {
    add(own, RESTORES, source, List.of(note));
  }

  public boolean hasRestoreOf(long source) throws IOException {
    return !read(own, RESTORES, source).isEmpty();
  }

  /** The files that note a restore, of whichever cluster's backup. */
  public List<String> restores() throws IOException {
    return own.listAll(RESTORES, "");
  }

  /**
   * Tells this place from its copies. It leaves a note here, under a group that nobody has, while
   * {@code isFound} has others look for that group's notes.
   */
  public boolean probe(LongPredicate isFound) throws IOException {
    long group = new SecureRandom().nextLong();
    add(own, GROUPS, group, List.of(PROBE));
    try {
      return isFound.test(group);
    } finally {
      tidy(own, List.of(prefix(GROUPS, group) + PROBE));
    }
  }

  private boolean isEvicted(long group) throws IOException {
    return anywhere.has(prefix(GROUPS, group) + EVICTED);
  }

  /** Adds to a coordinator group's notes, and returns them all, unless {@link #ADD_ONLY}. */
  public List<String> exchangeNotes(long group, List<String> notes) throws IOException {
    if (isEvicted(group)) {
      return List.of(EVICTED); // Its mark is gone.
    }
    if (notes.contains(IS_EVICTED)) {
      return List.of();
    }
    // A group that has restarted needs its notes before it can say which store is its own.
    Backend place = own.wasProven() ? own : anywhere;
    Future<Boolean> mark = lookForMark(group);
    List<String> found = notes.contains(ADD_ONLY) ? List.of() : read(place, GROUPS, group);
    boolean marked = await(mark);
    List<String> added =
        (marked ? notes : withoutTallies(notes))
            .stream().filter(note -> !note.equals(ADD_ONLY)).toList();
    List<String> all = addTo(found, place, prefix(GROUPS, group), added);
    List<String> outdated =
        all.stream()
            .filter(note -> isTally(note) && countOf(note) < tally(notes))
            .map(note -> prefix(GROUPS, group) + note)
            .toList();
    if (marked && !outdated.isEmpty()) {
      tidy(place, outdated);
    }
    return marked ? Stream.concat(all.stream(), Stream.of(MARKED)).toList() : all;
  }

  /**
   * A bucket is searched for the mark while its notes are listed. A directory is searched first: if
   * its volume were mounted meanwhile, a bare mount point's lack of notes would count.
   */
  private Future<Boolean> lookForMark(long group) {
    var look = new FutureTask<>(() -> hasMark(group));
    if (own.isMountable()) {
      look.run();
    } else {
      Thread.startVirtualThread(look);
    }
    return look;
  }

  private boolean hasMark(long group) throws IOException {
    String known = lastMark;
    if (known.startsWith(StoreId.prefix(group)) && anywhere.has(known)) {
      return true;
    }
    Optional<String> mark =
        anywhere.listAll(StoreId.FOLDER, "").stream()
            .filter(key -> StoreId.clusterOf(key).equals(Optional.of(group)))
            .findFirst();
    mark.ifPresent(key -> lastMark = key);
    return mark.isPresent();
  }

  private static boolean await(Future<Boolean> look) throws IOException {
    try {
      return look.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while looking for the store's mark");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
    }
  }

  public static String tallyNote(long count) {
    return TALLY + count;
  }

  /** The highest count among a group's notes, or 0. */
  public static long tally(List<String> notes) {
    return notes.stream().filter(Tenancy::isTally).mapToLong(Tenancy::countOf).max().orElse(0);
  }

  public static List<String> withoutTallies(List<String> notes) {
    return notes.stream().filter(note -> !isTally(note)).toList();
  }

  private static boolean isTally(String note) {
    return note.matches(TALLY + "[0-9]{1,18}");
  }

  private static long countOf(String tallyNote) {
    return Long.parseLong(tallyNote.substring(TALLY.length()));
  }

  private static void add(Backend place, String folder, long group, Collection<String> notes)
      throws IOException {
    addTo(read(place, folder, group), place, prefix(folder, group), notes);
  }

  private static List<String> addTo(
      List<String> found, Backend place, String prefix, Collection<String> notes)
      throws IOException {
    var all = new TreeSet<>(found);
    for (String note : notes) {
      if (all.add(note)) {
        place.put(
            prefix + URLEncoder.encode(note, StandardCharsets.UTF_8),
            Payload.of((note + "\n").getBytes(StandardCharsets.UTF_8)));
      }
    }
    return List.copyOf(all);
  }

  private static List<String> read(Backend place, String folder, long group) throws IOException {
    String prefix = prefix(folder, group);
    return place.listAll(folder, prefix).stream()
        .map(key -> URLDecoder.decode(key.substring(prefix.length()), StandardCharsets.UTF_8))
        .toList();
  }

  private static String prefix(String folder, long group) {
    return folder + Long.toHexString(group) + ".";
  }
}
