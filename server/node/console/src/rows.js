/** @import { CollectionStatus, Hit, SearchResponse } from "tidemark-client" */
import { h } from "./dom.js";
import { count, quiet } from "./parts.js";

const PAGE_ROWS = 20;
const MATCHED = {
  all_words: "",
  with_typos: ", allowing for typos",
  some_words: ", some without all the words",
};

/** What a highlight escapes. The page makes no markup of a string, so it reads them itself. */
const ESCAPES = new Map(
  Object.entries({ "&amp;": "&", "&lt;": "<", "&gt;": ">", "&quot;": '"', "&#39;": "'" }),
);

/**
 * A field named `constructor` would otherwise find what every object inherits (unknown.test.js).
 *
 * @template T
 * @param {Record<string, T>} byField
 * @param {string} name
 */
const own = (byField, name) => (Object.hasOwn(byField, name) ? byField[name] : undefined);

/** @param {CollectionStatus} status */
const typesOf = (status) =>
  Object.entries(status.fields).map(([name, field]) => ({
    name,
    type: typeof field === "string" ? field : field.type,
  }));

/**
 * The search that fills the table. Vectors are too long to show.
 *
 * @param {CollectionStatus} status
 * @param {string} query
 */
export const rowsSearch = (status, query) => ({
  query,
  limit: PAGE_ROWS,
  highlight: true,
  select: typesOf(status)
    .filter(({ type }) => type !== "vector")
    .map(({ name }) => name),
  min_version: status.current.version,
});

/**
 * A column for each field, and the rows if this token may search.
 *
 * @param {CollectionStatus} status
 * @param {SearchResponse | undefined} answer
 * @param {string | undefined} problem
 */
export function rowsView(status, answer, problem) {
  const fields = typesOf(status);
  const head = fields.map(({ name, type }) => {
    const index = own(status.indexes, name);
    const analyzer = index && "analyzer" in index ? `, ${index.analyzer}` : "";
    return h("th", {}, h("b", {}, name), ` ${type}${analyzer}`);
  });
  const rows = (answer?.hits ?? []).map((hit) =>
    h(
      "tr",
      {},
      h("td", {}, hit.id),
      fields.map(({ name }) => h("td", {}, cell(hit, name))),
    ),
  );
  const part = answer && answer.total > rows.length ? ` Showing the first ${rows.length}.` : "";
  const found =
    answer &&
    `${count(answer.total)} found in version ${answer.version}${MATCHED[answer.matched ?? "all_words"]}.${part}`;
  return [
    quiet(problem ?? found ?? "Loading…"),
    h(
      "div",
      { class: "rows", tabindex: 0 },
      h(
        "table",
        {},
        h("thead", {}, h("tr", {}, h("th", {}, h("b", {}, "id")), head)),
        h("tbody", {}, rows),
      ),
    ),
  ];
}

/**
 * @param {Hit} hit
 * @param {string} name
 */
function cell(hit, name) {
  const marked = own(hit.highlight ?? {}, name);
  if (marked === undefined) return [[own(hit.row, name) ?? ""].flat().join(", ")];
  return [marked]
    .flat()
    .join(", ")
    .split(/<\/?mark>/)
    .map((html) => html.replace(/&[^;]+;/g, (escape) => ESCAPES.get(escape) ?? escape))
    .map((text, place) => (place % 2 === 1 ? h("mark", {}, text) : text));
}
