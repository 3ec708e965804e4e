package dev.tidemark.core.planner.feed;

import dev.tidemark.core.protocol.Call;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Each collection's <em>floor</em>: the newest version that any leader may have offered, and so the
 * oldest that a search without a version may answer from. Any thread may read them.
 *
 * <p>The committed catalog's version is always safe, and is all that a new leader knows. But a busy
 * collection's is always ahead of its copies, and every such search would wait and run twice. So a
 * leader notes here which collections it has offered less of.
 */
public final class Floors {
  private final Map<String, Long> belowCatalog = new ConcurrentHashMap<>();

  /** To be called before that version is offered, and before the catalog's passes it. */
  void set(String collection, long version) {
    belowCatalog.put(collection, version);
  }

  void leaveToCatalog(String collection) {
    belowCatalog.remove(collection);
  }

  /**
   * Lowers the committed catalog's answer to the floors. Their leader must be known to have led
   * after the call arrived.
   */
  public Call.Confirmed applyTo(Call.Confirm call, Call.Confirmed ofCatalog) {
    var versions = new ArrayList<Long>(call.collections().size());
    for (String collection : call.collections()) {
      long logged = ofCatalog.versions().get(versions.size());
      versions.add(Math.min(logged, belowCatalog.getOrDefault(collection, logged)));
    }
    return new Call.Confirmed(versions, ofCatalog.ids(), ofCatalog.redefined());
  }
}
