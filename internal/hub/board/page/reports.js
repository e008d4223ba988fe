// The reports behind an event. They cross the cloudlets' links, so they are fetched only when a commander asks.

import { button, card, isolated, joined, list, make, present } from "./dom.js";
import { longDeadlineMs } from "./hub.js";
import { clock, cloudletName, count, messageOf, position, reason } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

/** @type {{event: string, muted: string[], pages: ReportsPage[], busy: boolean, error: string}} what was fetched for the last event, which outlasts each drawing */
let fetched = { event: "", muted: [], pages: [], busy: false, error: "" };

/**
 * @param {Board} board
 * @param {string} event
 * @param {string[]} muted the senders; what was fetched goes when they change
 */
export function reportsCard(board, event, muted) {
  if (fetched.event !== event || String(fetched.muted) !== String(muted)) fetched = { event, muted, pages: [], busy: false, error: "" };
  const { pages, busy, error } = fetched;
  const [first, last, reports] = [pages[0], pages.at(-1), pages.flatMap((p) => p.reports)];
  const missing = [...new Set(pages.flatMap((p) => p.missing.map((m) => `${cloudletName(m.id)} (${reason(m.reason)})`)))];
  /**
   * @param {string} label
   * @param {string} [after]
   */
  const fetcher = (label, after) => Object.assign(button(busy ? "Asking the cloudlets…" : label, () => fetchPage(board, after)), { disabled: busy });
  return card("The reports behind it",
    first && make("p", "hint", `The newest ${reports.length.toLocaleString()} of ${count(first.total, "report")} that the ranking of ${clock(board.endOf(first.epoch), board.now)} counts.`),
    missing.length > 0 && make("p", "warning", `Not heard: ${missing.join(", ")}.`),
    places(pages),
    first && list(reports.map((r) => line(board, r)), "None could be fetched."),
    !!error && make("p", "error", error),
    make("div", "actions", !!last?.next && fetcher("Older reports", last.next), (!busy || !last?.next) && fetcher(first ? "Start again from the newest" : "Fetch the reports, places and addresses")),
  );
}

/**
 * @param {Board} board
 * @param {string} [after]
 */
async function fetchPage(board, after) {
  const into = Object.assign(fetched, { busy: true, error: "" });
  board.show();
  try {
    /** @type {ReportsPage} */
    const page = await board.hub.get(`/v1/events/${encodeURIComponent(into.event)}/reports${after ? "?after=" + after : ""}`, { deadlineMs: longDeadlineMs });
    into.pages = after ? [...into.pages, page] : [page];
  } catch (error) {
    into.error = messageOf(error);
  }
  into.busy = false;
  board.show();
}

/** @param {ReportsPage[]} pages */
function places(pages) {
  /** @type {Map<string, ReportsPage["places"][0]>} */
  const all = new Map();
  for (const p of pages.flatMap((page) => page.places)) all.set(p.name.toLowerCase(), { ...p, reports: p.reports + (all.get(p.name.toLowerCase())?.reports ?? 0) });
  const lines = [true, false].map((address) => {
    const named = [...all.values()].filter((p) => p.address === address).sort((a, b) => b.reports - a.reports);
    return named.length > 0 && make("p", "", make("strong", "", address ? "Addresses: " : "Places: "), ...joined(named.map((p) => make("span", "", isolated(p.name), ` (${p.reports})`)), ", "));
  });
  return make("div", "", ...lines);
}

/**
 * @param {Board} board
 * @param {ReportsPage["reports"][0]} r
 */
function line(board, r) {
  const source = present([!!r.location && !r.at_cloudlet && position(r.location), !!r.reporter && isolated(r.reporter), `at ${cloudletName(r.producer)}`]);
  return make("li", "",
    make("span", "grow", r.danger && make("span", "mark", "Life in danger"), make("q", "", isolated(r.text || (r.tags?.join(", ") ?? "a photo"))), " ", make("span", "hint", ...joined(source, " · "))),
    make("span", "when", clock(Date.parse(r.received), board.now)));
}
