import assert from "node:assert/strict";
import { test } from "node:test";
import { WriteOrder } from "../src/write-order.js";

for (const [savedRow, expected] of [
  ["y", 900],
  ["z", 300],
] as const) {
  test(`a write's time starts anew only at a save that it waits for: row ${savedRow}`, async (t) => {
    let now = 0;
    t.mock.method(performance, "now", () => now);
    const order = new WriteOrder(1000);
    const other = order.enqueue([savedRow], async () => (now = 600));
    const refused = order.enqueue(["x", "y"], async () => {
      await other;
      now = 700;
      throw new Error("refused");
    });
    const left = order.enqueue(["x"], async (timeoutMs) => timeoutMs);

    await assert.rejects(refused, /refused/);
    assert.equal(await left, expected);
  });
}
