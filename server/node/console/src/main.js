/** @import { Schemas } from "tidemark-client" */
import { clusterView, unknownView } from "./cluster.js";
import { collectionView } from "./collection.js";
import { byUrgency, collectionsView } from "./collections.js";
import { find, show } from "./dom.js";
import { editionsView } from "./editions.js";
import { Feed, NO_ANSWER, ask, forgetToken, hasToken, useToken } from "./feed.js";
import { PLOT_MS, freshnessView, keyOf, slowView, traceView } from "./freshness.js";
import { healthView } from "./health.js";
import { nodesView } from "./nodes.js";
import { Pager } from "./pager.js";
import { quiet } from "./parts.js";
import { rowsSearch, rowsView } from "./rows.js";

const collectionFilter = find("#collection-filter", HTMLInputElement);
const nodeFilter = find("#node-filter", HTMLInputElement);
const query = find("#query", HTMLInputElement);
const signIn = find("#sign-in", HTMLFormElement);
const signOut = find("#sign-out", HTMLButtonElement);
const trace = find("#trace", HTMLDialogElement);
const pager = new Pager(collectionFilter, () => void collections.refresh());

/** @type {Feed<Schemas["ClusterStatus"]>} */
const cluster = new Feed(() => "v1/cluster", 1000, drawCluster);
/** @type {Feed<Schemas["SlowChanges"]>} */
const slow = new Feed(() => "v1/changes/slow", 2000, drawSlow);
/** @type {Feed<Schemas["CollectionList"]>} */
const collections = new Feed(() => `v1/collections?${pager.query()}`, 1000, drawCollections);
/** @type {Feed<Schemas["NodeList"]>} */
const nodes = new Feed(() => "v1/nodes", 1000, drawNodes);
/** @type {Feed<Schemas["CollectionStatus"]>} */
const collection = new Feed(
  () => pathOf(chosen, ""),
  250,
  () => {
    drawCollection();
    void drawRows();
  },
);
/** @type {Feed<Schemas["DraftList"]>} */
const drafts = new Feed(() => pathOf(owner(), "/drafts"), 1000, drawEditions);
/** @type {Feed<Schemas["CheckpointList"]>} */
const checkpoints = new Feed(() => pathOf(owner(), "/checkpoints"), 1000, drawEditions);

/** The collection or draft in the address. Only the operator changes it, once there is one. */
let chosen = inAddress();

function inAddress() {
  try {
    return decodeURIComponent(location.hash.slice(1));
  } catch {
    return "";
  }
}

const owner = () => chosen.replace(/\/.*/, "");

/**
 * @param {string} name of a collection, or of a draft such as `shop/nightly`
 * @param {string} call
 */
function pathOf(name, call) {
  const path = name.split("/").map(encodeURIComponent).join("/drafts/");
  return name ? `v1/collections/${path}${call}` : undefined;
}

/** @type {{ at: number, recent: Schemas["RecentFreshness"] }[]} */
let samples = [];

function drawCluster() {
  const { value, error } = cluster;
  if (error?.retryable) show(find("#cluster", HTMLElement), unknownView(error.code !== NO_ANSWER));
  else draw("#cluster", cluster, clusterView);
  find("#health", HTMLElement).hidden = !value?.health.problems.length;
  draw("#health", cluster, ({ health }) => healthView(health));

  if (value && !error) {
    const at = performance.now();
    samples = [
      ...samples.filter((each) => each.at > at - PLOT_MS),
      { at, recent: value.recent_freshness },
    ];
  }
  draw("#freshness", cluster, (status) => freshnessView(status.recent_freshness, samples));
}

/** The trace that was last clicked. One that is not finished yet gains its stages later. */
let opened = "";

function drawSlow() {
  draw("#slow", slow, slowView);
  const found = slow.value?.changes.find((each) => keyOf(each) === opened);
  if (found) show(find("#stages", HTMLElement), traceView(found));
}

/** Its last answer stays through a failure, but its state is then not known. */
function drawCollection() {
  draw("#collection", collection, (status) => {
    const lost = collections.value?.unreachable?.find(({ cell }) => cell === status.cell);
    const doubt = lost && `cell ${lost.cell} does not answer`;
    return collectionView(status, collection.error?.message ?? doubt);
  });
}

function drawEditions() {
  const made = drafts.value?.drafts ?? [];
  const kept = checkpoints.value?.checkpoints ?? [];
  const section = find("#editions", HTMLElement);
  section.hidden = made.length + kept.length === 0;
  show(section, editionsView(made, kept));
}

/** @param {HTMLInputElement} input */
const typed = (input) => input.value.trim().toLowerCase();

function drawCollections() {
  pager.arrived(collections.value?.cursor);
  chosen ||= byUrgency(collections.value?.collections ?? [])[0]?.name ?? "";
  draw("#collections", collections, (list) =>
    collectionsView(byUrgency(list.collections), typed(collectionFilter), owner()),
  );
  if (chosen) drawCollection();
  else
    show(find("#collection", HTMLElement), [quiet("A collection's shards and waits appear here.")]);

  const { error } = collections;
  const problem = find("#problem", HTMLElement);
  const missing = (collections.value?.unreachable ?? []).map((each) => each.cell);
  problem.hidden = !error?.retryable && missing.length === 0;
  problem.textContent = error?.retryable
    ? `Not up to date: ${error.message}. Trying again.`
    : `This is not all. These cells do not answer: ${missing.join(", ")}.`;
  signIn.hidden = ![error, nodes.error].some(
    (each) => each?.code === "unauthenticated" || each?.code === "forbidden",
  );
  signOut.hidden = !hasToken();
  find("main", HTMLElement).classList.toggle("stale", error !== undefined);
}

const NOTHING = { collection: "", search: "", version: 0, at: 0 };

/** What the table shows or is fetching, and when that was asked. */
let shown = { ...NOTHING };

/**
 * Keeps the table up to date, unless the collection may sleep. A search would wake it or keep it
 * awake, and so could put one that is in use to sleep (shown.test.js).
 */
async function drawRows() {
  const status = collection.value;
  if (status === undefined) {
    shown = { ...NOTHING };
    return show(find("#rows", HTMLElement), []);
  }
  const asleep = status.state === "asleep";
  if (!asleep && status.residency !== "on_demand") return searchRows();
  if (shown.collection === identity(status)) return;
  shown = { ...NOTHING };
  const note = asleep
    ? "It is asleep, and a search wakes it."
    : "It is on demand, and a search keeps it awake.";
  show(
    find("#rows", HTMLElement),
    rowsView(status, undefined, `${note} Type or press Enter in the box to search.`),
  );
}

/** @param {Schemas["CollectionStatus"]} status */
const identity = ({ name, id }) => `${name} ${id}`;

function searchAsAsked() {
  shown.search = "";
  void searchRows();
}

/** Searches at once for another query, and at most once a second for a new version. */
async function searchRows() {
  const status = collection.value;
  if (status === undefined) return;
  const asked = {
    collection: identity(status),
    search: JSON.stringify([identity(status), status.fields, query.value]),
    version: status.current.version,
    at: performance.now(),
  };
  if (
    asked.search === shown.search &&
    (asked.version === shown.version || asked.at < shown.at + 1000)
  )
    return;
  // No new version overtakes it, or a slow search would never be shown.
  const fetching = (shown = { ...asked, at: Infinity });
  const path = pathOf(status.name, "/search") ?? "";
  const { value, error } = await ask(path, rowsSearch(status, query.value));
  if (shown !== fetching) return;
  shown = asked;
  if (error?.retryable) shown.version = 0;
  // A token that may not search is not tried again for each version.
  if (error?.code === "forbidden") shown.at = Infinity;
  // The node's own reason can be a bare socket error, which does not say what is down.
  const what = error?.code === "unavailable" ? "Not every shard can be searched now: " : "";
  show(find("#rows", HTMLElement), rowsView(status, value, error && what + error.message));
}

function drawNodes() {
  draw("#nodes", nodes, (list) => nodesView(list.nodes, typed(nodeFilter)));
}

/**
 * @template T
 * @param {string} selector
 * @param {Feed<T>} feed
 * @param {(value: T) => Node[]} view
 */
function draw(selector, { value, error }, view) {
  show(
    find(selector, HTMLElement),
    value === undefined ? [quiet(error?.message ?? "Loading…")] : view(value),
  );
}

collectionFilter.addEventListener("input", drawCollections);
query.addEventListener("input", searchAsAsked);
query.addEventListener("keydown", ({ key }) => key === "Enter" && searchAsAsked());
nodeFilter.addEventListener("input", drawNodes);

find("#slow", HTMLElement).addEventListener("click", ({ target }) => {
  const key = target instanceof Element && target.closest("button")?.dataset.trace;
  if (!key) return;
  opened = key;
  drawSlow();
  trace.showModal();
});
find("#close-trace", HTMLButtonElement).addEventListener("click", () => trace.close());

addEventListener("hashchange", () => {
  chosen = inAddress();
  trace.close();
  collection.value = collection.error = drafts.value = checkpoints.value = undefined;
  void drawRows();
  drawEditions();
  drawCollections();
  void collection.refresh();
});

signIn.addEventListener("submit", (event) => {
  event.preventDefault();
  useToken(find("#token", HTMLInputElement).value);
  signIn.reset();
  shown.search = "";
  for (const feed of [cluster, collections, nodes, slow]) void feed.refresh();
});

// Loading the page again leaves nothing on it that the token had fetched.
signOut.addEventListener("click", () => {
  forgetToken();
  location.reload();
});
