import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type IncomingHttpHeaders, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { Tidemark } from "../src/index.js";

type Step = (response: ServerResponse) => void;

const reply =
  (status: number, body: object): Step =>
  (response) =>
    response.writeHead(status).end(JSON.stringify(body));
const page = (version: number, cursor?: string) =>
  reply(200, { version, through: 1, total: 0, hits: [], facets: {}, cursor });
const refuse = (status: number, code: string) =>
  reply(status, { error: { code, message: "no", retryable: status === 503 } });
const hang: Step = () => {};
const cut: Step = (response) => response.destroy();

/** A node that takes these steps in turn, and then repeats the last. */
async function scripted(t: TestContext, ...steps: Step[]) {
  const requests: { headers: IncomingHttpHeaders; body: string }[] = [];
  const server = createServer(async (request, response) => {
    const count = requests.push({ headers: request.headers, body: await text(request) });
    steps[Math.min(count, steps.length) - 1]?.(response);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, requests };
}

test("each search carries the newest version seen of its own collection", async (t) => {
  const node = await scripted(t, page(7), page(9), page(3), page(9));
  const client = new Tidemark({ urls: [node.url] });
  for (const collection of ["a", "a", "b", "a"]) await client.search(collection);
  const carried = node.requests.map((request) => JSON.parse(request.body).min_version);
  assert.deepEqual(carried, [undefined, 7, undefined, 9]);
});

test("a pinned read keeps its version and does not lower the client's", async (t) => {
  const node = await scripted(t, page(7, "more"), page(9), page(7));
  const client = new Tidemark({ urls: [node.url] });
  for await (const each of client.pages("a", { pin: true })) {
    if (each.cursor) await client.search("a");
  }
  assert.deepEqual(JSON.parse(node.requests[2]?.body ?? ""), {
    pin: true,
    cursor: "more",
    min_version: 9,
  });
  assert.equal(client.seenVersion("a"), 9);
});

test("a write keeps its key through refusals, proxies' errors and broken connections", async (t) => {
  const node = await scripted(
    t,
    refuse(503, "not_leader"),
    cut,
    reply(502, []),
    reply(200, { change: 41 }),
  );
  assert.equal(await new Tidemark({ urls: [node.url] }).write("a", [{ id: "x" }]), 41);
  const keys = node.requests.map((request) => request.headers["idempotency-key"]);
  assert.equal(keys.length, 4);
  assert.ok(keys.every((key) => key !== undefined && key === keys[0]));
});

test("writes are numbered, name the first that is open, and change writer at a failure", async (t) => {
  const saved = reply(200, { change: 1 });
  const node = await scripted(t, saved, saved, refuse(410, "forgotten"), saved);
  const client = new Tidemark({ urls: [node.url] });
  const write = (id = "x") => client.write("a", [{ id }]);
  await Promise.all([write(), write("y")]);
  await assert.rejects(write(), { code: "forgotten" });
  await write();
  const keys = node.requests.map((each) => String(each.headers["idempotency-key"]).split(":"));
  const writers = keys.map((key) => key[1]);
  assert.deepEqual(
    writers.map((each) => writers.indexOf(each)),
    [0, 0, 0, 3],
  );
  assert.deepEqual(keys.map((key) => `${key[2]}:${key[3]}`).sort(), ["0:0", "1:0", "2:2", "3:3"]);
});

const stale = (code: string, write_token: string) =>
  reply(412, { error: { code, message: "no", retryable: false, write_token } });
const tokens = (node: Awaited<ReturnType<typeof scripted>>) =>
  node.requests.map((request) => request.headers["tidemark-write-token"]);

test("all attempts of a drop bear the one token that the first fetched", async (t) => {
  const node = await scripted(t, stale("stale_token", "4.7"), cut, reply(200, {}));
  await new Tidemark({ urls: [node.url] }).drop("a");
  assert.deepEqual(tokens(node), ["none", "4.7", "4.7"]);
  assert.equal(new Set(node.requests.map((each) => each.headers["idempotency-key"])).size, 1);
});

test("a write's token comes from the last reply, and is not renewed once in doubt", async (t) => {
  const saved: Step = (response) =>
    response.writeHead(200, { "tidemark-write-token": "5.7" }).end('{"change": 1}');
  const node = await scripted(t, saved, cut, stale("expired_token", "30.7"), reply(200, {}));
  const client = new Tidemark({ urls: [node.url] });
  await client.write("a", [{ id: "x" }]);
  await assert.rejects(client.write("a", [{ id: "x" }]), { code: "unavailable" });
  assert.deepEqual(tokens(node), ["none", "5.7", "5.7", undefined]);
});

test("no call is sent until the one that was given up has been fenced", async (t) => {
  const steps = [
    stale("stale_token", "4.7"),
    hang,
    hang,
    reply(200, {}),
    reply(200, { change: 2 }),
  ];
  const node = await scripted(t, ...steps);
  const client = new Tidemark({ urls: [node.url], timeoutMs: 1500 });
  await assert.rejects(client.write("a", [{ id: "x" }], "old"), { code: "timeout" });
  assert.equal(await client.write("a", [{ id: "y" }]), 2);
  const fence = '{"keys":["old"]}';
  assert.deepEqual(
    node.requests.slice(2).map((request) => request.body),
    [fence, fence, '{"id":"y"}'],
  );
});

test("refused writes do not multiply, and all get through afterwards", async (t) => {
  let full = true;
  const backlog = reply(429, { error: { code: "backlog", message: "no", retryable: true } });
  const node = await scripted(t, (response) =>
    (full ? backlog : reply(200, { change: 2 }))(response),
  );
  const client = new Tidemark({ urls: [node.url] });
  const writes = Array.from({ length: 100 }, (_, n) => client.write("a", [{ id: `x${n}` }]));
  await new Promise((resolve) => setTimeout(resolve, 1200));
  assert.ok(node.requests.length < 130);
  full = false;
  assert.deepEqual(new Set(await Promise.all(writes)), new Set([2]));
});

test("a silent connection to the only node is gone round", async (t) => {
  const node = await scripted(t, hang, reply(200, { change: 2 }));
  assert.equal(await new Tidemark({ urls: [node.url] }).write("a", [{ id: "x" }]), 2);
});

test("a hung node is hedged and then avoided", async (t) => {
  const [hung, healthy] = [await scripted(t, hang), await scripted(t, page(1))];
  const client = new Tidemark({ urls: [hung.url, healthy.url] });
  for (let i = 0; i < 4; i++) assert.equal((await client.search("a")).version, 1);
  assert.equal(healthy.requests.length, 4);
});

test("a bad request is not retried", async (t) => {
  const node = await scripted(t, refuse(400, "bad_request"));
  await assert.rejects(new Tidemark({ urls: [node.url] }).search("a"), {
    code: "bad_request",
    retryable: false,
  });
  assert.equal(node.requests.length, 1);
});

test("when time is up, the last refusal is the error", async (t) => {
  const node = await scripted(t, refuse(503, "behind"));
  await assert.rejects(new Tidemark({ urls: [node.url] }).search("a", { timeout_ms: 750 }), {
    code: "behind",
  });
});

test("what JSON or a URL would change is refused before it is sent", async (t) => {
  const node = await scripted(t, page(1));
  const client = new Tidemark({ urls: [node.url] });
  await assert.rejects(client.write("a", [{ id: "x", price: NaN }]), { message: "price is NaN" });
  await assert.rejects(client.drop(".."), { code: "bad_request" });
  assert.equal(node.requests.length, 0);
});

/** A node of whichever cluster `owner.cluster` names, which saves what is meant for that one. */
async function member(t: TestContext) {
  const owner = { cluster: "ours", saved: 0 };
  const node = await scripted(t, (response) => {
    const named = response.req.headers["tidemark-cluster"] ?? owner.cluster;
    response.setHeader("tidemark-cluster", owner.cluster);
    if (named !== owner.cluster) return refuse(421, "wrong_cluster")(response);
    reply(200, { change: ++owner.saved })(response);
  });
  return Object.assign(owner, node);
}

test("nothing is written to another cluster at a reused address", async (t) => {
  const [ours, ...reused] = [await member(t), await member(t), await member(t)];
  const client = new Tidemark({ urls: [ours, ...reused].map((node) => node.url) });
  await client.write("a", [{ id: "x" }]);
  for (const node of reused) node.cluster = "theirs";
  for (let i = 0; i < 20; i++) await client.write("a", [{ id: "x" }]);
  assert.equal(ours.saved, 21);
});

test("a cluster that has taken over all its addresses is not followed", async (t) => {
  const nodes = [await member(t), await member(t), await member(t)];
  const client = new Tidemark({ urls: nodes.map((node) => node.url), timeoutMs: 1_000 });
  await client.write("a", [{ id: "x" }]);
  for (const node of nodes) node.cluster = "a copy";
  await assert.rejects(client.write("a", [{ id: "x" }]), { code: "unavailable" });
});

test("a gateway's error is retried whatever its body", async (t) => {
  for (const gateway of [
    reply(504, { error: { code: "GatewayTimeout", message: "late" } }),
    reply(503, { error: { code: 503, message: "down", retryable: false } }),
    refuse(502, "BadGateway"),
    reply(429, { error: "slow down" }),
  ]) {
    const node = await scripted(t, gateway, reply(200, { change: 7 }));
    assert.equal(await new Tidemark({ urls: [node.url] }).write("a", [{ id: "x" }]), 7);
  }
});

test("a call that a gateway has failed is fenced", async (t) => {
  const steps = [stale("stale_token", "1.1"), refuse(500, "GatewayError"), reply(200, {})];
  const node = await scripted(t, ...steps);
  await assert.rejects(new Tidemark({ urls: [node.url] }).write("a", [{ id: "x" }], "k"));
  assert.equal(node.requests.at(-1)?.body, '{"keys":["k"]}');
});

test("a create does not make the client forget its version", async (t) => {
  const node = await scripted(t, page(9), page(9), page(7), page(9));
  const client = new Tidemark({ urls: [node.url], hedgeAfterMs: 60_000 });
  await client.search("a");
  await client.create("a", { fields: {} });
  await client.search("a", { pin: true, cursor: "more" });
  await client.search("a", { min_version: 2 });
  await client.search("a");
  await client.search("a");
  const carried = node.requests.slice(3).map((request) => JSON.parse(request.body).min_version);
  assert.deepEqual(carried, [9, undefined, 9]);
});

test("a refusal of one attempt does not speak for an earlier one", async (t) => {
  const [fresh, unknown] = [stale("stale_token", "1.1"), refuse(401, "unauthenticated")];
  const node = await scripted(t, fresh, reply(504, {}), unknown, reply(200, {}), fresh, unknown);
  const client = new Tidemark({ urls: [node.url] });
  await assert.rejects(client.write("a", [{ id: "x" }], "k"), { code: "unavailable" });
  assert.equal(node.requests.at(-1)?.body, '{"keys":["k"]}');
  await assert.rejects(client.write("a", [{ id: "x" }], "k"), { code: "unauthenticated" });
});

test("an invalid date is not sent as null", async (t) => {
  const node = await scripted(t, reply(200, { change: 1 }));
  const rows = [{ id: "x", added: new Date("31.05.2025") }];
  await assert.rejects(new Tidemark({ urls: [node.url] }).write<{ added: Date }>("a", rows), {
    code: "bad_request",
  });
});

test("a timeout that no timer can hold is a long one", async (t) => {
  const slowly =
    (step: Step): Step =>
    (response) =>
      void setTimeout(step, 50, response);
  const node = await scripted(t, slowly(reply(200, { change: 1 })), slowly(page(1)));
  const client = new Tidemark({ urls: [node.url], timeoutMs: Infinity, hedgeAfterMs: Infinity });
  assert.equal(await client.write("a", [{ id: "x" }]), 1);
  assert.equal((await client.search("a", { timeout_ms: 2 ** 31 })).version, 1);
  assert.equal(node.requests.length, 2);
});

test("a whole number beyond 2^53 keeps its digits, both ways", async (t) => {
  const row = String.raw`{"a":9007199254740993,"b":[-9223372036854775808,9007199254740991],"c":1.0E18,"d":0.12345678901234568,"e":"\\\" 9007199254740993"}`;
  const node = await scripted(t, (response) =>
    response.end(`{"version":1,"change":1,"hits":[{"id":"x","row":${row}}]}`),
  );
  const client = new Tidemark({ urls: [node.url] });
  const read = (await client.search("a")).hits[0]?.row;
  assert.deepEqual(read, {
    a: 9007199254740993n,
    b: [-(2n ** 63n), 2 ** 53 - 1],
    c: 1e18,
    d: 0.12345678901234568,
    e: '\\" 9007199254740993',
  });
  await client.write("a", [{ id: "x", a: read?.a, b: read?.b }]);
  assert.equal(
    node.requests[1]?.body,
    '{"id":"x","a":9007199254740993,"b":[-9223372036854775808,9007199254740991]}',
  );
});

test("a redirect is an error, since following it can turn a change into a read", async (t) => {
  for (const status of [301, 302, 303, 307, 308]) {
    const moved: Step = (response) => response.writeHead(status, { location: "/there" }).end();
    const node = await scripted(t, moved, reply(200, {}));
    await assert.rejects(new Tidemark({ urls: [node.url] }).addSynonyms("a", [["sofa", "couch"]]), {
      message: new RegExp(`answered ${status}`),
    });
  }
});

const laterChanges: Record<string, (client: Tidemark) => Promise<unknown>> = {
  "a write of its row": (client) => client.write("a", [{ id: "x" }]),
  "a write of that row in a draft": (client) => client.write("a/nightly", [{ id: "x" }]),
  "a delete by filter": (client) => client.deleteWhere("a", [{ field: "n", eq: 1 }]),
  "a rollback": (client) => client.rollback("a", "monday"),
  "a publish": (client) => client.publish("a", "nightly"),
  "a drop": (client) => client.drop("a"),
};

for (const [name, change] of Object.entries(laterChanges)) {
  test(`a write that nobody waits for any more comes before ${name}`, async (t) => {
    const saved = new Set<string>();
    let refusals = Infinity;
    const node = await scripted(t, (response) => {
      const key = String(response.req.headers["idempotency-key"]);
      if (key === "old" && refusals-- > 0) return refuse(503, "unavailable")(response);
      saved.add(key === "old" || key === "other" ? key : "new");
      reply(200, { change: 1 })(response);
    });
    const client = new Tidemark({ urls: [node.url] });
    const old = client.write("a", [{ id: "w" }, { id: "x" }], "old");
    await client.write("a", [{ id: "y" }], "other");

    refusals = 4;
    await Promise.all([change(client), old]);
    assert.deepEqual([...saved], ["other", "old", "new"]);
  });
}

test("an unset bound does not widen a delete", async (t) => {
  const node = await scripted(t, reply(200, { change: 1 }));
  const client = new Tidemark({ urls: [node.url] });
  const unset = { field: "price", gte: 1, lt: undefined } as never;

  await assert.rejects(client.deleteWhere("a", [{ not: unset }]), /lt is undefined/);
});

test("nor does it widen a line's condition", async (t) => {
  const node = await scripted(t, reply(200, { change: 1 }));
  const client = new Tidemark({ urls: [node.url] });
  const unset = { field: "price", gte: 1, lt: undefined } as never;
  const rows = [{ id: "x" }, { id: "y", _delete: true, _if: [unset] }] as never;

  await assert.rejects(client.write("a", rows), /lt is undefined/);
  await assert.rejects(client.writeAt("a", rows, { source: "s", position: 1 }), /lt is undefined/);
  assert.equal(await client.write("a", [{ id: "x", lt: undefined, _if: undefined } as never]), 1);
});

test("nor does a bound that is a function or a symbol", async (t) => {
  const node = await scripted(t, reply(200, { change: 1 }));
  const client = new Tidemark({ urls: [node.url] });

  for (const lt of [Date.now, Symbol()]) {
    const filter = [{ field: "seen", gte: 1, lt }] as never;
    await assert.rejects(client.deleteWhere("a", filter), /lt is a (function|symbol)/);
  }
});

test("a guard or a mark of a line that JSON would drop is refused", async (t) => {
  const node = await scripted(t, reply(200, { change: 1 }));
  const client = new Tidemark({ urls: [node.url] });
  const inherit = (hidden: object, own: object) => Object.assign(Object.create(hidden), own);
  const row = { id: "x", _delete: true };
  const bound = { field: "seen", gte: 1 };

  for (const [guarded, message] of [
    [{ ...row, _if: () => [bound] }, /_if is a function/],
    [{ ...row, _revision: Date.now }, /_revision is a function/],
    [{ ...row, _revision: Symbol() }, /_revision is a symbol/],
    [{ ...row, _if: [{ ...bound, not: Date.now }] }, /not is a function/],
    [{ ...row, _if: [{ ...bound, lt: { toJSON() {} } }] }, /lt has no JSON form/],
    [{ ...row, _if: [inherit({ lt: 5 }, bound)] }, /lt is inherited/],
    [inherit({ _revision: 3 }, row), /_revision is inherited/],
    [inherit({ _patch: true }, { id: "x", price: 1 }), /_patch is inherited/],
    [inherit({ _upsert: true }, { id: "x", _patch: true }), /_upsert is inherited/],
    [inherit({ _delete: true }, { id: "x" }), /_delete is inherited/],
    [Object.defineProperty({ id: "x" }, "_delete", { value: true }), /_delete is inherited or hid/],
  ] as [never, RegExp][]) {
    await assert.rejects(client.write("a", [guarded]), message);
    await assert.rejects(client.writeAt("a", [guarded], { source: "s", position: 1 }), message);
  }
  assert.equal(await client.write("a", [inherit({ method() {} }, row)]), 1);
});
