// @ts-check
// Building blocks of the page. Strings only ever become text nodes.

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function make(tag, className, ...children) {
  const node = document.createElement(tag);
  if (className) node.className = className;
  node.append(...children);
  return node;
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

/** @param {string} id */
export function byId(id) {
  const node = document.getElementById(id);
  if (!node) throw new Error(`the page has no #${id}`);
  return node;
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

/** @param {number} ms */
export function duration(ms) {
  const seconds = Math.max(0, Math.floor(ms / 1000));
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  if (minutes === 0) return `${seconds} s`;
  if (hours === 0) return `${minutes} min`;
  return hours < 48 ? `${hours} h ${minutes % 60} min` : `${Math.floor(hours / 24)} days`;
}

/**
 * @param {number} ms Unix time
 * @param {boolean} [seconds]
 */
export function clock(ms, seconds = false) {
  return new Date(ms).toLocaleTimeString([], { timeStyle: seconds ? "medium" : "short", hourCycle: "h23" });
}

/**
 * @param {number} n
 * @param {string} noun
 */
export function plural(n, noun) {
  return n === 1 ? noun : noun + "s";
}
