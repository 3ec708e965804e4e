package dev.tidemark.core.catalog;

import dev.tidemark.model.NodeInfo;

/**
 * A query node that the catalog knows.
 *
 * @param revision the directory revision at which it last changed, set by the catalog
 */
public record Registration(NodeInfo info, boolean draining, long revision) {}
