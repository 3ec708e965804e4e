/**
 * The files that hold the tails' lines for a snapshot: on a member's disk, in the archive, and in a
 * backup. See journal/lines-in-pages.md.
 */
package dev.tidemark.coordinator.pages;
