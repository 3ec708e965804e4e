import { clickEnded } from "./dom.js";

/** Longer than any of the node's own limits, or its reason is lost (unknown.test.js). */
const TIMEOUT_MS = 12_000;

/** The node ends a call about the whole cluster sooner, since the page allows a partial answer. */
const OVERVIEW_TIMEOUT_MS = 4000;

const TOKEN = "tidemark-token";

/** @param {string} token kept for this tab alone */
export const useToken = (token) => sessionStorage.setItem(TOKEN, token.trim());

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;

export const forgetToken = () => sessionStorage.removeItem(TOKEN);

/** The code of the error that stands for no reply at all. */
export const NO_ANSWER = "no_answer";

/**
 * A JavaScript number would round a long such as 1234567890123456789, so it keeps its digits.
 *
 * @param {string} _
 * @param {unknown} value
 * @param {{ source?: string }} [context]
 */
const exactly = (_, value, context) =>
  Number.isInteger(value) && !Number.isSafeInteger(value) ? (context?.source ?? value) : value;

/**
 * One status call, made again and again while the page is visible. It keeps its last answer
 * through a failure, since that is when an operator wants it.
 *
 * @template T
 */
export class Feed {
  /** @type {T | undefined} */
  value;
  /** @type {{ code: string, message: string, retryable: boolean } | undefined} */
  error;
  #path;
  #changed;

  /**
   * @param {() => string | undefined} path
   * @param {number} pauseMs
   * @param {() => void} changed
   */
  constructor(path, pauseMs, changed) {
    this.#path = path;
    this.#changed = changed;
    const poll = async () => {
      try {
        if (!document.hidden) await this.refresh();
      } finally {
        setTimeout(poll, pauseMs);
      }
    };
    setTimeout(poll);
  }

  async refresh() {
    const path = this.#path();
    if (path === undefined) return;
    const { value, error } = await ask(path);
    if (path !== this.#path()) return;
    this.error = error;
    if (!error?.retryable) this.value = value;
    this.#changed();
  }
}

/**
 * @param {string} path
 * @param {object} [body] makes it a POST
 */
export async function ask(path, body) {
  const token = sessionStorage.getItem(TOKEN);
  try {
    const response = await fetch(path, {
      ...(body && { method: "POST", body: JSON.stringify(body) }),
      headers: {
        "tidemark-allow-partial": "1",
        ...(token !== null && { authorization: `Bearer ${token}` }),
      },
      signal: AbortSignal.timeout(
        path.startsWith("v1/collections/") ? TIMEOUT_MS : OVERVIEW_TIMEOUT_MS,
      ),
    });
    const reply = JSON.parse(await response.text(), body ? exactly : undefined);
    return response.ok ? { value: reply } : { error: reply.error };
  } catch {
    const message = `the node at ${location.host} does not answer, though others may`;
    return { error: { code: NO_ANSWER, message, retryable: true } };
  } finally {
    await clickEnded();
  }
}
