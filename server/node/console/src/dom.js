/** @typedef {Node | string | false | null | undefined} Child */

const SVG_TAGS = new Set(["svg", "rect", "polyline"]);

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
 * Makes `parent` show `wanted`, touching only what differs, so that focus, selection, scrolling
 * and a click under way all survive a refresh.
 *
 * @param {Element} parent
 * @param {Node[]} wanted
 */
export function show(parent, wanted) {
  const present = [...parent.childNodes];
  present.slice(wanted.length).forEach((surplus) => surplus.remove());
  wanted.forEach((node, index) => {
    const old = present[index];
    if (!old) parent.append(node);
    else if (old.isEqualNode(node)) return;
    else if (old instanceof Element && node instanceof Element && old.tagName === node.tagName) {
      for (const name of old.getAttributeNames())
        if (!node.hasAttribute(name)) old.removeAttribute(name);
      for (const { name, value } of node.attributes) old.setAttribute(name, value);
      show(old, [...node.childNodes]);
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
