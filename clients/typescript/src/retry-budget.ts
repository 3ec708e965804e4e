const BURST = 10;
/** More than one, so that a line of waiting calls drains ever faster. */
const RETRIES_PER_SUCCESS = 2;
const PROBE_MS = 500;

/**
 * Paces the retries of one collection's changing calls by its successes, so that refused calls do
 * not multiply an overload. While nothing succeeds, one call at a time probes.
 */
export class RetryBudget {
  readonly #waiting = new Set<() => void>();
  #credit = BURST;
  #probe: ReturnType<typeof setTimeout> | undefined;

  succeeded(): void {
    this.#earn(RETRIES_PER_SUCCESS);
  }

  /** Runs `retry` in its turn. A call waits once, however often it asks. */
  ask(retry: () => void): void {
    this.#waiting.add(retry);
    this.#earn(0);
  }

  withdraw(retry: () => void): void {
    this.#waiting.delete(retry);
  }

  #earn(retries: number): void {
    this.#credit = Math.min(this.#credit + retries, BURST);
    for (const retry of this.#waiting) {
      if (this.#credit === 0) break;
      this.#credit--;
      this.#waiting.delete(retry);
      retry();
    }
    if (this.#waiting.size > 0) {
      this.#probe ??= setTimeout(() => {
        this.#probe = undefined;
        this.#earn(1);
      }, PROBE_MS);
    }
  }
}
