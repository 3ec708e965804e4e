/** @import { Schemas } from "tidemark-client" */
import { h } from "./dom.js";
import { stateBadge } from "./health.js";
import { bytes, counted, duration, linkTo, quiet } from "./parts.js";

/** Every publish leaves one. The named ones are few, and are all shown. */
const MAX_AUTOMATIC = 5;

/** @param {Schemas["CheckpointList"]["checkpoints"][number]} checkpoint */
const expires = (checkpoint) => typeof checkpoint.expires_in_ms === "number";

/**
 * @param {Schemas["CollectionSummary"][]} drafts
 * @param {Schemas["CheckpointList"]["checkpoints"]} checkpoints
 */
export function editionsView(drafts, checkpoints) {
  const newestFirst = checkpoints.toReversed();
  const shown = [
    ...newestFirst.filter((each) => !expires(each)),
    ...newestFirst.filter(expires).slice(0, MAX_AUTOMATIC),
  ];
  const more = checkpoints.length - shown.length;
  return [
    h("h2", {}, "Drafts and checkpoints"),
    h(
      "ul",
      { class: "waits" },
      drafts.map((draft) =>
        h(
          "li",
          { class: draft.blocked ? "trouble" : "staged" },
          h("p", {}, linkTo(draft.name, draft.name), " ", stateBadge(draft)),
          quiet(
            draft.blocked?.message ??
              `${counted(draft.shards, "shard")} · ${bytes(draft.bytes)} · saved ${draft.saved}, served ${draft.current.through}`,
          ),
        ),
      ),
      shown.map((each) =>
        h(
          "li",
          { class: "superseded" },
          h("p", {}, h("b", {}, each.name), ` has the rows through ${each.through}`),
          quiet(
            `${bytes(each.bytes)} · kept ${expires(each) ? `for ${duration(each.expires_in_ms ?? 0)} more` : "until deleted"}`,
          ),
        ),
      ),
      more > 0 &&
        h("li", { class: "quiet reserve" }, `and ${more} more, which tidemark checkpoint lists`),
    ),
  ];
}
