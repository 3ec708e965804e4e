/** @import { Schemas } from "tidemark-client" */
/** @typedef {Schemas["CollectionSummary"]} Summary */
import { h } from "./dom.js";
import { KINDS, stateBadge } from "./health.js";
import { byName, count, duration, linkTo, quiet, size } from "./parts.js";

const WORST_FIRST = Object.keys(KINDS);

/** @param {Summary} collection */
const rank = ({ problems: [worst] }) =>
  worst ? WORST_FIRST.indexOf(worst.kind) : WORST_FIRST.length;

/**
 * Those with a problem come first, and then the slowest.
 *
 * @param {Summary[]} collections
 */
export const byUrgency = (collections) =>
  collections.toSorted(
    (a, b) =>
      rank(a) - rank(b) ||
      b.recent_freshness.p99_ms - a.recent_freshness.p99_ms ||
      byName(a.name, b.name),
  );

/**
 * @param {Summary[]} collections
 * @param {string} filter in lower case
 * @param {string} chosen
 */
export function collectionsView(collections, filter, chosen) {
  if (collections.length === 0 && !filter)
    return [quiet("No collections yet. Create one with tidemark import.")];
  const matching = collections.filter(
    (each) =>
      each.name.toLowerCase().includes(filter) ||
      each.state === filter ||
      each.problems.some(({ kind }) => KINDS[kind].label.includes(filter)) ||
      each.cell?.toLowerCase() === filter,
  );
  const columns = ["Name", "State", "Current", "Next", "Lag", "Fresh p99", "Size"];
  const head = h(
    "tr",
    {},
    columns.map((name) => h("th", { scope: "col" }, name)),
  );
  const rows = matching.map((each) => row(each, chosen));
  const table = h("table", {}, h("thead", {}, head), h("tbody", {}, rows));
  return rows.length === collections.length
    ? [table]
    : [
        quiet(
          `Showing ${count(rows.length)} of ${count(collections.length)}, the most urgent first.`,
        ),
        table,
      ];
}

/**
 * @param {Summary} collection
 * @param {string} chosen
 */
function row(collection, chosen) {
  const { name, current, next, recent_freshness: recent } = collection;
  const cells = [
    h(
      "span",
      { title: collection.cell ? `${name} (${collection.cell})` : name },
      linkTo(name, name),
    ),
    stateBadge(collection),
    `${current.version}`,
    next ? `${next.version}` : "–",
    collection.lag_ms > 0 ? duration(collection.lag_ms) : "–",
    recent.seals > 0 ? duration(recent.p99_ms) : "–",
    size(collection),
  ];
  return h(
    "tr",
    { class: name === chosen ? "chosen" : "" },
    cells.map((cell) => h("td", {}, cell)),
  );
}
