package dev.tidemark.coordinator.pages;

import java.io.IOException;

/** Where a snapshot's page files are written. */
public interface PageFolder {
  /** Saves a new file. */
  PageFile put(byte[] bytes) throws IOException;

  /**
   * Whether a new snapshot may name a file of an earlier one.
   *
   * @param thorough whether to read it all, and not only to look that it is there
   */
  boolean holds(PageFile file, boolean thorough) throws IOException;
}
