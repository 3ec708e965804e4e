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
  /**
   * By id, the end of its last change, which comes after those of the earlier ones. It gives the
   * time of the last save among them and those that they waited for, or 0.
   */
  readonly #unended = new Map<string, Promise<number>>();
  readonly #timeoutMs: number;

  constructor(timeoutMs: number) {
    this.#timeoutMs = timeoutMs;
  }

  /** Runs `change` in its turn, and has later changes of these rows wait for it. */
  enqueue<T>(ids: string[], change: (timeoutMs: number) => Promise<T>): Promise<T> {
    const earlier = this.#changesOf(ids);
    const result = this.#run(earlier, change);
    const ended: Promise<number> = result
      .then(
        () => performance.now(),
        () => earlier,
      )
      .finally(() => {
        for (const id of ids) if (this.#unended.get(id) === ended) this.#unended.delete(id);
      });
    for (const id of ids) this.#unended.set(id, ended);
    // A promise of its own, so that a failure that the caller ignores is still reported.
    return result.then();
  }

  /** Runs `change` in its turn. */
  after<T>(ids: string[], change: (timeoutMs: number) => Promise<T>): Promise<T> {
    return this.#run(this.#changesOf(ids), change);
  }

  async #changesOf(ids: string[]): Promise<number> {
    const awaited = ids.includes(ANY) ? [...this.#unended.keys()] : [ANY, ...ids];
    const saves = await Promise.all(new Set(awaited.map((id) => this.#unended.get(id) ?? 0)));
    return saves.reduce((latest, each) => Math.max(latest, each), 0);
  }

  /**
   * A change's time starts anew at each save of one that it waits for, so a long queue for one row
   * costs time and no error.
   */
  async #run<T>(earlier: Promise<number>, change: (timeoutMs: number) => Promise<T>): Promise<T> {
    const began = performance.now();
    const left = Math.max(began, await earlier) + this.#timeoutMs - performance.now();
    if (left <= 0) {
      const why = "this client's earlier changes of its rows took all its time";
      throw new TidemarkError("timeout", `the call was not sent, since ${why}`, true);
    }
    return change(left);
  }
}
