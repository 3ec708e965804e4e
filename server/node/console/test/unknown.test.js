import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Tidemark } from "../../../../clients/typescript/dist/src/index.js";
import { startCluster } from "../../../../clients/typescript/dist/test/cluster.js";
import { launch, strictPage } from "./browser.js";

// Status must call nothing healthy, and nothing broken, that it does not know to be so.

const browser = await launch();
const cluster = await startCluster(2, "64m", "--fault-hooks");
after(() => Promise.all([browser.close(), cluster.stop()]));

const url = cluster.nodes[0]?.url ?? "";
const client = new Tidemark({ urls: [url] });
await client.create("shop", { shards: 2, fields: { title: "keyword" } });
await client.search("shop", { min_change: await client.write("shop", [{ id: "oak" }]) });

/** @type {(t: import("node:test").TestContext, name: string) => ReturnType<typeof strictPage>} */
async function open(t, name) {
  const page = await strictPage(t, browser, url);
  await page.goto(`/#${name}`);
  await page.getByText("found in version").waitFor();
  return page;
}

/**
 * Has the worker suffer a fault while one writer keeps sending batches too large for the log.
 *
 * @param {import("node:test").TestContext} t
 * @param {object} fault
 */
async function writeUnder(t, fault) {
  const file = join(cluster.dir, "faults", "w1.json");
  await writeFile(file, JSON.stringify(fault));
  const body = Array.from({ length: 500 }, (_, i) =>
    JSON.stringify({ id: `p${i}`, title: randomBytes(150).toString("hex") }),
  ).join("\n");
  let mended = false;
  const writer = (async () => {
    while (!mended) {
      await (await fetch(`${url}/v1/collections/shop/rows`, { method: "POST", body })).text();
      await setTimeout(200);
    }
  })();
  const mend = async () => {
    mended = true;
    await rm(file, { force: true });
    await writer;
  };
  t.after(mend);
  return mend;
}

test("a field may have the name of a property of every object", async (t) => {
  const fields = /** @type {const} */ ({ constructor: "keyword", toString: "text" });
  await client.create("named", { fields });
  await client.search("named", { min_change: await client.write("named", [{ id: "a" }]) });
  const page = await open(t, "named");
  assert.deepEqual(await page.locator("#rows td").allTextContents(), ["a", "", ""]);
});

test("a search that waits shows no other collection's rows, and then the node's reason", async (t) => {
  await client.createDraft("shop", "stuck", { from: "empty" });
  const page = await open(t, "shop");
  const error = { code: "timeout", message: "the draft is not loaded", retryable: true };
  await page.route("/v1/collections/shop/drafts/stuck/search", async (route) => {
    await setTimeout(5000); // A search's default timeout_ms.
    await route.fulfill({ status: 503, json: { error } });
  });
  await page.getByRole("link", { name: "shop/stuck", exact: true }).click();
  await page.getByRole("heading", { name: "shop/stuck" }).waitFor();
  assert.deepEqual(await page.locator("#rows td").allTextContents(), []);
  await page.locator("#rows").getByText(error.message).waitFor();
});

test("a collection whose cell does not answer is not called settled", async (t) => {
  const page = await open(t, "shop");
  const status = { ...(await client.status("shop")), cell: "east" };
  await page.route("/v1/collections/shop", (route) => route.fulfill({ json: status }));
  await page.waitForResponse("**/v1/collections/shop");
  const unreachable = [{ cell: "east", reason: "no leader" }];
  await page.route(/\/v1\/collections\?/, (route) =>
    route.fulfill({ json: { collections: [], unreachable } }),
  );
  await page.locator("#collection .title .badge", { hasText: "unknown" }).waitFor();

  await page.unrouteAll();
  await page
    .locator("#collection .title .badge", { hasText: "unknown" })
    .waitFor({ state: "hidden" });
  const error = { code: "unavailable", message: "cell east has no leader", retryable: true };
  await page.route("/v1/collections/shop", (route) =>
    route.fulfill({ status: 503, json: { error } }),
  );
  await page.locator("#collection .title", { hasText: /unknown.*east has no leader/ }).waitFor();
});

test("writes that a hanging store holds up are shown, and no longer once it is mended", async (t) => {
  const page = await open(t, "shop");
  const mend = await writeUnder(t, { store: "hang=1" });
  await page.locator("#health li", { hasText: /writes to shop have had no answer/ }).waitFor();
  await page.locator("#health li", { hasText: /w1 warns: the object store fails/ }).waitFor();
  await mend();
  await page.locator("#health li", { hasText: /store fails/ }).waitFor({ state: "hidden" });
});

test("writes that fail because no node can reach the worker are shown", async (t) => {
  const page = await open(t, "shop");
  const nodes = cluster.nodes.map(({ id }) => id);
  const mend = await writeUnder(t, { drop_to: nodes, drop_from: nodes });
  const why = /writes to shop are failing/;
  await page.locator("#health li", { hasText: why }).waitFor();
  await page.locator("#collection li", { hasText: why }).waitFor();
  await page.locator("#collections tr", { hasText: /shop.*writes failing/ }).waitFor();
  await page.locator("#cluster div", { hasText: /^Refusing writes1$/ }).waitFor();
  assert.match(await cluster.cli("status"), why);
  assert.match(
    await (await fetch(`${url}/metrics`)).text(),
    /tidemark_cluster_problems\{kind="writes_failing"\} 1/,
  );
  await mend();
  await page.locator("#cluster div", { hasText: /^Refusing writes0$/ }).waitFor();
});

/**
 * Waits until one of them starts a planner, and returns a time at which none had yet.
 *
 * @param {{url: string}[]} followers
 * @param {() => void} depose
 */
async function timeBeforeTakeOver(followers, depose) {
  const starts = async () => {
    const pages = followers.map(async (each) => (await fetch(`${each.url}/metrics`)).text());
    const all = (await Promise.all(pages)).join("");
    return `${all.match(/^tidemark_coordinator_planner_starts_total .*/gm)}`;
  };
  let lastIdleAt = performance.now();
  const before = await starts();
  depose();
  for (let at = performance.now(); (await starts()) === before; at = performance.now()) {
    lastIdleAt = at;
  }
  return lastIdleAt;
}

test("a new leader does not say that the nodes are down", async () => {
  const before = await (await fetch(`${url}/v1/cluster`)).json();
  const leader = cluster.coordinators.find(({ id }) => id === before.leader);
  assert.ok(leader);
  const followers = cluster.coordinators.filter((each) => each !== leader);
  const takeOver = timeBeforeTakeOver(followers, () => process.kill(leader.pid, "SIGKILL"));
  /** @type {{error?: object, term: number, nodes_up: number, workers: number, blocked: number}} */
  let now;
  do now = await (await fetch(`${url}/v1/cluster`)).json();
  while (now.error || now.term === before.term);
  // A node that has not reported to it within 1.5 s is rightly called down, until it does.
  const answeredAt = performance.now();
  const late = answeredAt - (await takeOver) >= 1500;
  const healthy = () => now.nodes_up === 2 && now.workers === 1 && now.blocked === 0;
  while (late && !healthy() && performance.now() - answeredAt < 120_000) {
    now = await (await fetch(`${url}/v1/cluster`)).json();
  }
  assert.deepEqual([now.nodes_up, now.workers, now.blocked], [2, 1, 0]);
});
