package dev.tidemark.core.protocol;

import dev.tidemark.model.NodeInfo;
import java.util.List;
import java.util.Map;

/**
 * Where things are, pushed to every node so that it can forward any search without a coordinator.
 *
 * @param nodes those that are new or changed since the revision that the node had
 * @param entries the entries of each collection whose placement changed since then. An empty list
 *     means that it was dropped or is asleep; a node may miss that, and then learns it from {@link
 *     Call.Wake}.
 * @param workers the addresses of all live workers
 * @param unready the ids of all nodes that are down or catching up, and so are no entries for now
 */
public record DirectoryUpdate(
    long revision,
    List<NodeInfo> nodes,
    Map<String, List<String>> entries,
    List<String> workers,
    List<String> unready) {}
