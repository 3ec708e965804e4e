package dev.tidemark.coordinator.archive;

import dev.tidemark.core.catalog.CatalogImage;
import java.util.List;

/**
 * A catalog that was read from the archive.
 *
 * @param cluster that wrote it
 * @param timeMs the last Unix time at which the archive shows it to have been like this
 * @param notes what an operator should know about it, as sentences
 */
public record ArchivedState(CatalogImage image, long cluster, long timeMs, List<String> notes) {}
