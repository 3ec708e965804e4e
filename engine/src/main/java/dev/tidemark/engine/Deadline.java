package dev.tidemark.engine;

/** When one attempt at a search must end. Only the thread that searches asks it. */
public interface Deadline {
  /** By {@link System#nanoTime}, for an engine that cannot keep asking {@link #hasPassed}. */
  long nanos();

  /** It may allow more than {@link #nanos} did, if the thread has had to wait for a core. */
  default boolean hasPassed() {
    return System.nanoTime() - nanos() > 0;
  }
}
