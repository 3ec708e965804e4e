package dev.tidemark.api;

import dev.tidemark.model.status.NodeStatus;
import java.util.List;

/** Every query node that the cluster knows. */
public record NodeList(List<NodeStatus> nodes) {}
