// Fits a briefing on two pages. On paper each row is one line and each paragraph at most two, so the lines can be counted beforehand.

import { link, make, present, table } from "./dom.js";

/** @typedef {import("./dom.js").Child} Child */
/**
 * @typedef {object} Section a table, of which only the first rows may fit
 * @property {string} title
 * @property {string[]} headings as for a table. The column that is called "Event", "What" or "Worst" takes the spare width.
 * @property {Child[][]} rows
 * @property {number} [total] counts those that were not fetched too
 * @property {number} least how many rows it gets before any section gets more
 * @property {string} more the address of the whole list
 * @property {string} [ifNone] what it says without rows, if it is there at all then
 */

// Two pages of Letter or A4 hold 118 lines of briefing.css. The rest is for the header's alarms, and for the break between the pages.
const lines = 108;
const linesOfParagraph = 2;
// A section's title, its headings, and the space above.
const linesOfHead = 2.5;

/**
 * @param {HTMLElement[]} paragraphs
 * @param {Section[]} sections the first of which get the spare lines first
 * @returns {HTMLElement[]} a node for each section that has something to say, in the same order
 */
export function fit(paragraphs, sections) {
  const shown = sections.filter((s) => s.rows.length > 0 || s.ifNone);
  const counts = shown.map(() => 0);
  let room = Math.floor(lines - linesOfParagraph * paragraphs.length - linesOfHead * shown.length);
  /** @type {((s: Section) => number)[]} */
  const rounds = [() => 1, (s) => s.least, (s) => s.rows.length];
  for (const wanted of rounds) {
    shown.forEach((s, i) => {
      const more = Math.max(0, Math.min(room, Math.min(wanted(s), s.rows.length) - (counts[i] ?? 0)));
      [counts[i], room] = [(counts[i] ?? 0) + more, room - more];
    });
  }
  return shown.map(({ title, headings, rows, total = rows.length, more, ifNone }, i) => {
    const cut = total - (counts[i] ?? 0);
    return make("section", "", ...present([
      make("h3", "", title, cut > 0 && make("span", "hint", link(more, `${cut.toLocaleString()} more not shown`))),
      rows.length > 0 ? table(headings, rows.slice(0, counts[i])) : make("p", "", ifNone),
    ]));
  });
}
