import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { Tidemark } from "../src/index.js";
import { startCluster } from "./cluster.js";

interface Product {
  title: string;
  price: number;
}

test("writes, searches and pages on a real cluster, and outlives a node", async (t) => {
  const cluster = await startCluster(2, "64m");
  t.after(cluster.stop);
  const client = new Tidemark({ urls: cluster.nodes.map((node) => node.url) });
  await client.create("shop", { shards: 4, fields: { title: "text", price: "double" } });
  const rows = Array.from({ length: 25 }, (_, i) => ({
    id: `p${i}`,
    title: "oak table",
    price: i,
  }));
  await client.write<Product>("shop", rows);
  const change = await client.write<Product>("shop", [{ id: "p0", _delete: true }]);

  assert.equal((await client.usage("sho"))[0]?.written_rows, 26);
  assert.deepEqual(await client.stoppable(["none", "nor/this"]), []);
  assert.equal((await client.finalizeUpgrade()).level, (await client.upgradeStatus()).level);

  const prices: number[] = [];
  for await (const page of client.pages<Product>("shop", {
    text: "oak",
    sort: [{ field: "price" }],
    pin: true,
    min_change: change,
  })) {
    prices.push(...page.hits.map((hit) => hit.row.price));
  }
  assert.deepEqual(
    prices,
    rows.slice(1).map((row) => row.price),
  );
  await assert.rejects(client.write("shop", [{ id: "x", price: "free" }]), {
    code: "bad_request",
    message: /line 1.*price/,
  });

  await client.addField("shop", "tags", { type: "keyword" });
  await client.write("shop", [
    { id: "p1", _patch: true, _revision: 2, tags: ["new", "oak"] },
    { id: "extra", price: -1 },
    { id: "upserted", _patch: true, _upsert: true, price: 3 },
  ]);
  const deleted = await client.deleteWhere("shop", [{ field: "price", lt: 0 }]);
  const patched = await client.search("shop", {
    ids: ["p1", "extra", "upserted"],
    min_change: deleted,
  });
  assert.deepEqual(
    patched.hits.map((hit) => hit.row),
    [{ title: "oak table", price: 1, tags: ["new", "oak"] }, { price: 3 }],
  );

  await client.create("longs", { shards: 1, fields: { code: "long", size: "double" } });
  const large = { code: 2n ** 62n + 1n, size: 1e18 };
  const saved = await client.write("longs", [{ id: "a", ...large, _revision: large.code }]);
  const filter = [{ field: "code", eq: large.code }];
  const found = await client.search("longs", { filter, stats: ["code"], min_change: saved });
  assert.deepEqual(found.hits[0]?.row, large);
  assert.deepEqual(found.stats, { code: { min: large.code, max: large.code } });

  await client.checkpoint("shop", "good");
  const draft = await client.createDraft("shop", "next", { from: "empty", shards: 2 });
  const at = { source: "feed", position: 7 };
  const filled = await client.writeAt(draft.name, rows.slice(0, 3), at);
  assert.deepEqual(await client.writeAt(draft.name, rows, at), { ...filled, duplicate: true });
  await assert.rejects(client.publish("shop", "next"), { code: "conflict" });
  const published = await client.publish("shop", "next", { min_rows_share: 0.1 });
  assert.equal((await client.search("shop", { min_change: published })).total, 3);
  assert.deepEqual((await client.status("shop")).sources, { feed: 7 });
  assert.deepEqual(await client.drafts("shop"), []);
  const back = await client.rollback("shop", "good");
  assert.equal((await client.search("shop", { min_change: back })).total, 25);
  assert.equal((await client.deleteCheckpoint("shop", "good")).checkpoints.length, 2);

  process.kill(cluster.nodes[0]!.pid, "SIGKILL");
  for (let i = 0; i < 10; i++) assert.equal((await client.search("shop")).total, 25);
});

test("withdraws a seal that its engine refuses, and pins a version", async (t) => {
  const engine = new URL("../../../../examples/smallest-engine/engine.py", import.meta.url);
  const cluster = await startCluster(1, "64m", `--engine=sum=python3 ${fileURLToPath(engine)}`);
  t.after(cluster.stop);
  const client = new Tidemark({ urls: cluster.nodes.map((node) => node.url) });
  const { id: collection_id } = await client.create("own", { engine: "sum", shards: 1 });
  const file = `${cluster.dir}/bad`;
  await writeFile(file, "no JSON");
  const rows = await cluster.cli("segment", "upload", "own", file, `--store=${cluster.dir}/store`);
  const segments = [{ shards: "0", rows: JSON.parse(rows) }];
  const seal = await client.submit("own", { collection_id, change: { type: "seal", segments } });

  assert.deepEqual(await client.pieces("own"), []);
  const waiting = await client.pieces("own", "saved");
  const inputs = waiting.map(({ segment, shards }) => ({ segment: segment.id, shards }));
  await client.submit("own", { collection_id, change: { type: "compact", inputs, outputs: [] } });
  assert.equal((await client.query("own", { query: "sum", min_change: seal })).result, 0);

  const { cursor } = await client.query("own", { query: "sum", pin: true });
  assert.ok(cursor);
  await writeFile(file, "7");
  const good = await cluster.cli("segment", "upload", "own", file, `--store=${cluster.dir}/store`);
  const min_change = await client.submit("own", {
    collection_id,
    change: { type: "seal", segments: [{ shards: "0", rows: JSON.parse(good), metadata: [1] }] },
  });
  assert.equal((await client.query("own", { query: "sum", min_change })).result, 7);
  assert.equal((await client.query("own", { query: "sum", cursor })).result, 0);
});
