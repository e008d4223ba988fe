// Events that entered a past ranking after the fact, until a commander dismisses them.

import { eventLink, isolated, joined, keyed, link, make, present } from "./dom.js";
import { ruleButton } from "./rule.js";
import { clock, count, disputes, duration, kindsOf, namesItsPlace, whereabouts } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

// Past this many, the rest are folded away, so that the live ranking stays in sight.
const mostUnfolded = 4;
const quotes = 2;
// The rest are counted, and take the places of those that are dismissed.
const mostListed = 25;
let unfolded = false;

/**
 * @param {Board} board
 * @returns {Promise<LateEvents>}
 */
export const fetchLate = (board, district = "") => board.hub.get(`/v1/late?${new URLSearchParams({ district, limit: String(mostListed) })}`);

/**
 * @param {Board} board
 * @param {LateEvents} [all]
 */
export function lateSection(board, { events, total } = { events: board.late, total: board.lateTotal }, ranking = board.latest) {
  const late = events.filter((e) => !ranking?.events.some((ranked) => ranked.id === e.id));
  const unlisted = total - events.length;
  if (late.length + unlisted === 0) return undefined;
  const shown = late.filter((e) => !e.shown_live).slice(0, mostUnfolded);
  const folded = late.filter((e) => !shown.includes(e));
  const seen = folded.filter((e) => e.shown_live);
  const summary = present([
    folded.length > seen.length && `${folded.length - seen.length} more`, seen.length > 0 && `${seen.length} that the live ranking has also shown`,
    unlisted > 0 && `${unlisted.toLocaleString()} that are not listed here`,
  ]).join(", and ");
  const rest = Object.assign(make("details", "", make("summary", "", summary)), { open: unfolded });
  // The photos of folded events are not fetched.
  if (unfolded) rest.append(make("ul", "", ...folded.map((e) => item(board, e))), make("div", "actions", dismissAll(board, seen)));
  rest.ontoggle = () => rest.open !== unfolded && ((unfolded = rest.open), board.show());
  return make("section", shown.length > 0 ? "card late" : "card late quiet",
    make("h2", "", `${count(late.length + unlisted, "event")} reported late`),
    shown.length > 0 && make("p", "hint", "The reports were held up on their way. The numbers are from then; the trouble may not be over."),
    make("ul", "", ...shown.map((e) => item(board, e))),
    folded.length + unlisted > 0 && rest,
  );
}

/**
 * @param {Board} board
 * @param {LateEvent[]} events
 */
function dismissAll(board, events) {
  if (!board.mayRule || events.length < 2) return false;
  const request = { events: events.map((e) => e.id), last_change: Math.max(...events.map((e) => e.change)) };
  return Object.assign(ruleButton(board, { action: "dismiss", ...request }, { title: count(events.length, "event") }), { textContent: `Dismiss the ${events.length} shown live` });
}

/**
 * @param {Board} board
 * @param {LateEvent} e
 */
function item(board, e) {
  const then = link("#/epoch/" + e.epoch, `number ${e.rank} at ${clock(Date.parse(e.ends_at), board.now)}`);
  const details = present([
    e.id, !namesItsPlace(e) && whereabouts(e), then, `learnt ${duration(board.now - Date.parse(e.announced_at))} ago`,
  ]);
  const node = make("li", "",
    make("div", "grow",
      make("h3", "", eventLink(e.id, isolated(e.title)), " ", make("span", "when", count(e.reporters, "reporter"))),
      make("p", "facts", ...kindsOf(e), disputes(e), " ", ...joined(details, " · ")),
      ...e.samples.slice(0, quotes).map((s) => make("p", "quote", "“", isolated(s.text), "”")),
    ),
    make("div", "photos", ...e.photos.map((p) => board.photos.tile(e, p.url))),
    board.mayRule && ruleButton(board, { action: "dismiss", events: [e.id], last_change: e.change }, { title: e.title }),
  );
  node.onpointerenter = () => board.map.highlight(e.id);
  node.onpointerleave = () => board.map.highlight("");
  return keyed(e.id, node);
}
