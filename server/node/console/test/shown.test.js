import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Tidemark } from "../../../../clients/typescript/dist/src/index.js";
import { startCluster } from "../../../../clients/typescript/dist/test/cluster.js";
import { launch, strictPage } from "./browser.js";

// The page leaves nothing out without saying so, and looking at it changes nothing.

const browser = await launch();
const cluster = await startCluster(2, "64m");
after(() => Promise.all([browser.close(), cluster.stop()]));

const url = cluster.nodes[0]?.url ?? "";
const client = new Tidemark({ urls: [url] });
const rows = Array.from({ length: 30 }, (_, i) => ({ id: `p${i}`, title: `oak table ${i}` }));
await client.create("shop", { shards: 8, copies: 1, fields: { title: "text" } });
await client.search("shop", { min_change: await client.write("shop", rows) });

for (const length of [600, 2113]) {
  test(`each of ${length} collections is on some page`, async (t) => {
    const [sample] = await client.collections();
    const names = Array.from({ length }, (_, i) => `c${10_000 + i}`);
    const page = await strictPage(t, browser, url);
    await page.route(/\/v1\/collections\?/, (route) => {
      const asked = new URL(route.request().url()).searchParams;
      const left = names.filter((name) => name > (asked.get("cursor") ?? ""));
      const sent = left.slice(0, Number(asked.get("limit")));
      const collections = sent.map((name) => ({ ...sample, name }));
      const cursor = sent.length < left.length ? sent.at(-1) : undefined;
      return route.fulfill({ json: { collections, cursor } });
    });
    await page.goto("/#shop");
    const links = page.locator("#collections tbody a");
    /** @type {string[]} */
    const seen = [];
    for (let more = true; more;) {
      await links.first().filter({ hasText: names[seen.length] }).waitFor();
      seen.push(...(await links.allTextContents()));
      more = await page.locator("#next-page").isEnabled();
      if (more) await page.locator("#next-page").dispatchEvent("click");
    }
    assert.deepEqual(seen, names);
  });
}

test("only the operator's own search reaches an on-demand collection", async (t) => {
  for (const name of ["first", "second"]) {
    await client.create(name, { shards: 1, residency: "on_demand", fields: { title: "text" } });
    await client.write(name, rows);
  }
  const page = await strictPage(t, browser, url);
  let searches = 0;
  page.on("request", (request) => (searches += Number(request.url().endsWith("/search"))));
  /** @param {string} name whose status the page reads for longer than it rests between searches */
  const watch = async (name) => {
    for (let i = 0; i < 6; i++) await page.waitForResponse(`**/v1/collections/${name}`);
  };
  await page.goto("/#first");
  await page.getByText("a search wakes it").waitFor();
  await client.search("first", {});
  await page.getByLabel("Search rows").fill("oak");
  await page.getByText("30 found").waitFor();

  await client.search("first", { min_change: await client.write("first", [{ id: "new" }]) });
  await watch("first");
  await page.getByText("30 found").waitFor();
  await page.goto("/#second");
  await watch("second");
  assert.equal((await client.status("second")).state, "asleep");
  assert.equal(searches, 1);
  assert.equal(await page.locator("#rows td").count(), 0);

  await page.getByLabel("Search rows").press("Enter");
  await page.locator("#collection .badge", { hasText: "asleep" }).waitFor({ state: "hidden" });
  assert.equal(searches, 2);
});

test("it says that it shows only the first rows", async (t) => {
  const page = await strictPage(t, browser, url);
  await page.goto("/#shop");
  assert.match(await page.getByText("30 found").innerText(), /Showing the first 20\./);
});

test("a slow change keeps every digit of its number", async (t) => {
  const trace = { collection: "a-long-name-of-a-shop", change: 179950000012345, stages: [] };
  const page = await strictPage(t, browser, url);
  await page.route("/v1/changes/slow", (route) =>
    route.fulfill({ json: { changes: [{ ...trace, served: false, total_ms: 1234 }] } }),
  );
  await page.goto("/#shop");
  const label = page.locator("#slow span", { hasText: `${trace.change}` });
  assert.ok(await label.evaluate((span) => span.scrollWidth <= span.clientWidth));
});

test("a time without writes is a gap in the plot, and no freshness of 0 ms", async (t) => {
  const status = await (await fetch(`${url}/v1/cluster`)).json();
  const seals = [5, 0, 5];
  const page = await strictPage(t, browser, url);
  await page.route("/v1/cluster", (route) => {
    const n = seals.shift() ?? 0;
    const recent_freshness = { seals: n, p50_ms: n, p99_ms: n, max_ms: n };
    return route.fulfill({ json: { ...status, workers: seals.length, recent_freshness } });
  });
  await page.goto("/#shop");
  await page.locator("#cluster div", { hasText: /^Workers0$/ }).waitFor();
  await page.locator("#freshness div", { hasText: /^Changes0$/ }).waitFor();
  const points = await page
    .locator("#freshness polyline.superseded")
    .evaluateAll((lines) => lines.map((line) => line.getAttribute("points")?.split(" ").length));
  assert.deepEqual(points, [1, 1]);
});

// With no coordinator left, the route cannot change, so the dead node is asked every time.
test("it blames the coordinators or the shard that are down, and not its own node", async (t) => {
  const { placement } = await client.status("shop");
  const holder = cluster.nodes.find(({ id }) => id === placement[0]?.node);
  const own = cluster.nodes.find((node) => node !== holder);
  assert.ok(holder && own);
  const page = await strictPage(t, browser, own.url);
  await page.goto("/#shop");
  await page.getByText("30 found").waitFor();
  for (const { pid } of cluster.coordinators) process.kill(pid, "SIGKILL");
  await page.getByRole("alert").getByText("a majority is down").waitFor();
  await page.locator("#cluster", { hasText: "This nodeup" }).waitFor();

  process.kill(holder.pid, "SIGKILL");
  while (
    await fetch(`${holder.url}/healthz`).then(
      (reply) => reply.ok,
      () => false,
    )
  );
  await page.getByLabel("Search rows").fill("oak");
  await page.locator("#rows p", { hasText: /^Not every shard can be searched now/ }).waitFor();
});
