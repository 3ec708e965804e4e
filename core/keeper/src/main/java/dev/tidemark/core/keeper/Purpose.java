package dev.tidemark.core.keeper;

/** Why an object is held. With several holders, the first of these that applies counts. */
enum Purpose {
  CURRENT,
  NEXT,
  STAGED,
  /** Pinned cursors read it: a page of a parked slice, or one of the {@link KeptSlices}. */
  PAGE,
  SUPERSEDED
}
