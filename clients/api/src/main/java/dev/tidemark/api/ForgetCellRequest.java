package dev.tidemark.api;

import org.jspecify.annotations.Nullable;

/**
 * The optional body of a call that forgets a cell.
 *
 * @param assumeStopped true to vouch that the cell is evicted from its store, or stopped for good
 */
public record ForgetCellRequest(@Nullable Boolean assumeStopped) {}
