package dev.tidemark.core.planner.placement;

import dev.tidemark.model.NodeInfo;
import java.util.Locale;

/** A kind of place whose nodes fail together. */
public enum Domain {
  MACHINE,
  ZONE;

  String of(NodePlan node) {
    NodeInfo info = node.view().info();
    return this == MACHINE ? info.machine() : info.zone();
  }

  public String noun() {
    return name().toLowerCase(Locale.ROOT);
  }
}
