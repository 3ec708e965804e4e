/** @import { CollectionStatus, Schemas } from "tidemark-client" */
import { h } from "./dom.js";
import { KINDS, stateBadge } from "./health.js";
import { badge, bytes, count, counted, duration, facts, quiet, size, words } from "./parts.js";
import { shardsView } from "./shards.js";

const MAX_WAITS = 6;

/** @type {Record<Schemas["Wait"]["cause"], string>} */
const TONES = {
  memory: "trouble",
  no_copy: "trouble",
  object_lost: "trouble",
  load_stalled: "trouble",
  no_worker: "trouble",
  failed_free: "trouble",
  loading: "loading",
  building: "staged",
  moving: "moving",
  pin: "superseded",
  freeing: "superseded",
};

/**
 * @param {CollectionStatus} status
 * @param {string | undefined} doubt why it may be out of date
 */
export function collectionView(status, doubt) {
  const { current, next, recent_freshness: recent } = status;
  const delays = status.waits.filter((wait) => wait.cause !== "pin");
  const outdated =
    status.outdated_indexes > 0
      ? ` · ${counted(status.outdated_indexes, "index", "indexes")} to rebuild`
      : "";
  return [
    h(
      "div",
      { class: "title" },
      h("h2", {}, status.name),
      doubt ? [badge("warning", "unknown"), quiet(`${doubt}. As last seen:`)] : stateBadge(status),
      quiet(
        `${counted(status.shards, "shard")} × ${status.copies} · ${size(status)} a copy${outdated}`,
      ),
      ...(status.residency === "on_demand" ? [quiet("on demand")] : []),
    ),
    facts([
      ["Current", `${current.version}, through ${current.through}`, "current"],
      ["Next", next ? `${next.version}, through ${next.through}` : "none", next !== null && "next"],
      ["Saved", `${status.saved}`],
      ["Tail", status.tail_rows > 0 ? counted(status.tail_rows, "row") : "empty"],
      ["Lag", status.lag_ms > 0 ? duration(status.lag_ms) : "none"],
      ["Freshness p99", recent && recent.seals > 0 ? duration(recent.p99_ms) : "–"],
      ["Ignored lines", count(status.ignored_lines)],
    ]),
    problemsView(status.problems),
    h("h3", {}, "Shards, with a bar for each copy"),
    ...shardsView(status),
    h("h3", {}, "Waiting for"),
    delays.length > 0 ? waitsView(delays) : quiet("Nothing to build, load or free."),
    h("h3", {}, "Barrier"),
    ...barrierView(status),
  ];
}

/**
 * What blocks it is left to its waits, which say more.
 *
 * @param {Schemas["Problem"][]} problems
 */
const problemsView = (problems) =>
  h(
    "ul",
    { class: "waits own" },
    problems
      .filter(({ kind }) => kind !== "blocked")
      .map(({ kind, message, remedy }) =>
        h(
          "li",
          { class: KINDS[kind].tone },
          h("p", {}, message),
          h("p", {}, h("b", {}, "What would help: "), remedy),
        ),
      ),
  );

/** @param {CollectionStatus} status */
function barrierView(status) {
  const pins = status.waits.filter((wait) => wait.cause === "pin");
  const older = status.retained.filter((version) => version < status.current.version);
  const retained =
    older.length > 0
      ? `Superseded versions still retained: ${older.join(", ")}.`
      : "No superseded version is retained.";
  return [waitsView(pins), quiet(retained)];
}

/** @param {Schemas["Wait"][]} waits */
function waitsView(waits) {
  const items = waits.slice(0, MAX_WAITS).map((wait) => {
    const details = [
      words(wait.cause),
      wait.node !== null && `node ${wait.node}`,
      wait.shard !== null && `shard ${wait.shard}`,
      wait.object,
      wait.bytes > 0 && bytes(wait.bytes),
      wait.waiting_ms > 0 && `for ${duration(wait.waiting_ms)}`,
    ];
    return h(
      "li",
      { class: TONES[wait.cause] },
      h("p", {}, wait.message),
      wait.remedy && h("p", {}, h("b", {}, "What would help: "), wait.remedy),
      quiet(details.filter(Boolean).join(" · ")),
    );
  });
  const more = waits.length - items.length;
  return h(
    "ul",
    { class: "waits" },
    items,
    more > 0 &&
      h("li", { class: "quiet reserve" }, `and ${more} more, which tidemark explain lists`),
  );
}
