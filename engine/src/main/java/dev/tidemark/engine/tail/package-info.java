/** Turns small writes into tail entries, and those into segments. */
package dev.tidemark.engine.tail;
