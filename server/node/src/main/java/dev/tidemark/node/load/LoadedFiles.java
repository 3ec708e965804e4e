package dev.tidemark.node.load;

import dev.tidemark.model.StoredObject;

/** What a search can ask about the files that it reads unchecked. */
public interface LoadedFiles {
  /** Says that some mapped file could not be read, so that it is looked for at once. */
  void suspect();

  /**
   * Whether a loaded object's file, if it has one, passes a check that begins after this call. A
   * bad one is loaded again.
   */
  boolean isWhole(StoredObject object);
}
