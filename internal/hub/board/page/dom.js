// Building blocks of the page. Strings only ever become text nodes.

/** @typedef {Node | string | false | undefined} Child what is false or undefined is left out */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...Child} children
 */
export function make(tag, className, ...children) {
  const node = document.createElement(tag);
  if (className) node.className = className;
  node.append(...present(children));
  return node;
}

/**
 * @template T
 * @param {(T | false | undefined)[]} items
 */
export function present(items) {
  return /** @type {T[]} */ (items.filter(Boolean));
}

/**
 * Wraps people's words, so that right-to-left text cannot move what is beside it.
 * A stray isolate mark could end the wrapping early, so those are dropped.
 * @param {string} text
 */
export function isolated(text) {
  return make("bdi", "", text.replace(/[\u2066-\u2069\u2029]/g, ""));
}

/**
 * @param {(Node | string)[]} parts
 * @param {string} separator
 */
export function joined(parts, separator) {
  return parts.flatMap((part, i) => (i === 0 ? [part] : [separator, part]));
}

/**
 * @param {string} href
 * @param {...Child} children
 */
export function link(href, ...children) {
  return Object.assign(make("a", "", ...children), { href });
}

/**
 * @param {string} id
 * @param {Child} [label]
 */
export function eventLink(id, label = id) {
  // An event that only a ranking on demand has found has no page.
  return id.startsWith("Q-") ? make("span", "", label) : link((id.startsWith("R-") ? "#/report/" : "#/event/") + id, label);
}

/**
 * @param {string} label
 * @param {() => unknown} onclick
 */
export function button(label, onclick) {
  return Object.assign(make("button", "", label), { type: "button", onclick });
}

/**
 * @param {string} title
 * @param {...Child} children
 */
export function card(title, ...children) {
  return make("section", "card", make("h2", "", title), ...children);
}

/**
 * @param {Node[]} items
 * @param {string} ifNone
 */
export function list(items, ifNone) {
  return items.length > 0 ? make("ul", "lines", ...items) : make("p", "hint", ifNone);
}

/**
 * @param {string[]} headings one that starts with "#" is over numbers, which align right
 * @param {Child[][]} rows
 */
export function table(headings, rows) {
  const classes = headings.map((h) => (h.startsWith("#") ? "number" : ""));
  const head = make("tr", "", ...headings.map((h, i) => make("th", classes[i] ?? "", h.replace(/^#/, ""))));
  const body = rows.map((cells) => make("tr", "", ...cells.map((cell, i) => {
    const node = make("td", classes[i] ?? "", cell);
    node.dataset.heading = head.children[i]?.textContent ?? ""; // for a layout without columns
    return node;
  })));
  return make("div", "scroller", make("table", "", make("thead", "", head), make("tbody", "", ...body)));
}

/** @param {string} id */
export function byId(id) {
  const node = document.getElementById(id);
  if (!node) throw new Error(`the page has no #${id}`);
  return node;
}

/** @param {string} id */
export function inputById(id) {
  return /** @type {HTMLInputElement} */ (byId(id));
}

/**
 * Leaves unchanged text alone, so that screen readers do not repeat it.
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  const node = byId(id);
  if (node.textContent !== text) node.textContent = text;
}

/**
 * Fills a list of choices, after "any". It leaves an unchanged list alone, since it may be open.
 * @param {string} id
 * @param {Map<string, string>} labels by their values
 */
export function offer(id, labels) {
  const picker = inputById(id);
  const [chosen, choices] = [picker.value, String([...labels])];
  if (picker.dataset.choices === choices) return;
  picker.dataset.choices = choices;
  picker.replaceChildren(new Option("any", ""), ...[...labels].map(([value, label]) => new Option(label, value)));
  picker.value = chosen;
}

/**
 * Names what a row's buttons act on, so that neither the keyboard nor a click slips to another row.
 * @template {HTMLElement} Row
 * @param {string} key
 * @param {Row} row
 */
export function keyed(key, row) {
  row.dataset.key = key;
  return row;
}

/**
 * Replaces a node's children, and keeps the keyboard on the same control of the same row, if that is still there.
 * @param {HTMLElement} parent
 * @param {Node[]} nodes
 */
export function refill(parent, nodes) {
  /** @param {Element} control */
  const identity = (control) => `${control.closest("[data-key]")?.getAttribute("data-key")} ${control.outerHTML}`;
  const { activeElement } = document;
  const focused = activeElement && parent.contains(activeElement) && identity(activeElement);
  parent.replaceChildren(...nodes);
  if (!focused) return;
  const twin = [...parent.querySelectorAll("a, button, summary")].find((control) => identity(control) === focused);
  if (twin instanceof HTMLElement) twin.focus({ preventScroll: true });
}

/**
 * Opens one of the page's dialogs with new content. It is a new element, so that neither the late
 * answer to the last one nor its "close" event, which waits for a frame, can reach it.
 * @param {string} id
 * @param {...Child} children
 */
export function openDialog(id, ...children) {
  const last = /** @type {HTMLDialogElement} */ (byId(id));
  last.close();
  const dialog = /** @type {HTMLDialogElement} */ (last.cloneNode());
  dialog.append(...present(children));
  last.replaceWith(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * Shows a message until it is dismissed or replaced.
 * @param {...Child} children
 */
export function toast(...children) {
  const node = byId("toast");
  node.replaceChildren(make("div", "", make("p", "", ...children), make("p", "")), button("Dismiss", () => (node.hidden = true)));
  node.hidden = false;
}

/**
 * Shows a message beneath the one on show, which stays true.
 * @param {string} text
 */
export function addToToast(text) {
  if (byId("toast").hidden) toast();
  byId("toast").querySelector("p + p")?.replaceChildren(text);
}
