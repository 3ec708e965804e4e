package dev.tidemark.store;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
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

  /** Not saved, but sent by release 0.6.0, to ask only whether the group is {@link #EVICTED}. */
  public static final String IS_EVICTED = "evicted?";

  /**
   * Not saved, but sent with notes that are to be added in their order, in a place with the mark.
   * The reply has those that the store took.
   */
  public static final String ADD_ONLY = "add-only";

  /** Not saved, but sent with notes to ask which of them a place with the mark has. */
  public static final String FIND_ONLY = "find-only";

  /** Not saved, but sent with notes that a place with the mark is to lose. From feature level 3. */
  public static final String REMOVE_ONLY = "remove-only";

  private static final Logger LOG = LoggerFactory.getLogger(Tenancy.class);

  private static final String PROBE = "probe";

  /** A lone coordinator of release 0.6.0 leaves a count a second, and stalls unless old ones go. */
  private static final String GENERATION = "tally-";

  /** For each group, the members that were replaced, their leases, and whether it is evicted. */
  static final String GROUPS = "groups/";

  /** For each group, where its members have listened. */
  private static final String ADDRESSES = "addresses/";

  /** For each cluster whose backup was restored here, the restores. */
  private static final String RESTORES = "restores/";

  /** For each cluster, its latest stamp and those that are proposed. */
  private static final String STAMPS = "stamps/";

  private final Backend anywhere;
  private final ConfinedBackend own;
  private final MarkFinder marks;

  Tenancy(Backend anywhere, ConfinedBackend own) {
    this.anywhere = anywhere;
    this.own = own;
    marks = new MarkFinder(anywhere);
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

  /**
   * The longest lease that any of the group's coordinators may hold. It is absent unless the group
   * has run at feature level 3, before which a coordinator may acknowledge writes without one.
   *
   * <p>To outwait a group, {@link #evict} it first, then read this, and then wait that long. A
   * coordinator records a lease before the look that begins it. So either this finds the lease, or
   * that look finds the eviction.
   */
  public Optional<Duration> lease(long group) throws IOException {
    return read(anywhere, GROUPS, group).stream()
        .flatMap(note -> LeaseNote.parse(note).stream())
        .map(LeaseNote::length)
        .max(Comparator.naturalOrder());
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

  public boolean isEvicted(long group) throws IOException {
    return anywhere.has(prefix(GROUPS, group) + EVICTED);
  }

  /**
   * Adds to a coordinator group's notes, and returns them all. It deletes the generations that
   * {@code notes} lacks and has a higher one than. That takes a listing, which {@link #IS_EVICTED},
   * {@link #ADD_ONLY} and {@link #FIND_ONLY} do without.
   */
  public List<String> exchangeNotes(long group, List<String> notes) throws IOException {
    if (isEvicted(group)) {
      return List.of(EVICTED); // Its mark is gone.
    }
    if (notes.contains(IS_EVICTED)) {
      return List.of();
    }
    // A group that has restarted needs its notes before it can say which store is its own.
    Backend place = own.wasProven() ? own : anywhere;
    boolean marked = marks.hasMark(group);
    var named = new ArrayList<>(notes);
    List<String> reply;
    if (named.remove(FIND_ONLY)) {
      reply = marked ? find(group, named) : List.of();
    } else if (named.remove(ADD_ONLY)) {
      reply = marked ? addUntilRefused(place, group, named) : List.of();
    } else if (named.remove(REMOVE_ONLY)) {
      if (marked) {
        tidy(place, named.stream().map(note -> key(prefix(GROUPS, group), note)).toList());
      }
      reply = List.of();
    } else {
      reply = listAndAdd(place, group, marked ? notes : withoutGenerations(notes));
    }
    if (marked && own.isMountable() && isEvicted(group)) {
      return List.of(EVICTED); // The volume was mounted only after the first look.
    }
    // A volume may have been unmounted meanwhile, and a bare mount point lacks every note.
    return marked && (!own.isMountable() || marks.hasMark(group)) ? with(MARKED, reply) : reply;
  }

  /** The notes, and one of the words that are not saved. */
  public static List<String> with(String word, List<String> notes) {
    return Stream.concat(notes.stream(), Stream.of(word)).toList();
  }

  private List<String> find(long group, List<String> notes) throws IOException {
    var looks = new LinkedHashMap<String, FutureTask<Boolean>>();
    for (String note : notes) {
      looks.put(note, new FutureTask<>(() -> anywhere.has(key(prefix(GROUPS, group), note))));
    }
    looks.values().forEach(Thread::startVirtualThread);
    var found = new ArrayList<String>();
    for (var look : looks.entrySet()) {
      if (Interruptible.await(look.getValue())) {
        found.add(look.getKey());
      }
    }
    return found;
  }

  private static List<String> addUntilRefused(Backend place, long group, List<String> notes) {
    var taken = new ArrayList<String>();
    try {
      for (String note : notes) {
        put(place, prefix(GROUPS, group), note);
        taken.add(note);
      }
    } catch (IOException e) {
      LOG.debug("the store can be read, but takes no note", e);
    }
    return taken;
  }

  private static List<String> listAndAdd(Backend place, long group, List<String> notes)
      throws IOException {
    List<String> all = addTo(read(place, GROUPS, group), place, prefix(GROUPS, group), notes);
    long highest = generation(notes);
    List<String> outdated =
        all.stream()
            .filter(note -> isGeneration(note) && countOf(note) < highest && !notes.contains(note))
            .map(note -> prefix(GROUPS, group) + note)
            .toList();
    if (!outdated.isEmpty()) {
      tidy(place, outdated);
    }
    return all;
  }

  /** The highest count among a group's notes, or 0. */
  private static long generation(List<String> notes) {
    return notes.stream().filter(Tenancy::isGeneration).mapToLong(Tenancy::countOf).max().orElse(0);
  }

  private static List<String> withoutGenerations(List<String> notes) {
    return notes.stream().filter(note -> !isGeneration(note)).toList();
  }

  private static boolean isGeneration(String note) {
    return note.matches(GENERATION + "[0-9]{1,18}");
  }

  private static long countOf(String generationNote) {
    return Long.parseLong(generationNote.substring(GENERATION.length()));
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
        put(place, prefix, note);
      }
    }
    return List.copyOf(all);
  }

  private static void put(Backend place, String prefix, String note) throws IOException {
    place.put(key(prefix, note), Payload.of((note + "\n").getBytes(StandardCharsets.UTF_8)));
  }

  private static String key(String prefix, String note) {
    return prefix + URLEncoder.encode(note, StandardCharsets.UTF_8);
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
