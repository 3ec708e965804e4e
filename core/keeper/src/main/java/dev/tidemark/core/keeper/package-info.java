/**
 * The view keeper: a query node's side of promotion. Searches hold {@link
 * dev.tidemark.core.keeper.HeldSlice slices}, slices and staged changes hold objects, and an object
 * is freed when nothing holds it and in no other way.
 */
package dev.tidemark.core.keeper;
