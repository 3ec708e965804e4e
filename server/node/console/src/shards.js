/** @import { CollectionStatus, Schemas } from "tidemark-client" */
/** @typedef {Schemas["CopyStatus"]} Copy */
import { h } from "./dom.js";
import { legend, words } from "./parts.js";

const BEST_FIRST = /** @type {const} */ (["next", "current", "loading"]);

/** @param {CollectionStatus} status */
export function shardsView(status) {
  const cells = copiesByShard(status).map((copies, shard) => {
    const tones = copies.map((copy) => toneOf(copy, status));
    const lines = copies.map(
      (copy) =>
        `${copy.node}${expand(copy.leads).includes(shard) ? " (leader)" : ""}: ${words(copy.state)}, ${copy.readable > 0 ? `has version ${copy.readable}` : "not readable"}`,
    );
    // A shard is as far along as its best copy.
    const none = status.state === "asleep" ? "asleep" : "trouble";
    const tone = BEST_FIRST.find((best) => tones.includes(best)) ?? none;
    return h(
      "li",
      { class: tone, title: [`Shard ${shard}`, ...lines].join("\n") },
      `${shard}`,
      h(
        "div",
        { class: "pips" },
        tones.map((each) => h("span", { class: each })),
      ),
    );
  });
  return [
    h("ul", { class: "shards" }, cells),
    legend([
      ["current", "at current"],
      ["next", "has next"],
      ["loading", "loading"],
      ["reserve", "leaving"],
      ["trouble", "down"],
    ]),
  ];
}

/**
 * @param {Copy} copy
 * @param {CollectionStatus} status
 */
function toneOf(copy, { next }) {
  if (copy.state === "down") return "trouble";
  if (copy.state === "leaving") return "reserve";
  if (next !== null) return copy.readable === next.version ? "next" : "loading";
  return copy.readable > 0 ? "current" : "loading";
}

/** @param {CollectionStatus} status */
function copiesByShard(status) {
  const byShard = Array.from({ length: status.shards }, () => /** @type {Copy[]} */ ([]));
  for (const copy of status.placement) {
    for (const shard of expand(copy.shards)) byShard[shard]?.push(copy);
  }
  return byShard;
}

/** @param {string} shards such as `0-15,20` */
function expand(shards) {
  return shards
    .split(",")
    .filter(Boolean)
    .flatMap((run) => {
      const [first = 0, last = first] = run.split("-").map(Number);
      return Array.from({ length: last - first + 1 }, (_, at) => first + at);
    });
}
