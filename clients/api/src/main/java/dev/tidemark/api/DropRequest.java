package dev.tidemark.api;

/** Says whether a drop does without the checkpoint that a service with cells keeps for a day. */
public record DropRequest(boolean discardChanges) {}
