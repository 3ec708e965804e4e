/** The replicated state. It changes only by replaying records, and decides nothing. */
package dev.tidemark.core.catalog;
