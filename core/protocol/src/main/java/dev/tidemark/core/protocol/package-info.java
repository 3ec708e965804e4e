/**
 * The messages between the leading coordinator and its peers, the query nodes and workers. Any of
 * them may be lost, repeated, delayed or reordered.
 */
package dev.tidemark.core.protocol;
