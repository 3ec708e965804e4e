/** @import { Schemas } from "tidemark-client" */
/** @typedef {Schemas["Problem"]} Problem */
import { h } from "./dom.js";
import { badge, count, linkTo, words } from "./parts.js";

/** Of one kind. A node that dies takes a copy from dozens of collections. */
const SHOWN = 2;

/**
 * The most serious first, as the cluster orders them.
 *
 * @type {Record<Problem["kind"] | "writes_failing" | "writes_unanswered" | "jobs_failing", { label: string, tone: string, ofCollection?: true }>}
 */
export const KINDS = {
  cell_down: { label: "cell down", tone: "trouble" },
  no_worker: { label: "no worker", tone: "trouble" },
  writes_failing: { label: "writes failing", tone: "trouble", ofCollection: true },
  no_room: { label: "refusing writes", tone: "trouble", ofCollection: true },
  over_quota: { label: "over quota", tone: "trouble", ofCollection: true },
  blocked: { label: "blocked", tone: "trouble", ofCollection: true },
  backlog: { label: "slowing writers", tone: "warning", ofCollection: true },
  writes_unanswered: { label: "writes unanswered", tone: "warning", ofCollection: true },
  coordinator_down: { label: "coordinator down", tone: "trouble" },
  node_down: { label: "node down", tone: "trouble" },
  jobs_failing: { label: "jobs failing", tone: "warning", ofCollection: true },
  archive_lagging: { label: "archive lagging", tone: "warning" },
  warning: { label: "warning", tone: "warning" },
  copy_missing: { label: "copy missing", tone: "warning", ofCollection: true },
  lagging: { label: "lagging", tone: "warning", ofCollection: true },
  slow_freshness: { label: "slow", tone: "warning", ofCollection: true },
};

/** @param {Schemas["ClusterStatus"]["health"]} health */
export function healthView({ counts, problems }) {
  const items = [...new Set(problems.map(({ kind }) => kind))].flatMap((kind) => {
    const shown = problems.filter((each) => each.kind === kind).slice(0, SHOWN);
    const more = (counts[kind] ?? 0) - shown.length;
    return shown.map((each) => problemItem(each, each === shown.at(-1) ? more : 0));
  });
  return [h("ul", { class: "problems" }, items)];
}

/**
 * @param {Problem} problem
 * @param {number} more how many others of its kind are left out
 */
function problemItem({ kind, subject, message, remedy }, more) {
  const { label, tone, ofCollection } = KINDS[kind];
  return h(
    "li",
    {},
    badge(tone, label),
    h(
      "p",
      {},
      ofCollection ? linkTo(subject, message) : h("b", {}, message),
      ". ",
      h("span", { class: "quiet" }, `What would help: ${remedy}.`),
      more > 0 && h("b", {}, ` And ${count(more)} more like it.`),
    ),
  );
}

/**
 * Its worst problem, or else its state.
 *
 * @param {Pick<Schemas["CollectionSummary"], "state" | "blocked" | "problems">} collection
 */
export function stateBadge({ state, blocked, problems: [worst] }) {
  if (worst === undefined) return badge(state, state);
  const { label, tone } = KINDS[worst.kind];
  const cause = worst.kind === "blocked" && blocked ? `: ${words(blocked.cause)}` : "";
  return badge(tone, label + cause);
}
