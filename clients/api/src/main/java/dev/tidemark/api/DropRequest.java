package dev.tidemark.api;

/** Says whether a drop gives up the writes since a backup of its collection alone. */
public record DropRequest(boolean discardChanges) {}
