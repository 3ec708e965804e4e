package dev.tidemark.engine.flat;

import org.jspecify.annotations.Nullable;

/**
 * One of the indexes that a text field of a segment is searched in: its own, or a {@link
 * TextLayer}. Each row is current in just one.
 *
 * @param replaced the rows that it lists and is not current for, or null if there are none
 */
record TextPart(TermIndex index, @Nullable RowSet replaced) {}
