package dev.tidemark.coordinator.archive;

import dev.tidemark.core.catalog.CatalogImage;
import java.util.List;

/**
 * A catalog that was read from the archive.
 *
 * @param cluster that wrote it
 * @param timeMs the last Unix time at which the archive shows it to have been like this
 * @param isConfirmed whether a later change, or a running process, shows how far the archive should
 *     go. Otherwise it may lack its last files.
 * @param notes what an operator should know about it, as sentences
 */
public record ArchivedState(
    CatalogImage image, long cluster, long timeMs, boolean isConfirmed, List<String> notes) {}
