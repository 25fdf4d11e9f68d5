// Builds and updates elements. Invariant: a string becomes a text node or an attribute value, and never markup.

import { formatInteger, formatKey } from "./format.js";

/** @typedef {Node | string} Content */
/** @typedef {"good" | "info" | "warning" | "critical" | "hot" | "neutral"} Tone */

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function getControl(id) {
  return /** @type {HTMLInputElement | HTMLSelectElement} */ (getElement(id));
}

/** @param {HTMLElement} element @param {string} name @param {string} value */
function setAttribute(element, name, value) {
  // The Content-Security-Policy allows styles only through the CSS object model.
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

/** @param {string} tag @param {Record<string, string>} attributes @param {Content[]} children */
export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) setAttribute(element, name, value);
  element.append(...children);
  return element;
}

/**
 * Makes `children` the content of `parent`. It reuses nodes, so a refresh keeps focus, selection and scroll position.
 * @param {HTMLElement} parent @param {Content[]} children
 */
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const [current, next] = [parent.childNodes[index], typeof child === "string" ? new Text(child) : child];
    if (!current) {
      parent.append(next);
    } else if (current instanceof HTMLElement && next instanceof HTMLElement && current.tagName === next.tagName) {
      for (const name of current.getAttributeNames()) if (!next.hasAttribute(name)) current.removeAttribute(name);
      for (const { name, value } of next.attributes)
        if (current.getAttribute(name) !== value) setAttribute(current, name, value);
      updateChildren(current, [...next.childNodes]);
    } else if (!current.isEqualNode(next)) {
      current.replaceWith(next);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}

/** @param {string} id @param {Content[]} children */
export function renderInto(id, ...children) {
  updateChildren(getElement(id), children);
}

/** @param {Content[]} children */
export function createNote(...children) {
  return createElement("p", { class: "muted" }, ...children);
}

/** @param {Tone} tone @param {string} text */
export function createBadge(tone, text) {
  return createElement("span", { class: `badge ${tone}` }, text);
}

/** @param {string} key A key that a user wrote. */
export function createKey(key) {
  return createElement("span", { class: "key", title: key }, formatKey(key));
}

/**
 * Returns a rate with a bar that is full at `maxRate`.
 * @param {number} rate @param {number} maxRate
 */
export function createRateBar(rate, maxRate) {
  const fill = createElement("span", { class: "hot", style: `width: ${(100 * rate) / Math.max(maxRate, 1)}%` });
  return createElement("span", { class: "rate" }, createElement("span", { class: "bar" }, fill), formatInteger(rate));
}

/**
 * Returns a table of the first `maxRowCount` entries, with a count of the others.
 * @template Entry
 * @param {string[]} headings @param {Entry[]} entries @param {number} maxRowCount
 * @param {(entry: Entry) => (Content | Content[])[]} listCells
 */
export function createTable(headings, entries, maxRowCount, listCells) {
  const head = createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)));
  const rows = entries
    .slice(0, maxRowCount)
    .map((entry) =>
      createElement("tr", {}, ...listCells(entry).map((cell) => createElement("td", {}, ...[cell].flat()))),
    );
  const table = createElement("table", {}, createElement("thead", {}, head), createElement("tbody", {}, ...rows));
  const omittedCount = entries.length - rows.length;
  const note = omittedCount > 0 ? createNote(`and ${formatInteger(omittedCount)} more`) : "";
  return createElement("div", { class: "table" }, table, note);
}

/**
 * Returns a warning if some groups are missing from `answer`.
 * @param {import("./types.js").PartialAnswer} answer
 */
export function createPartialAnswerNote({ unavailable_groups: { length } }) {
  if (length === 0) return "";
  return createElement(
    "p",
    {},
    createBadge("warning", `Incomplete: ${formatInteger(length)} of the groups did not answer`),
  );
}
