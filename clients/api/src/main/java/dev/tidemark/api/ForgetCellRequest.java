package dev.tidemark.api;

import org.jspecify.annotations.Nullable;

/**
 * The optional body of a call that forgets a cell.
 *
 * @param assumeStopped true to vouch that no client can reach a cell whose machines do not answer
 */
public record ForgetCellRequest(@Nullable Boolean assumeStopped) {}
