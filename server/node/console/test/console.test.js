import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, test } from "node:test";
import { Tidemark } from "../../../../clients/typescript/dist/src/index.js";
import { startCluster } from "../../../../clients/typescript/dist/test/cluster.js";
import { launch, strictPage } from "./browser.js";

const browser = await launch();
const cluster = await startCluster(3, "64m");
after(() => Promise.all([browser.close(), cluster.stop()]));

const url = cluster.nodes[0]?.url ?? "";
const client = new Tidemark({ urls: [url] });

/** @param {number} size */
const products = (size) =>
  Array.from({ length: size }, (_, i) => ({ id: `p${i}`, title: `oak table ${i}` }));

/** @param {string} name */
async function fill(name) {
  await client.create(name, { shards: 32, fields: { title: "text" } });
  return client.search(name, { min_change: await client.write(name, products(200)) });
}

test("it follows a collection as versions go by, and names who holds the barrier", async (t) => {
  const page = await strictPage(t, browser, url);
  await page.goto("/");
  await page.getByText("No collections yet").waitFor();

  await fill("books");
  await fill("furniture");
  await page.getByRole("link", { name: "furniture", exact: true }).click();
  await page.getByRole("heading", { name: "furniture" }).waitFor();
  assert.equal(await page.locator(".shards > li").count(), 32);
  assert.equal(await page.locator(".nodes > li").count(), 3);

  const { entries } = await client.status("furniture");
  const silent = cluster.nodes.find((node) => node.url !== url && entries.includes(node.url));
  assert.ok(silent);
  process.kill(silent.pid, "SIGSTOP");
  t.after(() => process.kill(silent.pid, "SIGCONT"));
  const change = await client.write("furniture", products(50));
  await page.locator(".facts .current", { hasText: `through ${change}` }).waitFor();
  await page.getByText(/still retained: \d/).waitFor();
  await page.getByText(`entry ${silent.id} is silent, and may still read version`).waitFor();
  await page.screenshot({ path: "screenshots/barrier.png", fullPage: true });
});

test("it counts the rows of a tail, which stay there while no worker runs", async (t) => {
  await client.create("notes", { shards: 1, fields: { title: "keyword" } });
  t.after(() => client.drop("notes"));
  for (const { pid } of cluster.workers) {
    process.kill(pid, "SIGSTOP");
    t.after(() => process.kill(pid, "SIGCONT"));
  }
  await client.write("notes", products(3));
  const page = await strictPage(t, browser, url);
  await page.goto("/#notes");
  await page.locator(".facts div", { hasText: /^Tail3 rows$/ }).waitFor();
  await page.getByText("1 shard × 2").waitFor();
});

test("it shows a collection's fields and rows, and searches them as one types", async (t) => {
  const markup = "<img src=x onerror=alert(1)> &amp; Cordless drill";
  await client.create("tools", { fields: { title: "text", price: "double" } });
  await client.write("tools", products(30));
  await client.write("tools", [{ id: "d", title: markup, price: 9.5 }]);
  const page = await strictPage(t, browser, url);
  await page.goto("/#tools");
  await page.getByText("31 found").waitFor();
  await page.getByRole("columnheader", { name: "title text, folded" }).waitFor();

  await page.getByLabel("Search rows").pressSequentially("cordles dri");
  await page.locator("#rows mark", { hasText: "drill" }).waitFor();
  assert.deepEqual(await page.locator("#rows td").allTextContents(), ["d", markup, "9.5"]);
  await page.screenshot({ path: "screenshots/rows.png", fullPage: true });
});

test("a long keeps every digit", async (t) => {
  await client.create("longs", { fields: { code: "long" } });
  const body = '{"id": "a", "code": 1234567890123456789}';
  await fetch(`${url}/v1/collections/longs/rows`, { method: "POST", body });
  const page = await strictPage(t, browser, url);
  await page.goto("/#longs");
  await page.getByRole("cell", { name: "1234567890123456789" }).waitFor();
});

/**
 * A page that lists two collections, and a call that has them change places.
 *
 * @param {import("node:test").TestContext} t
 */
async function reordering(t) {
  const [sample] = await client.collections();
  let order = ["one", "two"];
  const page = await strictPage(t, browser, url);
  await page.route(/\/v1\/collections\?/, (route) => {
    const collections = order.map((name, i) => ({
      ...sample,
      name,
      problems: [],
      recent_freshness: { seals: 1, p99_ms: 9 - i },
    }));
    return route.fulfill({ json: { collections } });
  });
  await page.goto("/");
  await page.getByRole("heading", { name: "one", exact: true }).waitFor();
  return { page, swap: () => void (order = order.toReversed()) };
}

test("the chosen collection stays when another becomes more urgent", async (t) => {
  await Promise.all([fill("one"), fill("two")]);
  const { page, swap } = await reordering(t);
  swap();
  await page.locator("#collections tbody tr:first-child", { hasText: "two" }).waitFor();
  assert.equal(await page.locator("tr.chosen a").innerText(), "one");
  await page.waitForResponse("**/v1/collections/one");
});

test("a click opens the link that was pressed, though the list changes meanwhile", async (t) => {
  const { page, swap } = await reordering(t);
  await page.exposeFunction("swap", swap);
  await page.evaluate('addEventListener("mousedown", () => swap(), { once: true })');
  // The list is read every second.
  await page.locator("#collections").getByRole("link", { name: "two" }).click({ delay: 2500 });
  assert.equal(await page.evaluate(() => location.hash), "#two");
  await page.locator("#collections tbody tr:first-child", { hasText: "two" }).waitFor();
});

test("the focus follows its link when the list changes", async (t) => {
  const { page, swap } = await reordering(t);
  await page.locator("#collections").getByRole("link", { name: "two" }).focus();
  swap();
  await page.locator("#collections tbody tr:first-child", { hasText: "two" }).waitFor();
  await page.keyboard.press("Enter");
  assert.equal(await page.evaluate(() => location.hash), "#two");
});

test("a page from another origin cannot write", async (t) => {
  const other = createServer((_, response) => response.end("another site"));
  await once(other.listen(0, "127.0.0.1"), "listening");
  const page = await browser.newPage();
  t.after(() => page.close().then(() => other.close()));
  await page.goto(
    `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (other.address()).port}`,
  );

  await fill("private");
  const { saved } = await client.status("private");
  await page.evaluate(
    (rows) => fetch(rows, { method: "POST", mode: "no-cors", body: '{"id":"x"}' }).then(() => {}),
    `${url}/v1/collections/private/rows`,
  );
  assert.equal((await client.status("private")).saved, saved);
});

test("1,200 collections and 300 nodes stay usable, and their text stays text", async (t) => {
  await fill("sample");
  const [[collection], [node]] = await Promise.all([client.collections(), client.nodes()]);
  const markup = "<img src=x onerror=alert(1)>";
  /** @type {(kind: string, subject: string) => object} */
  const problem = (kind, subject) => ({
    kind,
    subject,
    message: `${subject} ${markup}`,
    remedy: "add a node",
  });
  const blocked = {
    state: "blocked",
    blocked: { cause: "memory" },
    problems: [problem("blocked", "shop-1100")],
  };
  const status = await (await fetch(`${url}/v1/cluster`)).json();
  const kinds = ["no_room", "blocked", "node_down", "warning", "copy_missing", "slow_freshness"];
  const health = {
    counts: Object.fromEntries(kinds.map((kind) => [kind, 300])),
    problems: kinds.flatMap((kind) =>
      Array.from({ length: 10 }, (_, i) => problem(kind, `shop-${i}`)),
    ),
  };
  const collections = Array.from({ length: 1200 }, (_, i) => ({
    ...collection,
    name: `shop-${i}`,
    problems: i % 400 === 7 ? [problem("copy_missing", `shop-${i}`)] : [],
    recent_freshness: { seals: 9, p50_ms: 1, p99_ms: i / 2, max_ms: i },
    ...(i === 1100 && blocked),
  }));
  const nodes = Array.from({ length: 300 }, (_, i) => ({
    ...node,
    id: i === 0 ? markup : `n${i}`,
    zone: `zone-${i % 3}`,
    resident_bytes: i * 3,
    current_bytes: i * 3,
    next_bytes: 0,
    reserve_bytes: 40,
    budget_bytes: 1000,
  }));
  const page = await strictPage(t, browser, url);
  await page.route(/\/v1\/collections\?/, (route) => route.fulfill({ json: { collections } }));
  await page.route("/v1/nodes", (route) => route.fulfill({ json: { nodes } }));
  await page.route("/v1/cluster", (route) =>
    route.fulfill({ json: { ...status, nodes_up: 300, collections: 1200, health } }),
  );
  await page.goto("/#sample");

  assert.match(
    await page.locator("#collections tbody tr").first().innerText(),
    /shop-1100\s+blocked: memory/,
  );
  const names = await page.locator("#collections tbody a").allTextContents();
  assert.deepEqual(names.slice(1, 6), ["shop-807", "shop-407", "shop-7", "shop-1199", "shop-1198"]);
  await page.locator("#health li", { hasText: "And 298 more" }).nth(5).waitFor();
  await page.locator("#nodes").getByText(markup).waitFor();
  assert.equal(await page.locator("main img").count(), 0);
  const fullest = page.locator(".nodes > li").first();
  assert.match(await fullest.innerText(), /n299\s+90%/);
  const box = await fullest.boundingBox();
  assert.ok(box && box.y + box.height < 720, "node memory is on the first screen");
  await page.screenshot({ path: "screenshots/large.png", fullPage: true });

  await page.getByLabel("Filter collections").fill("shop-119");
  await page.getByLabel("Filter nodes").fill("zone-2");
  assert.equal(await page.locator("#collections tbody tr").count(), 11);
  assert.equal(await page.locator(".nodes > li").count(), 100);
});

test("pages and a prefix reach the collections beyond the first page", async (t) => {
  await Promise.all([fill("paged-a"), fill("paged-b")]);
  const page = await strictPage(t, browser, url);
  await page.route(/\/v1\/collections\?/, (route) =>
    route.continue({ url: route.request().url().replace("limit=2000", "limit=1") }),
  );
  /** @param {string} name */
  const listed = (name) => page.locator("#collections tbody a", { hasText: name }).waitFor();
  await page.goto("/");
  await page.getByRole("button", { name: "Next" }).waitFor();

  await page.getByLabel("Filter collections").fill("paged-");
  await listed("paged-a");
  await page.getByRole("button", { name: "Next" }).click();
  await listed("paged-b");
  assert.ok(await page.getByRole("button", { name: "Next" }).isDisabled());
  await page.getByRole("button", { name: "Previous" }).click();
  await listed("paged-a");
});

test("a draft can be opened, and automatic checkpoints push out no named one", async (t) => {
  await fill("drafted");
  await client.createDraft("drafted", "nightly", { from: "empty" });
  await client.checkpoint("drafted", "monday");
  await client.write("drafted/nightly", [{ id: "new", title: "only in the draft" }]);
  const { checkpoints } = await client.checkpoints("drafted");
  const automatic = Array.from({ length: 300 }, (_, i) => ({
    ...checkpoints[0],
    name: `before-${i}`,
    expires_in_ms: 1e6,
  }));
  const page = await strictPage(t, browser, url);
  await page.route("/v1/collections/drafted/checkpoints", (route) =>
    route.fulfill({ json: { checkpoints: [...checkpoints, ...automatic] } }),
  );
  await page.goto("/#drafted");
  await page.getByRole("link", { name: "drafted/nightly", exact: true }).click();
  await page.getByRole("heading", { name: "drafted/nightly" }).waitFor();
  await page.locator("#rows td", { hasText: "only in the draft" }).waitFor();
  await page.locator("#editions li", { hasText: "before-299" }).waitFor();
  await page.locator("#editions li", { hasText: "monday" }).getByText("until deleted").waitFor();
});

test("it asks for a token, sends it, and forgets it at a sign-out", async (t) => {
  const page = await strictPage(t, browser, url);
  const error = { code: "unauthenticated", message: "send a token", retryable: false };
  await page.route("/v1/**", (route) =>
    route.request().headers().authorization === "Bearer tm_x"
      ? route.continue()
      : route.fulfill({ status: 401, json: { error } }),
  );
  await page.goto("/");
  await page.getByLabel("needs a token").fill("tm_x");
  await page.getByRole("button", { name: "Use token" }).click();
  await page.getByText("Coordinators up").waitFor();
  await page.getByLabel("needs a token").waitFor({ state: "hidden" });

  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("needs a token").waitFor();
  assert.equal(await page.getByText("Coordinators up").count(), 0);
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
});

test("it says what a delay waits for, and when it is itself out of date", async (t) => {
  await fill("stuck");
  const page = await strictPage(t, browser, url);
  await page.goto("/#stuck");
  for (const worker of cluster.workers) process.kill(worker.pid, "SIGKILL");
  await client.compact("stuck");
  await page.locator(".waits li", { hasText: "no worker" }).getByText("What would help").waitFor();

  const [own, ...others] = cluster.nodes;
  for (const node of others) process.kill(node.pid, "SIGKILL");
  await page.locator(".nodes .badge", { hasText: "down" }).nth(1).waitFor();
  await page.screenshot({ path: "screenshots/trouble.png", fullPage: true });

  assert.ok(own);
  process.kill(own.pid, "SIGKILL");
  await page.getByRole("alert").getByText("Not up to date").waitFor();
  assert.equal(await page.locator(".shards > li").count(), 32);
});
