package dev.tidemark.coordinator.log;

import dev.tidemark.model.WriteLog;
import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.function.Supplier;

/** The state that the log replicates. These calls are made one at a time. */
public interface ReplicatedState {
  /**
   * The state at one moment.
   *
   * @param logs its write logs, by any keys. A snapshot saves only what the last one lacks of them.
   */
  record Captured(Map<String, WriteLog> logs, DurableFiles.Writer rest) {}

  /** Applies a committed entry, and says whether it was accepted. Every member must agree. */
  boolean apply(byte[] entry);

  /** A number that differs between states that have come apart, and is the same on all members. */
  long summary();

  /** Captures the state as it is now, quickly. Another thread asks for it later. */
  Supplier<Captured> capture();

  /** Replaces the state by one that was captured. */
  void restore(Map<String, WriteLog> logs, InputStream rest) throws IOException;
}
