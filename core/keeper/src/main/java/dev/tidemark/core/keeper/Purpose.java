package dev.tidemark.core.keeper;

/** Why an object is held. With several holders, the first of these that applies counts. */
enum Purpose {
  CURRENT,
  NEXT,
  STAGED,
  /** A page of a parked slice reads it. */
  PAGE,
  SUPERSEDED
}
