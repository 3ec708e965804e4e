/** @import { Schemas } from "tidemark-client" */
import { count, duration, facts } from "./parts.js";

const REFUSALS = ["writes_failing", "no_room", "over_quota", "backlog"];

/** @param {Schemas["ClusterStatus"]} cluster */
export function clusterView(cluster) {
  const coordinators = (cluster.cells ?? [cluster]).flatMap((cell) => cell.coordinators);
  const members = coordinators.length;
  const membersUp = coordinators.filter((member) => member.up).length;
  const { feature_level: level, newest_feature_level: newest } = cluster;
  const { counts } = cluster.health;
  const refusing = REFUSALS.reduce((sum, kind) => sum + (counts[kind] ?? 0), 0);
  const blocked = counts.blocked ?? 0; // With drafts.
  const cellsUp = cluster.cells?.length ?? 0;
  const cells = cellsUp + (cluster.unreachable?.length ?? 0);
  const nodes = cluster.nodes_up + cluster.nodes_down;
  return [
    facts([
      cells === 0
        ? ["Leader", cluster.leader]
        : ["Cells up", `${cellsUp} of ${cells}`, cellsUp < cells && "trouble"],
      ["Coordinators up", `${membersUp} of ${members}`, membersUp < members && "trouble"],
      [
        "Nodes up",
        `${count(cluster.nodes_up)} of ${count(nodes)}`,
        cluster.nodes_down > 0 && "trouble",
      ],
      ["Workers", count(cluster.workers), cluster.workers === 0 && "trouble"],
      ["Collections", count(cluster.collections)],
      ["Rolling", count(cluster.rolling), cluster.rolling > 0 && "rolling"],
      ["Blocked", count(blocked), blocked > 0 && "blocked"],
      ["Refusing writes", count(refusing), refusing > 0 && "trouble"],
      ["Archive lag", duration(cluster.archive_lag_ms), "archive_lagging" in counts && "trouble"],
      [
        "Feature level",
        newest > level ? `${level}, upgrading to ${newest}` : `${level}`,
        newest > level && "rolling",
      ],
    ]),
  ];
}

/**
 * In place of counts that may no longer be true.
 *
 * @param {boolean} answers whether the page's own node does
 */
export const unknownView = (answers) => [
  facts([
    ["This node", answers ? "up" : "does not answer", !answers && "trouble"],
    ["Leader", answers ? "none in reach" : "unknown", answers && "trouble"],
    ["Nodes up", "unknown"],
  ]),
];
