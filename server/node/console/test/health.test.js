import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { Tidemark } from "../../../../clients/typescript/dist/src/index.js";
import { startCluster } from "../../../../clients/typescript/dist/test/cluster.js";
import { launch, strictPage } from "./browser.js";

// One small cluster goes from bad to worse, and the console, the command line and the metrics
// must each say so.

const browser = await launch();
const cluster = await startCluster(2, "4m", "--fault-hooks");
after(() => Promise.all([browser.close(), cluster.stop()]));

const url = cluster.nodes[0]?.url ?? "";
const client = new Tidemark({ urls: [url] });

/** @param {number} size */
const products = (size) =>
  Array.from({ length: size }, () => ({
    id: crypto.randomUUID(),
    title: randomBytes(150).toString("hex"),
  }));

/**
 * One attempt, as the clients would retry a refusal.
 *
 * @param {string} name
 * @param {number} size
 */
const post = (name, size) =>
  fetch(`${url}/v1/collections/${name}/rows`, {
    method: "POST",
    body: products(size)
      .map((row) => JSON.stringify(row))
      .join("\n"),
  });

const metrics = async () => (await fetch(`${url}/metrics`)).text();

/** @type {(t: import("node:test").TestContext, name: string) => ReturnType<typeof strictPage>} */
async function open(t, name) {
  const page = await strictPage(t, browser, url);
  await page.goto(`/#${name}`);
  return page;
}

test("a collection that is over its quota says so until the quota goes", async (t) => {
  await client.create("feed", { shards: 2, fields: { title: "keyword" } });
  await client.search("feed", { min_change: await client.write("feed", products(20)) });
  assert.match(await cluster.cli("quota", "feed", "64k"), /a quota of 64.0 KiB/);
  const refusal = await post("feed", 500);
  assert.deepEqual([refusal.status, (await refusal.json()).error.code], [429, "over_quota"]);

  const page = await open(t, "feed");
  await page.locator("#collections tr", { hasText: /feed.*over quota.*of 64 KiB/ }).waitFor();
  assert.match(
    await (await fetch(`${url}/metrics/collections`)).text(),
    /tidemark_collection_quota_used_ratio\{collection="feed"\} 0\.\d*[1-9]/,
  );
  await client.setQuota("feed", null);
  await page.locator("#health .badge", { hasText: "over quota" }).waitFor({ state: "hidden" });
  assert.equal((await post("feed", 500)).status, 200);
});

test("a slow write is listed first, and its trace opens on a click", async (t) => {
  await client.create("slow", { shards: 2, fields: { title: "keyword" } });
  const faults = join(cluster.dir, "faults", "w1.json");
  // On a busy machine an earlier write can take seconds too.
  const { changes } = await (await fetch(`${url}/v1/changes/slow`)).json();
  const ms = 1500 + Math.ceil(changes[0]?.total_ms ?? 0);
  await writeFile(faults, JSON.stringify({ store: `p50_ms=${ms},p99_ms=${ms + 1}` }));
  const page = await open(t, "feed");
  await page.getByText("found in version").waitFor();
  const change = await client.write("slow", products(1000));
  await rm(faults);

  await page.locator("#health li", { hasText: "writes to slow took up to" }).waitFor();
  await page.locator("#collections tbody tr:first-child", { hasText: /^slow.*\d s/ }).waitFor();
  assert.match(await metrics(), /tidemark_cluster_problems\{kind="slow_freshness"\} [12]/);
  assert.match(
    (await page.locator("#freshness polyline").last().getAttribute("points")) ?? "",
    /100,5$/,
  );
  await page.getByRole("button", { name: `slow, change ${change}` }).click();
  await page
    .getByRole("dialog")
    .getByRole("row", { name: /upload w1 \d{4}.* writing to the object store/ })
    .waitFor();
  await page.screenshot({ path: "screenshots/trace.png" });
  const explained = await cluster.cli("explain", "slow", "--change", `${change}`);
  assert.match(explained, /longest stage is upload, at w1: writing to the object store/);
});

test("a failing store is a warning", async (t) => {
  const faults = join(cluster.dir, "faults", "w1.json");
  await writeFile(faults, JSON.stringify({ store: "error=1" }));
  const page = await open(t, "feed");
  const warning = page.locator("#health li", { hasText: /w1 warns: the object store fails/ });
  while ((await warning.count()) === 0) await post("feed", 1000);
  assert.match(await cluster.cli("explain", "feed"), /w1 warns: .*store/);
  await rm(faults);
});

test("writes that find no memory are shown with the reason and a remedy", async (t) => {
  await client.create("shop", { shards: 2, fields: { title: "keyword" } });
  let reply;
  do reply = await post("shop", 2000);
  while (reply.ok || (await reply.json()).error.code !== "no_room");

  const why = /writes to shop are being refused: node n\d lacks \d+ bytes[^]*add a node/;
  const page = await open(t, "shop");
  await page.locator("#health li", { hasText: why }).waitFor();
  await page.locator("#collection li", { hasText: why }).waitFor();
  await page.locator("#cluster div", { hasText: /^Refusing writes1$/ }).waitFor();
  await page.locator("#collections tbody tr:first-child", { hasText: "refusing writes" }).waitFor();
  const [status, explained] = await Promise.all([
    cluster.cli("status"),
    cluster.cli("explain", "shop"),
  ]);
  assert.match(status, why);
  assert.match(status, /shop +refusing writes: no_room/);
  assert.match(explained, /^shop is refusing writes/);
  assert.match(explained, why);
  assert.match(await metrics(), /tidemark_cluster_problems\{kind="no_room"\} 1/);
});

test("a dead node, coordinator, majority and own node each look different", async (t) => {
  const page = await open(t, "shop");
  const [own, other] = cluster.nodes;
  const { leader } = await (await fetch(`${url}/v1/cluster`)).json();
  const [first, second] = cluster.coordinators.filter(({ id }) => id !== leader);
  assert.ok(own && other && first && second);

  process.kill(other.pid, "SIGKILL");
  process.kill(first.pid, "SIGKILL");
  await page.locator("#health li", { hasText: `node ${other.id} is down` }).waitFor();
  await page.locator("#health li", { hasText: `coordinator ${first.id}, at` }).waitFor();
  await page.locator("#collections tr", { hasText: /feed.*copy missing/ }).waitFor();
  assert.match(await metrics(), /tidemark_cluster_problems\{kind="copy_missing"\} 3/);
  await page.screenshot({ path: "screenshots/problems.png" });

  process.kill(second.pid, "SIGKILL");
  const majority = new RegExp(
    `a majority is down or out of reach \\(${first.id} .*, ${second.id} `,
  );
  await page.getByRole("alert").getByText(majority).waitFor();
  await page.locator("#cluster", { hasText: "Leadernone in reach" }).waitFor();
  await page.screenshot({ path: "screenshots/majority.png" });

  process.kill(own.pid, "SIGKILL");
  await page
    .getByRole("alert")
    .getByText(/the node at .* does not answer/)
    .waitFor();
  await page
    .locator("#cluster", { hasText: /This nodedoes not answer.*Nodes upunknown/ })
    .waitFor();
});
