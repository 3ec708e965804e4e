/**
 * Builds segments and searches slices. {@link dev.tidemark.engine.Engine} owns the bytes of
 * objects; the rest of this package holds the rules that are the same for every engine.
 */
package dev.tidemark.engine;
