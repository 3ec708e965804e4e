/**
 * The way of a call that changes something, from the node that takes it to the catalog: which token
 * it bears, when it is sent again, and how a write is saved.
 */
package dev.tidemark.core.write;
