package dev.tidemark.worker;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.wire.PutBack;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds objects that the store has lost, and has the nodes put them back. A node reads an object
 * once, so its copy could otherwise be the last for months, and go with its disk (ScrubTest).
 *
 * <p>Each round finds every missing file. Damage inside a file shows only when it is read, so a
 * round also reads some objects, and the next goes on from there. What fails for one file or
 * collection is reported, and stops the work for no other.
 */
final class Scrub {
  private static final Logger LOG = LoggerFactory.getLogger(Scrub.class);

  /** At a round every five minutes, a store of any size is read through in a week. */
  private static final int ROUNDS_PER_PASS = 2_016;

  /** A small store is read through sooner. */
  private static final long LEAST_BYTES = 256 << 20;

  /** A request takes as long as so many bytes, which makes the least round 200 small objects. */
  private static final long REQUEST_BYTES = LEAST_BYTES / 200 + 1;

  private static final Comparator<StoredObject> ORDER =
      Comparator.comparing(StoredObject::file)
          .thenComparingLong(StoredObject::offset)
          .thenComparingLong(StoredObject::length);

  /** The next round may be another worker's. */
  private static final long WARNING_MS = 15 * 60_000;

  private static final int MAX_QUOTED = 5;

  private final CatalogClient catalog;
  private final ObjectStore store;
  private final Wire wire;
  private final NavigableMap<About, Finding> findings =
      new ConcurrentSkipListMap<>(
          Comparator.comparing(About::kind).thenComparing(About::collection));

  /** The object that was read last. Only one round runs at a time. */
  private volatile @Nullable StoredObject cursor;

  /** The most serious first. */
  private enum Kind {
    LOST,
    UNREADABLE,
    UNCHECKED
  }

  /** A finding takes the place only of an earlier one about the same. */
  private record About(Kind kind, String collection) {}

  private record Finding(String warning, long atMs) {}

  Scrub(CatalogClient catalog, ObjectStore store, Wire wire) {
    this.catalog = catalog;
    this.store = store;
    this.wire = wire;
  }

  /** What the store must have for each collection and draft. */
  Map<String, List<StoredObject>> objectsInUse() throws IOException {
    // Each round tries every collection again.
    findings.keySet().removeIf(about -> about.kind() == Kind.UNCHECKED);
    var objects = new HashMap<String, List<StoredObject>>();
    for (List<String> batch : catalog.collections()) {
      try {
        objects.putAll(catalog.objectsInUse(batch));
      } catch (TidemarkException _) {
        for (String collection : batch) {
          forOne(collection, () -> objects.putAll(catalog.objectsInUse(List.of(collection))));
        }
      }
    }
    return objects;
  }

  /** Checks objects that were in use against a listing that began later. */
  void run(Map<String, List<StoredObject>> inUse, Set<String> listed) throws IOException {
    var damaged = new HashSet<StoredObject>();
    var unreadable = new HashSet<String>();
    for (StoredObject object : nextToRead(inUse)) {
      try {
        store.verify(object);
      } catch (LostObjectException _) {
        damaged.add(object);
      } catch (IOException e) {
        requireToGoOn(e);
        LOG.warn("Scrub: cannot read {}: {}", object.id(), e.toString());
        unreadable.add(object.file());
      }
    }
    for (Map.Entry<String, List<StoredObject>> collection : inUse.entrySet()) {
      var lost = new HashSet<StoredObject>();
      for (StoredObject object : collection.getValue()) {
        boolean gone = unreadable.contains(object.file()) || !listed.contains(object.file());
        if (damaged.contains(object) || (gone && !isRestored(object))) {
          lost.add(object);
        }
      }
      if (!lost.isEmpty()) {
        forOne(collection.getKey(), () -> putBack(collection.getKey(), lost));
      }
    }
    if (!unreadable.isEmpty()) {
      report(
          new About(Kind.UNREADABLE, ""),
          "the store cannot read %d files, such as %s; mend them, or delete those whose objects the nodes have put back under restored/"
              .formatted(unreadable.size(), Collections.min(unreadable)));
    }
  }

  /**
   * A worker starts at a random place, so that restarts do not keep it from ever reading the last.
   */
  private List<StoredObject> nextToRead(Map<String, List<StoredObject>> inUse) {
    List<StoredObject> all =
        inUse.values().stream().flatMap(List::stream).distinct().sorted(ORDER).toList();
    StoredObject last = cursor;
    long start =
        last == null
            ? ThreadLocalRandom.current().nextInt(all.size() + 1)
            : all.stream().takeWhile(each -> ORDER.compare(each, last) <= 0).count();
    var chosen = new ArrayList<StoredObject>();
    long bytes = 0;
    long share = bytesPerRound(all);
    while (chosen.size() < all.size() && bytes < share) {
      StoredObject object = all.get((int) ((start + chosen.size()) % all.size()));
      chosen.add(object);
      bytes += weigh(object);
      cursor = object;
    }
    return chosen;
  }

  static long bytesPerRound(List<StoredObject> all) {
    return Math.max(LEAST_BYTES, all.stream().mapToLong(Scrub::weigh).sum() / ROUNDS_PER_PASS);
  }

  private static long weigh(StoredObject object) {
    return Math.max(REQUEST_BYTES, object.length());
  }

  private boolean isRestored(StoredObject object) throws IOException {
    try {
      return store.isRestored(object);
    } catch (IOException e) {
      requireToGoOn(e);
      return false;
    }
  }

  /** Ends the round if it was called off, or if the whole store fails and not just one file. */
  private void requireToGoOn(IOException failure) throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw failure;
    }
    var _ = store.list(null, 1);
  }

  private void forOne(String collection, Runnable step) throws IOException {
    try {
      step.run();
    } catch (TidemarkException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException();
      }
      if (e.code() != ErrorCode.NOT_FOUND) {
        var _ = catalog.collections(); // It ends the round if no coordinator answers at all.
        report(
            new About(Kind.UNCHECKED, collection),
            "the files of %s could not be checked: %s".formatted(collection, e.getMessage()));
      }
    }
  }

  private void putBack(String collection, Set<StoredObject> missing) {
    // What is no longer in use was deleted, and not lost.
    List<StoredObject> lost =
        catalog.objectsInUse(List.of(collection)).getOrDefault(collection, List.of()).stream()
            .filter(missing::contains)
            .toList();
    if (lost.isEmpty()) {
      return;
    }
    report(
        new About(Kind.LOST, collection),
        "the store had lost %d objects of %s, such as %s; its nodes were asked to put them back"
            .formatted(lost.size(), collection, lost.getFirst().id()));
    for (NodeInfo node : catalog.call(new Call.Locate(collection)).entries()) {
      wire.connection(node.address()).send(PutBack.TOPIC, new PutBack(lost));
    }
  }

  private void report(About about, String warning) {
    LOG.warn("Scrub: {}", warning);
    findings.put(about, new Finding(warning, wire.nowMs()));
  }

  /** A store that loses files needs looking into, even if they were put back. */
  Optional<String> warning() {
    findings.values().removeIf(each -> wire.nowMs() - each.atMs() >= WARNING_MS);
    int more = findings.size() - MAX_QUOTED;
    return findings.values().stream()
        .limit(MAX_QUOTED)
        .map(Finding::warning)
        .reduce((some, next) -> some + ". Also, " + next)
        .map(text -> more > 0 ? "%s. Its log has %d more".formatted(text, more) : text);
  }
}
