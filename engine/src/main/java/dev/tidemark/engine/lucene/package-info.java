/**
 * The default engine. Text and vector indexes are one-segment Lucene indexes; rows are flat columns
 * in the same order. A search drives them directly, a block of matches at a time.
 */
package dev.tidemark.engine.lucene;
