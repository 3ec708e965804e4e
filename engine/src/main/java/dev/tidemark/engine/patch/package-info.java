/** Applies patches on a node while it opens a slice, as whole rows or as layers of columns. */
package dev.tidemark.engine.patch;
