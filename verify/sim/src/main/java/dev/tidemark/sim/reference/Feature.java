package dev.tidemark.sim.reference;

/** What a trial may use beside plain writes and reads. Each trial draws its own few. */
public enum Feature {
  PATCHES,
  REVISIONS,
  /** Lines with {@code _if}, and deletes by filter. */
  CONDITIONS,
  POSITIONS,
  /** Adding fields, and drafts that drop one or change its type. */
  FIELDS,
  /** Rows with values in the fields that were added. */
  ADDED_VALUES,
  INDEXES,
  SYNONYMS,
  /** Compacting, and changing the number of copies. */
  UPKEEP,
  DRAFTS,
  /** Publishing with {@code discard_changes} or {@code discard_revisions}. */
  DISCARDS,
  /** Publishing with the default {@code min_rows_share}. */
  ROW_SHARES,
  CHECKPOINTS,
  /** A pipeline's changes to a collection of the built-in engine. */
  PIPELINE,
  /** The collection is opaque, and its pipeline makes all its changes. */
  OPAQUE,
  DROPS,
  /** Giving up on a call, and fencing it. */
  FENCES,
  /** Sending an earlier call's idempotency key again, with the same body or another. */
  KEYS,
  /** Days pass between rounds, so that deleted rows' revisions may expire. */
  NIGHTS
}
