// The ranked events, live or of a past epoch.

import { eventLink, isolated, joined, make, present } from "./dom.js";
import { lastKnownSection } from "./lastknown.js";
import { districtView } from "./districts.js";
import { chargeOf } from "./incidents.js";
import { lateSection } from "./late.js";
import { pinnedSection } from "./pinned.js";
import { publishedEpochs, nearest } from "./timeline.js";
import { clock, deed, disputes, kindsOf, namesItsPlace, whereabouts } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

// A past ranking has the announcements of so many epochs before it.
const announcedEpochs = 24;
/** @type {Record<string, string>} */
const trendMarks = { new: "● new", rising: "↗ rising", steady: "→ steady", falling: "↘ falling", unknown: "? unknown" };

/**
 * @param {Board} board
 * @returns {Promise<Shown>}
 */
export async function liveView(board) {
  // A district's page needs the hub. Without it, the last ranking is all there is.
  if (board.home && board.latest && !board.lost) return { ...(await districtView(board, board.home, board.latest)), lead: lateSection(board), ranking: undefined };
  return { lead: lateSection(board), before: present([pinnedSection(board, board.incidents.incidents), lastKnownSection(board, board.latest)]), nodes: [events(board, board.latest, board.previous)] };
}

/**
 * @param {Board} board
 * @param {string} wanted an epoch; by default the one before the latest
 * @returns {Promise<Shown>}
 */
export async function pastView(board, wanted) {
  const epochs = await publishedEpochs(board);
  const epoch = nearest(epochs, wanted ? Number(wanted) : (epochs.at(-1) ?? 0) - 1);
  if (epoch === undefined) return liveView(board);
  const [ranking, previous, changes] = await Promise.all([board.rankingOf(epoch), board.rankingOf(epoch - 1), board.changesOf(epoch - announcedEpochs, epoch)]);
  return { nodes: present([lastKnownSection(board, ranking), events(board, ranking, previous)]), hash: `#/epoch/${epoch}`, ranking, changes, timeline: { label: "Ranking as of", epochs, epoch } };
}

/**
 * @param {Board} board
 * @param {Ranking} [ranking]
 * @param {Ranking} [previous]
 * @param {Incident[] | false} [incidents] a district's page gives its own, which hold even if a newer ranking has come meanwhile
 */
export function events(board, ranking, previous, incidents = board.isLive(ranking) && board.incidents.incidents) {
  if (!ranking) return make("p", "notice", "Waiting for the first ranking. It comes at the end of an epoch.");
  if (ranking.events.length === 0) {
    const partial = `No events are ranked, but ${ranking.missing.length > 0 ? "cloudlets" : "reports"} are missing. This does not mean that all is quiet.`;
    if (ranking.unresolved?.length) return make("p", "notice", "No events are ranked, but heavy groups of reports could not be told apart. All is not quiet.");
    return make("p", "notice", ranking.complete ? `No events ${ranking.query ? "fit" : "are ranked"}.` : partial);
  }
  const top = Math.max(ranking.events[0]?.score ?? 0, 1);
  const rows = make("ol", "events", ...ranking.events.map((e) => row(board, e, e.score / top, incidents, previous)));
  rows.style.setProperty("--half", String(Math.ceil(ranking.events.length / 2)));
  return rows;
}

/**
 * @param {Board} board
 * @param {RankedEvent} e
 * @param {number} share its score as a part of the top one
 * @param {Incident[] | false} live the incidents, if its ranking is the live one
 * @param {Ranking} [previous]
 */
function row(board, e, share, live, previous) {
  const details = present([!namesItsPlace(e) && whereabouts(e), e.id]);
  const facts = make("p", "facts", ...(live ? [...waitingMarks(board, e.id), chargeOf(live.find((i) => i.id === e.id))] : []), disputes(e), ...kindsOf(e), " ", ...joined(details, " · "));
  const lines = [make("h3", "", eventLink(e.id, isolated(e.title))), facts];
  for (const line of lines) line.title = line.textContent ?? ""; // long lines are cut short

  const item = make("li", "event",
    make("div", "rank", make("strong", "", String(e.rank)), previous && e.trend !== "unknown" && movement(e, previous)),
    ...lines,
    make("div", "photos", ...e.photos.map((p) => board.photos.tile(e, p.url))),
    make("div", "count", make("strong", "", e.reporters.toLocaleString()), make("span", "", e.reporters === 1 ? "reporter" : "reporters"), e.trend !== "steady" && trendOf(e)),
  );
  item.style.setProperty("--share", String(share));
  item.onpointerenter = () => board.map.highlight(e.id);
  item.onpointerleave = () => board.map.highlight("");
  return item;
}

/** Limits what stands above the ranking to the room that its first three events leave on the first screen. */
export function keepLeadersInSight() {
  const before = document.querySelector(".before");
  if (!(before instanceof HTMLElement)) return;
  const last = [...document.querySelectorAll(".event")].slice(0, 3).at(-1);
  const room = last ? Math.floor(innerHeight - scrollY - last.getBoundingClientRect().bottom + before.getBoundingClientRect().height - 1) : innerHeight;
  before.style.setProperty("--room", `${room}px`);
}

/**
 * Marks an event with the rulings on it that its ranking does not follow yet.
 * @param {Board} board
 * @param {string} id
 */
export function waitingMarks(board, id) {
  return board.waitingOn(id).map((r) =>
    make("span", "mark ruled", r.action === "undo" ? "ruling undone" : deed(r.action), " by ", isolated(r.by), `, from ${clock(board.endOf(r.from_epoch), board.now)}`));
}

/** @param {{trend?: string}} event */
export function trendOf({ trend = "" }) {
  const title = trend === "unknown" ? "The trend is unknown: after an outage, a merge or a split there is nothing like it to compare with." : "";
  return Object.assign(make("span", "trend " + trend, trendMarks[trend] ?? trend), { title });
}

/**
 * Says how many places an event has moved since an earlier ranking.
 * @param {RankedEvent} event
 * @param {Ranking} earlier
 */
export function movement(event, earlier) {
  const was = earlier.events.find((e) => e.id === event.id)?.rank;
  if (was === event.rank) return undefined;
  if (was === undefined) return make("span", "moved new", "new");
  const up = was > event.rank;
  const mark = make("span", up ? "moved rising" : "moved", `${up ? "▲" : "▼"}${Math.abs(was - event.rank)}`);
  return Object.assign(mark, { title: `It was number ${was}` });
}
