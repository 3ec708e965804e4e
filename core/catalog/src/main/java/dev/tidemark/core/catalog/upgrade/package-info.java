/**
 * All that knows what earlier releases stored in the catalog. {@link Upgrader} is its one door, and
 * only the code that reads stored bytes may use it ({@code ArchitectureTest}).
 */
package dev.tidemark.core.catalog.upgrade;
