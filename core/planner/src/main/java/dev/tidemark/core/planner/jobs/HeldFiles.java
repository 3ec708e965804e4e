package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The files that backups have yet to copy, which stay in the store though the catalog has stopped
 * using them. A hold is soft state: a backup that loses one takes a newer image of the catalog.
 */
public final class HeldFiles {
  private static final int MAX_BACKUPS = 4;

  private record Hold(Set<String> files, long until) {}

  private final Map<Long, Hold> holds = new LinkedHashMap<>();

  /** The held files that would have been deleted. */
  private final Set<String> spared = new LinkedHashSet<>();

  private boolean changed;

  /** Takes the place of that backup's earlier hold. */
  public void hold(Call.HoldFiles call, long now) {
    changed |= holds.remove(call.backup()) != null;
    if (call.files().isEmpty()) {
      return;
    }
    if (holds.size() >= MAX_BACKUPS || call.files().size() > Call.HoldFiles.MAX_FILES) {
      throw new TidemarkException(ErrorCode.OVERLOADED, "backups hold too many files");
    }
    holds.put(call.backup(), new Hold(Set.copyOf(call.files()), now + Call.HoldFiles.LEASE_MS));
  }

  public boolean holds(String file) {
    return holds.values().stream().anyMatch(hold -> hold.files().contains(file));
  }

  /** Whether a file that is about to be deleted must wait until it is {@link #released}. */
  boolean spares(String file) {
    boolean held = holds(file);
    if (held) {
      spared.add(file);
    }
    return held;
  }

  /** The spared files that nothing holds any more. */
  List<String> released(long now) {
    changed |= holds.values().removeIf(hold -> hold.until() <= now);
    if (!changed) {
      return List.of();
    }
    changed = false;
    List<String> free = spared.stream().filter(file -> !holds(file)).toList();
    free.forEach(spared::remove);
    return free;
  }
}
