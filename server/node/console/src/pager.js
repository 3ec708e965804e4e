import { find } from "./dom.js";

/** Most clusters fit one page, in which the most urgent can then be put first. */
const LIMIT = 2000;

/** Which page of the collections is shown. Where there are several, the filter is a prefix. */
export class Pager {
  #buttons = find("#pages", HTMLElement);
  #back = find("#previous-page", HTMLButtonElement);
  #forward = find("#next-page", HTMLButtonElement);
  /** @type {string[]} the cursors that have led here */
  #cursors = [];
  /** @type {string | undefined} */
  #next;
  #several = false;
  #filter;

  /**
   * @param {HTMLInputElement} filter
   * @param {() => void} moved
   */
  constructor(filter, moved) {
    this.#filter = filter;
    /** @param {string[]} cursors */
    const go = (cursors) => {
      this.#cursors = cursors;
      this.#next = undefined;
      moved();
    };
    this.#back.addEventListener("click", () => go(this.#cursors.slice(0, -1)));
    this.#forward.addEventListener("click", () => this.#next && go([...this.#cursors, this.#next]));
    filter.addEventListener("input", () => this.#several && go([]));
  }

  query() {
    return new URLSearchParams({
      limit: `${LIMIT}`,
      prefix: this.#several ? this.#filter.value.trim() : "",
      cursor: this.#cursors.at(-1) ?? "",
    }).toString();
  }

  /** @param {string | undefined} next the cursor of the page that has arrived */
  arrived(next) {
    this.#next = next;
    this.#several ||= next !== undefined;
    this.#buttons.hidden = !this.#several;
    this.#back.disabled = this.#cursors.length === 0;
    this.#forward.disabled = next === undefined;
    if (this.#several) this.#filter.placeholder = "Start of a name";
  }
}
