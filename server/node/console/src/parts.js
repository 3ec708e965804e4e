import { h } from "./dom.js";

/** @param {number} value */
export const count = (value) => value.toLocaleString("en");

/**
 * @param {number} value
 * @param {string} one
 */
export const counted = (value, one, many = `${one}s`) =>
  `${count(value)} ${value === 1 ? one : many}`;

/** @param {number} value */
export function bytes(value) {
  const power = Math.min(Math.floor(Math.log2(Math.max(value, 1)) / 10), 4);
  const scaled = value / 1024 ** power;
  return `${scaled.toFixed(power > 0 && scaled < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** @param {number} ms */
export function duration(ms) {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 120_000) return `${(ms / 1000).toFixed(1)} s`;
  return ms < 7_200_000 ? `${Math.round(ms / 60_000)} min` : `${Math.round(ms / 3_600_000)} h`;
}

/** @param {string} code such as `no_copy` */
export const words = (code) => code.replaceAll("_", " ");

/** @param {string} text */
export const quiet = (text) => h("p", { class: "quiet" }, text);

/**
 * @param {string} tone
 * @param {string} text
 */
export const badge = (tone, text) => h("span", { class: `badge ${tone}` }, text);

/**
 * A link that chooses a collection or a draft.
 *
 * @param {string} name
 * @param {string} text
 */
export const linkTo = (name, text) => h("a", { href: `#${encodeURI(name)}` }, text);

/** @param {{ bytes: number, quota_bytes?: number }} collection */
export const size = ({ bytes: used, quota_bytes: quota }) =>
  quota === undefined ? bytes(used) : `${bytes(used)} of ${bytes(quota)}`;

/** @param {[label: string, value: string, tone?: string | false][]} all */
export const facts = (all) =>
  h(
    "dl",
    { class: "facts" },
    all.map(([label, value, tone]) =>
      h("div", { class: tone || "" }, h("dt", {}, label), h("dd", {}, value)),
    ),
  );

/** @param {[tone: string, text: string][]} keys */
export const legend = (keys) =>
  h(
    "ul",
    { class: "legend" },
    keys.map(([tone, text]) => h("li", { class: tone }, text)),
  );

export const byName = new Intl.Collator("en", { numeric: true }).compare;
