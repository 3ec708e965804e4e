package dev.tidemark.core.planner.barrier;

import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.ReplicaReport.Pin;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a collection's entries may be reading, and how many references each route has. */
final class Readers {
  /** One entry. It outlasts a session, until it is reported again or expires. */
  static final class Reader {
    private @Nullable Pin admitting;
    private @Nullable Pin offered;
    private List<Pin> pins = List.of();

    /** The command that carried the offer, once one has. */
    long offeredIn;

    @Nullable Pin admitting() {
      return admitting;
    }

    @Nullable Pin offered() {
      return offered;
    }

    List<Pin> all() {
      var all = new ArrayList<>(pins);
      if (admitting != null) {
        all.add(admitting);
      }
      if (offered != null) {
        all.add(offered);
      }
      return all;
    }
  }

  private final Map<ReplicaState, Reader> byEntry = new LinkedHashMap<>();
  private final Map<Pin, Integer> references = new LinkedHashMap<>();

  Reader of(ReplicaState entry) {
    return byEntry.computeIfAbsent(entry, _ -> new Reader());
  }

  @Nullable Reader find(ReplicaState entry) {
    return byEntry.get(entry);
  }

  Set<ReplicaState> entries() {
    return byEntry.keySet();
  }

  /** The routes that some entry may be reading. */
  Set<Pin> pinned() {
    return Collections.unmodifiableSet(references.keySet());
  }

  /** Says whether some route has thereby gained its first reference, or lost its last. */
  boolean set(Reader reader, @Nullable Pin admitting, @Nullable Pin offered, List<Pin> pins) {
    if (Objects.equals(admitting, reader.admitting)
        && Objects.equals(offered, reader.offered)
        && pins.equals(reader.pins)) {
      return false;
    }
    List<Pin> before = reader.all();
    reader.admitting = admitting;
    reader.offered = offered;
    reader.pins = pins;
    boolean changed = false;
    for (Pin pin : reader.all()) {
      changed |= references.merge(pin, 1, Integer::sum) == 1;
    }
    for (Pin pin : before) {
      changed |= references.merge(pin, -1, (a, b) -> a + b == 0 ? null : a + b) == null;
    }
    return changed;
  }

  void offer(Reader reader, Pin offered) {
    reader.offered = offered;
    reader.offeredIn = Long.MAX_VALUE;
    references.merge(offered, 1, Integer::sum);
  }

  void forget(ReplicaState entry) {
    Reader reader = byEntry.remove(entry);
    if (reader != null) {
      set(reader, null, null, List.of());
    }
  }
}
