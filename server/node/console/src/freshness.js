/** @import { Schemas } from "tidemark-client" */
/** @typedef {Schemas["RecentFreshness"]} Recent */
/** @typedef {Schemas["ChangeTrace"]} Trace */
import { h } from "./dom.js";
import { count, duration, facts, legend, linkTo, quiet } from "./parts.js";

/** How far back the plot goes at most. The page keeps the samples, so it begins empty. */
export const PLOT_MS = 120_000;

/**
 * @param {Recent} recent
 * @param {{ at: number, recent: Recent }[]} samples oldest first
 */
export function freshnessView(recent, samples) {
  const top = Math.max(1, ...samples.map((each) => each.recent.p99_ms));
  const end = samples.at(-1)?.at ?? 0;
  const span = Math.max(10_000, end - (samples[0]?.at ?? 0));
  // A minute without writes has no freshness. As 0 ms it would look like the best (shown.test.js).
  /** @type {(typeof samples)[]} */
  const runs = [];
  samples.forEach((each, i) => {
    if (each.recent.seals === 0) return;
    if (samples[i - 1]?.recent.seals) runs.at(-1)?.push(each);
    else runs.push([each]);
  });
  /** @type {(tone: string, stat: "p50_ms" | "p99_ms") => Element[]} */
  const line = (tone, stat) =>
    runs.map((run) =>
      h("polyline", {
        class: tone,
        points: run
          .map(
            (each) =>
              `${100 - (100 * (end - each.at)) / span},${95 - 90 * (each.recent[stat] / top)}`,
          )
          .join(" "),
      }),
    );
  const peak = `, up to ${duration(top)} in the last ${Math.round(span / 1000)} s`;
  /** @param {number} ms */
  const time = (ms) => (recent.seals > 0 ? duration(ms) : "–");
  return [
    facts([
      ["Changes", count(recent.seals)],
      ["p50", time(recent.p50_ms)],
      ["p99", time(recent.p99_ms)],
      ["Max", time(recent.max_ms)],
    ]),
    h(
      "svg",
      {
        viewBox: "0 0 100 100",
        preserveAspectRatio: "none",
        role: "img",
        "aria-label": "Freshness over time",
      },
      line("current", "p50_ms"),
      line("superseded", "p99_ms"),
    ),
    legend([
      ["current", "p50"],
      ["superseded", `p99${runs.length > 0 ? peak : ""}`],
    ]),
  ];
}

/** @param {Trace} trace */
export const keyOf = (trace) => `${trace.collection} ${trace.change}`;

/** @param {Schemas["SlowChanges"]} slow */
export function slowView({ changes }) {
  const items = changes.map((trace) =>
    h(
      "li",
      {},
      h(
        "button",
        { "data-trace": keyOf(trace) },
        h("span", {}, `${trace.collection}, change ${trace.change}`),
        h("b", {}, duration(trace.total_ms) + (trace.served ? "" : " so far")),
      ),
    ),
  );
  return [
    items.length > 0
      ? h("ul", {}, items)
      : quiet("None in the last hour, or since the leader changed."),
  ];
}

/** @param {Trace} trace */
export function traceView({ collection, change, served, total_ms, stages }) {
  let from = 0;
  /** @param {number} ms */
  const percent = (ms) => `${(100 * Math.max(ms, 0)) / Math.max(total_ms, 0.001)}%`;
  const rows = stages.map(({ stage, process, ms, meaning }) => {
    const bar = h("rect", { x: percent(from), width: percent(ms), height: "100%" });
    from += ms;
    const time = `${ms.toFixed(1)} ms`;
    const cells = [stage, process, time, meaning, h("svg", { class: "current" }, bar)];
    return h(
      "tr",
      {},
      cells.map((cell) => h("td", {}, cell)),
    );
  });
  const outcome = served ? "was served by every entry" : "was still not served by every entry";
  return [
    h(
      "h2",
      {},
      `Change ${change} of `,
      linkTo(collection, collection),
      ` ${outcome} after ${duration(total_ms)}`,
    ),
    h("table", {}, h("tbody", {}, rows)),
  ];
}
