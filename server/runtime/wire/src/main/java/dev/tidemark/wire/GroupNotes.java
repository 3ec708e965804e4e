package dev.tidemark.wire;

import java.io.IOException;
import java.util.List;

/**
 * What a coordinator group keeps outside itself. Coordinators have no access to the store, so a
 * query node or a worker reads and writes it for them.
 */
public record GroupNotes(long group, List<String> notes) {
  static final Method<GroupNotes, GroupNotes> EXCHANGE =
      Method.of(19, GroupNotes.class, GroupNotes.class);

  /** Whether a group has any. It changes nothing, so another cluster may ask. */
  static final Method<Long, Boolean> EXIST = Method.of(34, Long.class, Boolean.class);

  /** Where they are kept. It may block. */
  public interface Keeper {
    /** Adds {@code notes} durably, and returns all that the group has. */
    List<String> exchange(long group, List<String> notes) throws IOException;
  }
}
