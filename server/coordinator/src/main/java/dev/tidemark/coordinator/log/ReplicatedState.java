package dev.tidemark.coordinator.log;

import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.io.InputStream;

/** The state that the log replicates. These calls are made one at a time. */
public interface ReplicatedState {
  /** Applies a committed entry, and says whether it was accepted. Every member must agree. */
  boolean apply(byte[] entry);

  /** A number that differs between states that have come apart, and is the same on all members. */
  long summary();

  /** Captures the state as it is now, quickly. Another thread writes it out later. */
  DurableFiles.Writer capture();

  /** Replaces the state by one that was captured. */
  void restore(InputStream snapshot) throws IOException;
}
