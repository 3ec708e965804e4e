/** @typedef {Node | string | false | null | undefined} Child */

const SVG_TAGS = new Set(["svg", "rect", "polyline"]);

const CONTROLS = ":is(a, button)";

/**
 * Makes an element. A string child is always text, never markup.
 *
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Child | Child[])[]} children
 */
export function h(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, `${value}`);
  for (const child of children.flat()) if (child) element.append(child);
  return element;
}

/**
 * Makes `parent` show `wanted`, touching only what differs, so that focus, selection and scrolling
 * survive a refresh. A link or button is never turned into one that opens something else, since
 * the operator may be about to press it (console.test.js).
 *
 * @param {Element} parent
 * @param {Node[]} wanted
 */
export function show(parent, wanted) {
  const focused = document.activeElement;
  update(parent, wanted);
  if (!focused || focused.isConnected) return;
  const moved = [...parent.querySelectorAll(CONTROLS)].find((each) => opensSame(each, focused));
  if (moved instanceof HTMLElement) moved.focus({ preventScroll: true });
}

/** Nothing may be redrawn during a click, or its end falls on another element than its start. */
export async function clickEnded() {
  while (document.querySelector(`${CONTROLS}:active:hover`))
    await new Promise(requestAnimationFrame);
}

/** @type {(a: Element, b: Element) => boolean} */
const opensSame = (a, b) =>
  a.tagName === b.tagName &&
  ["href", "data-trace"].every((name) => a.getAttribute(name) === b.getAttribute(name));

/**
 * @param {Element} parent
 * @param {Node[]} wanted
 */
function update(parent, wanted) {
  const present = [...parent.childNodes];
  present.slice(wanted.length).forEach((surplus) => surplus.remove());
  wanted.forEach((node, index) => {
    const old = present[index];
    if (!old) parent.append(node);
    else if (old.isEqualNode(node)) return;
    else if (old instanceof Element && node instanceof Element && opensSame(old, node)) {
      for (const name of old.getAttributeNames())
        if (!node.hasAttribute(name)) old.removeAttribute(name);
      for (const { name, value } of node.attributes) old.setAttribute(name, value);
      update(old, [...node.childNodes]);
    } else old.replaceWith(node);
  });
}

/**
 * @template {HTMLElement} T
 * @param {string} selector
 * @param {new () => T} type
 */
export function find(selector, type) {
  const element = document.querySelector(selector);
  if (element instanceof type) return element;
  throw new Error(`the page has no ${selector}`);
}
