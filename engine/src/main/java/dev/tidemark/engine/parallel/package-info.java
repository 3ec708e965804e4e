/** Spreads a large write or job over the cores that are free. */
package dev.tidemark.engine.parallel;
