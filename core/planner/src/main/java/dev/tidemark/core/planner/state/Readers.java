package dev.tidemark.core.planner.state;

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
public final class Readers {
  /** One entry. It outlasts a session, until it is reported again or expires. */
  public static final class Reader {
    private @Nullable Pin admitting;
    private @Nullable Pin offered;
    private List<Pin> pins = List.of();
    private long offeredIn;

    public @Nullable Pin admitting() {
      return admitting;
    }

    public @Nullable Pin offered() {
      return offered;
    }

    /** The command that carried the offer, once one has. */
    public long offeredIn() {
      return offeredIn;
    }

    public void offeredIn(long command) {
      offeredIn = command;
    }

    public List<Pin> all() {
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

  private final Map<Pin, int[]> references = new LinkedHashMap<>();

  /** The routes that some entry may be reading. */
  public Set<Pin> pinned() {
    return Collections.unmodifiableSet(references.keySet());
  }

  /** Says whether some route has thereby gained its first reference, or lost its last. */
  public boolean set(
      Reader reader, @Nullable Pin admitting, @Nullable Pin offered, List<Pin> pins) {
    if (Objects.equals(admitting, reader.admitting)
        && Objects.equals(offered, reader.offered)
        && pins.equals(reader.pins)) {
      return false;
    }
    boolean gained = count(admitting, offered, pins, 1);
    boolean lost = count(reader.admitting, reader.offered, reader.pins, -1);
    reader.admitting = admitting;
    reader.offered = offered;
    reader.pins = pins.isEmpty() ? List.of() : pins;
    return gained || lost;
  }

  public void offer(Reader reader, Pin offered) {
    reader.offered = offered;
    reader.offeredIn = Long.MAX_VALUE;
    count(offered, 1);
  }

  private boolean count(@Nullable Pin admitting, @Nullable Pin offered, List<Pin> pins, int delta) {
    boolean changed = false;
    for (Pin pin : pins) {
      changed |= count(pin, delta);
    }
    changed |= admitting != null && count(admitting, delta);
    changed |= offered != null && count(offered, delta);
    return changed;
  }

  private boolean count(Pin pin, int delta) {
    int[] count = references.get(pin);
    if (count == null) {
      references.put(pin, new int[] {delta});
      return true;
    }
    count[0] += delta;
    if (count[0] == 0) {
      references.remove(pin);
    }
    return count[0] == 0;
  }
}
