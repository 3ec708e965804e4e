package dev.tidemark.core.entry;

import org.jspecify.annotations.Nullable;

/** Which version a search may be answered from. */
public sealed interface Read {
  /**
   * The version that the entry admits at, once that is late enough.
   *
   * @param minVersion the latest version that the client has seen. Without one, the entry confirms
   *     current with the coordinators.
   * @param minChange a seal that the answer must include, or 0
   * @param pin whether to open a pinned cursor at the answer's version
   */
  record Current(@Nullable Long minVersion, long minChange, boolean pin) implements Read {}

  /** The version of a pinned cursor that this entry opened. */
  record NextPage(long cursor, long version) implements Read {}
}
