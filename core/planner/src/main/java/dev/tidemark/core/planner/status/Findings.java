package dev.tidemark.core.planner.status;

import dev.tidemark.model.status.State;
import dev.tidemark.model.status.Wait;
import dev.tidemark.model.status.Wait.Cause;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One collection's waits, by how much they matter. */
final class Findings {
  static final int MAX_LISTED = 32;

  /** What a wait means for the collection's state. */
  enum Weight {
    BLOCKING,
    PASSING,
    /** Worth knowing, but nothing is being done about it or needs to be. */
    NOTE;

    static Weight blockingIf(boolean blocks) {
      return blocks ? BLOCKING : PASSING;
    }
  }

  /** Where a wait is, as far as that is known. */
  record Place(@Nullable Integer shard, @Nullable String node, @Nullable String object) {
    static final Place NOWHERE = new Place(null, null, null);

    static Place at(@Nullable Integer shard, @Nullable String node) {
      return new Place(shard, node, null);
    }
  }

  private final Map<Weight, List<Wait>> waits = new EnumMap<>(Weight.class);

  void add(Weight weight, Cause cause, String message, String remedy) {
    add(weight, cause, message, remedy, Place.NOWHERE, 0, 0);
  }

  void add(
      Weight weight,
      Cause cause,
      String message,
      String remedy,
      Place place,
      long bytes,
      long waitingMs) {
    waits
        .computeIfAbsent(weight, _ -> new ArrayList<>())
        .add(
            new Wait(
                cause,
                message,
                remedy,
                place.shard(),
                place.node(),
                place.object(),
                bytes,
                waitingMs));
  }

  /** It comes before all others. */
  void addPermanent(Cause cause, String message, String remedy) {
    waits
        .computeIfAbsent(Weight.BLOCKING, _ -> new ArrayList<>())
        .addFirst(new Wait(cause, message, remedy, null, null, null, 0, 0, true));
  }

  State state() {
    return waits.containsKey(Weight.BLOCKING)
        ? State.BLOCKED
        : waits.containsKey(Weight.PASSING) ? State.ROLLING : State.SETTLED;
  }

  @Nullable Wait blocked() {
    List<Wait> blocking = waits.get(Weight.BLOCKING);
    return blocking == null ? null : blocking.getFirst();
  }

  List<Wait> all() {
    return waits.isEmpty()
        ? List.of()
        : waits.values().stream().flatMap(List::stream).limit(MAX_LISTED).toList();
  }
}
