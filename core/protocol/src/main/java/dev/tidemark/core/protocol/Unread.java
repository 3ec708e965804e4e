package dev.tidemark.core.protocol;

/**
 * Takes the place of a part that the release before still sends. Whatever list or record is there
 * is skipped, so the types that it had may change or go. This release leaves it null.
 */
public record Unread() {}
