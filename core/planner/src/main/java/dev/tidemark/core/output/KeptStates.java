package dev.tidemark.core.output;

/**
 * The states of the catalog that can be restored from the archive. A file that the planner has
 * stopped using stays in the store for as long as one of them needs it.
 */
public interface KeptStates {
  /** Of a planner that runs without an archive, as in the simulator. */
  KeptStates NONE =
      new KeptStates() {
        @Override
        public long releasedThrough() {
          return Long.MAX_VALUE;
        }

        @Override
        public boolean needs(String file) {
          return false;
        }
      };

  /** The latest of them uses no file that the catalog had stopped using by this position. */
  long releasedThrough();

  /** Whether an earlier one may use the file. Ask {@link #releasedThrough} first. */
  boolean needs(String file);
}
