/**
 * Breaks in a catalog's history, and how a saved catalog or collection becomes a live one again.
 */
package dev.tidemark.core.catalog.history;
