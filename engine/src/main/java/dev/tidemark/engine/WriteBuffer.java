package dev.tidemark.engine;

import dev.tidemark.model.IgnoredLines;
import dev.tidemark.model.TailEntry;
import java.util.List;

/**
 * The small writes that follow one slice, its <em>base</em>. One thread appends them, and any
 * number search at any length without a lock.
 *
 * <p>It is tied to its base, whose objects must stay open, and to that base's definition. It never
 * forgets an entry. So a new base, a new definition or a shorter tail takes a new buffer, to which
 * the entries are appended again.
 */
public interface WriteBuffer {
  /**
   * Takes an entry's lines for the base's shards, and keeps their bytes. If it fails for another
   * reason than the one below, it takes no more entries, and still serves the lengths that it had.
   *
   * @throws IllegalArgumentException unless the entry's number is above {@link #length}. A line
   *     that the base has would have its condition judged twice. An entry that a seal in the base
   *     has overtaken must be in the base too.
   */
  void append(TailEntry entry);

  /** The number of the last entry, or before any that of the base's newest write. */
  long length();

  /**
   * The base with the entries up to a length. Hold it only while it is searched, since it keeps
   * readers that the buffer may have replaced.
   *
   * @throws IllegalArgumentException if that is below the base's newest write or above {@link
   *     #length}
   */
  Searchable at(long length);

  /** As {@link LiveRows#counts} for all the base's shards, at a length that {@link #at} takes. */
  List<Long> liveRowsAt(long length);

  /** As {@link LiveRows#ignored}: the base's, and those of the entries up to such a length. */
  IgnoredLines ignoredAt(long length);
}
