package dev.tidemark.core.write;

import dev.tidemark.core.protocol.Call;

/** A batch of rows, as a worker has it before it is parsed. */
public interface Write {
  String collection();

  Call.Write identity();

  /** The length of its body. */
  int bytes();

  /** Whether whoever sent it has gone. */
  boolean isAbandoned();

  /** A write's body, parsed. */
  interface Rows {
    /** How many lines it has, or 0 if each is a row of its seal. */
    default int lines() {
      return 0;
    }

    /** Whether it is known that no line has a revision. */
    default boolean isUnrevised() {
      return false;
    }

    /** Whether it deletes a row and then writes it again. */
    default boolean rewritesDeleted() {
      return false;
    }
  }
}
