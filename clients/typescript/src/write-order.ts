import { TidemarkError } from "./transport.js";

/** No row has this id. It stands for all of them. */
const ANY = "";

export const ANY_ROW = [ANY];

/**
 * Makes each change of a collection's rows wait for the client's earlier changes of those rows. A
 * caller can stop waiting for a write without the client's knowing, as with `Promise.race`. Its
 * retries would then overwrite that caller's next write.
 */
export class WriteOrder {
  /** By id, the end of its last change, which comes after those of the earlier ones. */
  readonly #unended = new Map<string, Promise<unknown>>();
  readonly #timeoutMs: number;
  #savedAt = 0;

  constructor(timeoutMs: number) {
    this.#timeoutMs = timeoutMs;
  }

  /** Runs `change` in its turn, and has later changes of these rows wait for it. */
  enqueue<T>(ids: string[], change: (timeoutMs: number) => Promise<T>): Promise<T> {
    const ended: Promise<T> = this.after(ids, change).finally(() => {
      for (const id of ids) if (this.#unended.get(id) === ended) this.#unended.delete(id);
    });
    for (const id of ids) this.#unended.set(id, ended);
    return ended;
  }

  /**
   * Runs `change` in its turn. Its time starts anew whenever another is saved, so a long queue for
   * one row costs time and no error.
   */
  async after<T>(ids: string[], change: (timeoutMs: number) => Promise<T>): Promise<T> {
    const began = performance.now();
    const awaited = ids.includes(ANY) ? [...this.#unended.keys()] : [ANY, ...ids];
    await Promise.allSettled(new Set(awaited.map((id) => this.#unended.get(id))));
    const left = Math.max(began, this.#savedAt) + this.#timeoutMs - performance.now();
    if (left <= 0) {
      const why = "this client's earlier changes of its rows took all its time";
      throw new TidemarkError("timeout", `the call was not sent, since ${why}`, true);
    }
    const result = await change(left);
    this.#savedAt = performance.now();
    return result;
  }
}
