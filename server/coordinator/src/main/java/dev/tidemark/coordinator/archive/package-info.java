/**
 * The copy of the committed log that the leader keeps in the store. {@link
 * dev.tidemark.coordinator.archive.Archiver} has the protocol, and {@code verify/spec/archive.pml}
 * models it.
 */
package dev.tidemark.coordinator.archive;
