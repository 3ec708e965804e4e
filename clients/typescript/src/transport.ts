import { parse } from "./json.js";
import { RetryBudget } from "./retry-budget.js";
import type { ErrorCode, Schemas } from "./types.js";

export interface Options {
  /** One or more query nodes, or a load balancer in front of them. */
  urls: string[];
  token?: string;
  /** How long any call but a search is retried. By default, a minute. */
  timeoutMs?: number;
  /** How long a search waits before it also goes to another node. By default, 150 ms. */
  hedgeAfterMs?: number;
}

export class TidemarkError extends Error {
  override readonly name = "TidemarkError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    /** Whether the same call may succeed later. */
    readonly retryable: boolean,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

/** One request. Every request that the client makes is safe to repeat. */
export interface Call {
  method: "GET" | "PUT" | "POST" | "DELETE";
  path: string;
  body?: string;
  headers?: Record<string, string>;
  timeoutMs?: number;
  /** How long an attempt may take before another starts beside it. */
  patienceMs?: number;
  /** For a call that changes something: the token that all its attempts bear. */
  token?: CallToken;
}

/** One call's write token. A refusal brings a fresh one, and so does the reply to a write. */
export class CallToken {
  #attempts = 0;

  constructor(public value = "none") {}

  forAttempt(): string {
    this.#attempts++;
    return this.value;
  }

  /** An attempt has reached no node of the cluster. */
  missed(borne: string | undefined): void {
    if (borne === this.value) this.#attempts--;
  }

  /** Whether an attempt has been sent that the catalog could carry out. */
  get inDoubt(): boolean {
    return this.#attempts > 0 && this.value !== "none";
  }

  /** One node may lack the bearer token while another has the write in hand. */
  conclude(last: TidemarkError): TidemarkError {
    if (!this.inDoubt || this.#attempts === 1 || FOR_ALL_ATTEMPTS.includes(last.code)) return last;
    const message = `${last.message}; an earlier attempt has had no answer`;
    return new TidemarkError("unavailable", message, true);
  }

  /** Takes the fresh token, unless an earlier attempt with an expired one may have taken effect. */
  renew(borne: string, refusal: TokenRefusal): boolean {
    if (borne !== this.value) return true;
    if (refusal.code === "expired_token" && this.#attempts > 1) return false;
    this.value = refusal.fresh;
    this.#attempts = 0;
    return true;
  }
}

class TokenRefusal extends TidemarkError {
  constructor(
    code: ErrorCode,
    message: string,
    readonly fresh: string,
  ) {
    super(code, message, false);
  }
}

const WRITE_TOKEN = "tidemark-write-token";
const CLUSTER = "tidemark-cluster";
const WRONG_CLUSTER = 421;
const FOR_ALL_ATTEMPTS = ["bad_request", "conflict", "too_large", "not_found", "internal"];
const IN_DOUBT =
  "the cluster can no longer tell whether an earlier attempt of this call took effect";

const AVOID_MS = 2000;
const LONGEST_PAUSE_MS = 1000;
const LONGEST_GAP_MS = 2000;
/** Some 25 days. `setTimeout` takes any longer wait for 1 ms. */
const LONGEST_TIMER_MS = 2 ** 31 - 1;
const MOST_RUNNING = 4;
const PROMPT_RETRIES = 2;

/** How long a call that is given up waits for its fence. The next call waits for the rest. */
const FENCE_AT_ONCE_MS = 1000;
const KEYS_PER_FENCE = 1000;
const COLLECTION = /^\/v1\/collections\/[^/]+/;

/** Sends each call to one node after another until it is answered or its time is up. */
export class Transport {
  readonly #urls: string[];
  readonly #headers: Record<string, string> = { "content-type": "application/json" };
  readonly timeoutMs: number;
  readonly #avoidedUntil = new Map<string, number>();
  /** By a collection's path, the keys of calls that were given up and have yet to be fenced. */
  readonly #givenUp = new Map<string, { key: string }[]>();
  readonly #retries = new Map<string, RetryBudget>();
  /** An address may pass to another cluster, so each request names the one that answered first. */
  #cluster: string | undefined;
  #turn = 0;

  constructor({ urls, token, timeoutMs = 60_000 }: Options) {
    if (urls.length === 0) throw new TypeError("give at least one URL");
    this.#urls = urls.map((url) => new URL(url).href.replace(/\/$/, ""));
    this.timeoutMs = timeoutMs;
    if (token !== undefined) this.#headers.authorization = `Bearer ${token.trim()}`;
  }

  /** An attempt that was given up could undo a later call, so that is sent only after its fence. */
  async send<T>(call: Call): Promise<T> {
    const deadline = performance.now() + (call.timeoutMs ?? this.timeoutMs);
    const collection = COLLECTION.exec(call.path)?.[0];
    const key = call.headers?.["idempotency-key"];
    if (collection === undefined || key === undefined) return this.#attempts(call, deadline);
    await this.#fence(collection, deadline);
    try {
      const retries = this.#retries.get(collection) ?? new RetryBudget();
      this.#retries.set(collection, retries);
      const reply = await this.#attempts<T>(call, deadline, retries);
      retries.succeeded();
      return reply;
    } catch (error) {
      const { retryable, code } = error as TidemarkError;
      if (call.token?.inDoubt && (retryable || code === "internal")) {
        this.#givenUp.set(collection, [...(this.#givenUp.get(collection) ?? []), { key }]);
        const soon = performance.now() + Math.min(FENCE_AT_ONCE_MS, this.timeoutMs);
        await this.#fence(collection, soon).catch(() => undefined);
      }
      throw error;
    }
  }

  async #fence(collection: string, deadline: number): Promise<void> {
    for (let all; (all = this.#givenUp.get(collection));) {
      const some = new Set(all.slice(0, KEYS_PER_FENCE));
      const body = JSON.stringify({ keys: [...some].map(({ key }) => key) });
      const path = `${collection}/fence`;
      await this.#attempts({ method: "POST", path, body, patienceMs: 500 }, deadline);
      const rest = this.#givenUp.get(collection)?.filter((each) => !some.has(each)) ?? [];
      if (rest.length > 0) this.#givenUp.set(collection, rest);
      else this.#givenUp.delete(collection);
    }
  }

  #attempts<T>(call: Call, until: number, retries?: RetryBudget): Promise<T> {
    const left = Math.max(0, Math.round(until - performance.now()));
    const timeoutMs = Math.min(left, LONGEST_TIMER_MS);
    let patienceMs = call.patienceMs ?? 2000;
    /** Oldest first. */
    const running = new Map<AbortController, string>();
    let failure = new TidemarkError("timeout", `no node answered within ${timeoutMs} ms`, true);
    let failures = 0;
    let hedges = 0;
    let nextAttempt: ReturnType<typeof setTimeout> | undefined;
    let deadline: ReturnType<typeof setTimeout> | undefined;
    let attempt = () => {};

    return new Promise<T>((resolve, reject) => {
      const next = (step: () => void, ms: number) => {
        clearTimeout(nextAttempt);
        nextAttempt = setTimeout(step, Math.min(ms, LONGEST_TIMER_MS));
      };
      const allAsked = () => new Set(running.values()).size >= new Set(this.#urls).size;
      // After a cut TCP may leave a connection silent for as long again, so hedges never stop. The
      // first attempt is left to run, in case the call is only slow.
      attempt = () => {
        running.forEach((slow) => this.#avoid(slow));
        const second = [...running.keys()][1];
        if (second && (running.size >= MOST_RUNNING || allAsked())) {
          running.delete(second);
          second.abort();
        }
        hedges += running.size > 0 ? 1 : 0;
        attemptAt(this.#choose(new Set(running.values())));
      };
      const attemptAt = (url: string) => {
        const control = new AbortController();
        running.set(control, url);
        // Each hedge waits longer, so that hedging adds little to an overload.
        const longestGapMs = Math.max(patienceMs, LONGEST_GAP_MS);
        const gapMs = Math.min(patienceMs * (hedges + 1) ** 2, longestGapMs);
        next(attempt, allAsked() ? 2 * longestGapMs : gapMs);
        const borne = call.token?.forAttempt();
        this.#once<T>(url, call, borne, control.signal).then(resolve, (error: TidemarkError) => {
          if (!running.delete(control)) return;
          if (error instanceof TokenRefusal && borne !== undefined) {
            if (call.token?.renew(borne, error)) return attemptAt(url);
            return reject(new TidemarkError("unavailable", IN_DOUBT, true));
          }
          // Its refusal says nothing of the attempts with a later token. If it was final, its fence
          // made a hedge stale, and as early a hedge would do the same in every round.
          if (borne !== call.token?.value) {
            if (error.retryable) return;
            patienceMs = Math.min(4 * patienceMs, timeoutMs);
            if (running.size > 0) next(attempt, patienceMs);
            return;
          }
          if (!error.retryable) return reject(call.token?.conclude(error) ?? error);
          failure = error;
          const pauseMs = Math.min(5 * 2 ** failures++, LONGEST_PAUSE_MS);
          const full = ["overloaded", "backlog", "over_quota"].includes(error.code);
          const paced = retries && (full || failures > PROMPT_RETRIES);
          next(paced ? () => retries.ask(attempt) : attempt, pauseMs * (0.5 + Math.random() / 2));
        });
      };
      deadline = setTimeout(() => reject(failure), timeoutMs);
      attempt();
    }).finally(() => {
      clearTimeout(nextAttempt);
      clearTimeout(deadline);
      retries?.withdraw(attempt);
      running.forEach((_, control) => control.abort());
      running.clear();
    });
  }

  async #once<T>(
    url: string,
    call: Call,
    borne: string | undefined,
    signal: AbortSignal,
  ): Promise<T> {
    let response: Response;
    let text: string;
    const named = this.#cluster;
    try {
      const headers = {
        ...this.#headers,
        ...call.headers,
        ...(borne && { [WRITE_TOKEN]: borne }),
        ...(named && { [CLUSTER]: named }),
      };
      response = await fetch(url + call.path, {
        method: call.method,
        body: call.body,
        headers,
        signal,
        // After a 302, fetch would send a change as a GET, which succeeds and saves nothing.
        redirect: "manual",
      });
      text = await response.text();
    } catch (cause) {
      if (!signal.aborted) this.#avoid(url);
      throw new TidemarkError("unavailable", `cannot reach ${url}`, true, { cause });
    }
    if (response.status === WRONG_CLUSTER) {
      this.#avoid(url);
      call.token?.missed(borne);
      throw new TidemarkError("unavailable", `${url} has passed to another cluster`, true);
    }
    if (named === this.#cluster) this.#cluster = response.headers.get(CLUSTER) ?? named;
    const json = parseIfJson(text);
    if (response.ok && json !== undefined) {
      if (call.token) call.token.value = response.headers.get(WRITE_TOKEN) ?? "none";
      return json as T;
    }
    const refusal = ownRefusal(response.status, json);
    if (refusal?.write_token)
      throw new TokenRefusal(refusal.code, refusal.message, refusal.write_token);
    if (refusal) throw new TidemarkError(refusal.code, refusal.message, refusal.retryable);
    // A proxy answered in the node's place.
    const passing = [408, 429, 502, 503, 504].includes(response.status);
    const message = `${url} answered ${response.status}, and not with Tidemark's JSON`;
    throw new TidemarkError(passing ? "unavailable" : "internal", message, passing);
  }

  #avoid(url: string): void {
    this.#avoidedUntil.set(url, performance.now() + AVOID_MS);
  }

  /** The nodes take turns, and those that lately failed or hung come last. */
  #choose(busy: Set<string>): string {
    const now = performance.now();
    const free = this.#urls.filter((url) => !busy.has(url));
    const healthy = free.filter((url) => (this.#avoidedUntil.get(url) ?? 0) <= now);
    const choice = [healthy, free].find((urls) => urls.length > 0) ?? this.#urls;
    return choice[this.#turn++ % choice.length] as string;
  }
}

/** A gateway's error may look much like Tidemark's, but says nothing of the call's outcome. */
function ownRefusal(status: number, json: unknown): Schemas["Error"]["error"] | undefined {
  const error = (json as Partial<Schemas["Error"]> | null | undefined)?.error;
  return typeof error?.code === "string" &&
    typeof error.message === "string" &&
    error.retryable === (status === 429 || status === 503) &&
    (status < 500 || error.retryable || error.code === "internal")
    ? error
    : undefined;
}

function parseIfJson(text: string): unknown {
  try {
    return parse(text);
  } catch {
    return undefined;
  }
}
