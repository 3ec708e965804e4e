package dev.tidemark.core.keeper;

/**
 * What a search reads: a slice at a length of the tail.
 *
 * @param opened the slice as its engine has it open or, if it has entries up to that length, the
 *     buffer on top of it. It may be used only under a reference to the slice.
 * @param length which a buffer has reached, and may have passed
 */
public record SliceAt<S>(PinnedSnapshot<S> slice, S opened, long length) {}
