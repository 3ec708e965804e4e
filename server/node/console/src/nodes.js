/** @import { Schemas } from "tidemark-client" */
/** @typedef {Schemas["NodeStatus"]} NodeStatus */
import { h } from "./dom.js";
import { badge, byName, bytes, counted, legend, quiet } from "./parts.js";

const USES = /** @type {const} */ (["current", "next", "staged", "superseded"]);

/** @param {NodeStatus} node */
const troubled = (node) => Number(!node.up || node.draining || node.failed_frees > 0);

/** @param {NodeStatus} node */
const percentUsed = (node) =>
  Math.round((100 * node.resident_bytes) / Math.max(node.budget_bytes, 1));

/**
 * Those in trouble come first, and then the fullest.
 *
 * @param {NodeStatus[]} nodes
 * @param {string} filter in lower case
 */
export function nodesView(nodes, filter) {
  const cards = nodes
    .filter((node) =>
      [node.id, node.machine, node.zone, node.cell].some((name) =>
        name?.toLowerCase().includes(filter),
      ),
    )
    .toSorted(
      (a, b) => troubled(b) - troubled(a) || percentUsed(b) - percentUsed(a) || byName(a.id, b.id),
    )
    .map(card);
  return [cards.length > 0 ? h("ul", { class: "nodes" }, cards) : quiet("No such nodes.")];
}

/** @param {NodeStatus} node */
function card(node) {
  const used = USES.filter((use) => node[`${use}_bytes`] > 0);
  const about = `${node.url}\nmachine ${node.machine}, zone ${node.zone}\n${counted(node.copies, "copy", "copies")}, load ${Math.round(node.load * 100)}%`;
  return h(
    "li",
    { title: about },
    h(
      "div",
      { class: "title" },
      h("b", {}, node.id),
      node.cell !== undefined && quiet(node.cell),
      !node.up && badge("trouble", "down"),
      node.draining && badge("moving", node.safe_to_stop ? "draining, safe to stop" : "draining"),
      node.failed_frees > 0 && badge("trouble", `failed frees: ${node.failed_frees}`),
      node.up &&
        h(
          "p",
          {},
          h("b", {}, `${percentUsed(node)}%`),
          h("span", { class: "quiet" }, ` of ${bytes(node.budget_bytes)}`),
        ),
    ),
    bar(node),
    legend(used.map((use) => [use, `${use} ${bytes(node[`${use}_bytes`])}`])),
  );
}

/** @param {NodeStatus} node */
function bar(node) {
  /** @type {(tone: string, from: number, size: number) => Element} */
  const part = (tone, from, size) =>
    h("rect", { class: tone, x: percent(from), width: percent(size), height: "100%" });
  /** @param {number} size */
  const percent = (size) => `${(100 * size) / Math.max(node.budget_bytes, 1)}%`;
  const parts = [part("reserve", node.budget_bytes - node.reserve_bytes, node.reserve_bytes)];
  let from = 0;
  for (const use of USES) {
    parts.push(part(use, from, node[`${use}_bytes`]));
    from += node[`${use}_bytes`];
  }
  const label = USES.map((use) => `${use} ${bytes(node[`${use}_bytes`])}`).join(", ");
  return h("svg", { role: "img", "aria-label": label }, parts);
}
