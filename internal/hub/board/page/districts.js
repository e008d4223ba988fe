// The overview of all districts, and each one's own page.

import { card, eventLink, isolated, joined, link, list, make, present, table } from "./dom.js";
import { chargeOf, fetchNewest } from "./incidents.js";
import { lastKnownSection } from "./lastknown.js";
import { pinnedSection } from "./pinned.js";
import { events } from "./ranking.js";
import { possiblePleas } from "./tally.js";
import { clock, count } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

const mostUnranked = 20;

/**
 * @param {Board} board
 * @returns {Promise<Shown>}
 */
export async function districtsView(board) {
  const { epoch, districts } = await fetchDistricts(board);
  if (districts.length === 0) return { nodes: [make("p", "notice", "This cluster has no districts. An admin can load them.")] };
  const silent = districts.filter(isSilent).map((d) => d.id);
  return { silent, nodes: [card(`${count(districts.length, "district")}${silent.length > 0 ? `, ${silent.length} silent` : ""}`,
    make("p", "hint", `As of ${clock(board.endOf(epoch), board.now)}. A silent district has no cloudlet that is heard. That does not mean that all is quiet there.`), overview(districts))] };
}

/**
 * @param {Board} board
 * @returns {Promise<{epoch: number, districts: District[]}>}
 */
export const fetchDistricts = (board) => board.hub.get("/v1/districts");

/** @param {District[]} districts */
export function overview(districts) {
  const rows = districts.toSorted((a, b) => Number(isSilent(b)) - Number(isSilent(a)) || b.reporters - a.reporters).map((d) => [
    link(addressOf(d.id), isolated(d.name)), hearing(d), link("#/calls/district=" + encodeURIComponent(d.id), callsOf(d)),
    d.top ? eventLink(d.top.id, isolated(d.top.title)) : d.missing.length > 0 || isSilent(d) ? "unknown" : "none",
    present([d.events > 0 && `${d.events} ranked`, d.last_known > 0 && `${d.last_known} last known`]).join(", "),
  ]);
  return table(["District", "Its cloudlets", "#Open calls", "Top event", "Events"], rows);
}

/**
 * Counts a district's open calls. Nobody can tell how many a silent one has.
 * @param {District} d
 * @param {string} [where] follows the count
 */
export function callsOf(d, where = "") {
  if (d.open_calls === undefined) return "uncounted" + where;
  const isUnheard = isSilent(d) && d.cloudlets > 0;
  const open = d.open_calls.toLocaleString() + (where && " open");
  return present([(isUnheard ? (d.open_calls > 0 ? `at least ${open}` : "unknown") : open) + where, !!d.possible_pleas && possiblePleas(d.possible_pleas)]).join(", and ");
}

/** @param {string} id */
export const addressOf = (id) => "#/district/" + encodeURIComponent(id);

/** @param {District} d */
const isSilent = (d) => d.missing.length === d.cloudlets;

/** @param {District} d */
function hearing(d) {
  if (isSilent(d)) return make("span", "mark silent", d.cloudlets === 0 ? "Silent: it has none" : `Silent: ${d.cloudlets} of ${d.cloudlets} missing`);
  return d.missing.length > 0 ? make("span", "mark", `${d.missing.length} of ${d.cloudlets} missing`) : `${d.cloudlets} of ${d.cloudlets} counted`;
}

/**
 * @param {Board} board
 * @param {string} argument
 * @param {Ranking} [streamed] its ranking, if that is the board's live one
 * @returns {Promise<Shown>}
 */
export async function districtView(board, argument, streamed) {
  const id = decodeURIComponent(argument);
  /** @type {[Ranking, {districts: District[]}, Incidents]} */
  const [ranking, { districts }, { incidents, total }] = await Promise.all([
    streamed ?? board.latestOf(id), fetchDistricts(board), fetchNewest(board, id, 5 * mostUnranked),
  ]);
  const district = districts.find((d) => d.id === id);
  const previous = await board.rankingOf(ranking.epoch - 1, id);
  const unranked = incidents.filter((i) => !i.rank && !i.pinned);
  const reaching = (ranking.reaching ?? []).map((e) => make("li", "", make("span", "grow", board.home ? isolated(e.title) : eventLink(e.id, isolated(e.title)))));
  const heading = make("section", "card", make("h2", "", isolated(district?.name ?? id)), make("p", "facts", ...joined(present([
    district && make("span", "", "Its cloudlets: ", hearing(district)), `as of ${clock(Date.parse(ranking.ends_at), board.now)}`,
    link("#/calls/district=" + argument, "Its calls"), link("#/incidents/district=" + argument, "Its incidents"), link("#/briefing/=" + argument, "Its briefing"), link("#/districts", "All districts"),
  ]), " · ")));
  return {
    ranking,
    silent: districts.filter(isSilent).map((d) => d.id),
    changes: changesOf(board.changes, id),
    nodes: present([
      heading, pinnedSection(board, incidents), lastKnownSection(board, ranking), events(board, ranking, previous, incidents),
      reaching.length > 0 && card("Other districts' events that reach into it", list(reaching, "")),
      unranked.length > 0 && !streamed && card(`${count(total - incidents.length + unranked.length, "open incident")} no longer ranked`,
        list(unranked.slice(0, mostUnranked).map((i) => make("li", "", make("span", "grow", eventLink(i.id, isolated(i.title))), chargeOf(i))), "")),
    ]),
  };
}

/**
 * Keeps the announcements that concern an event of a district, or no event.
 * @param {Change[]} changes
 * @param {string} district
 */
export const changesOf = (changes, district) => changes.filter((c) => c.districts?.includes(district) ?? true);

/**
 * Gives an event its rank in its district. The hub gives the region's if there is one.
 * @template {{id: string}} Listed
 * @param {Listed} event
 * @param {Ranking} [ranking] the district's
 * @returns {Listed}
 */
export function placedIn(event, ranking) {
  const there = ranking?.district && ranking.events.find((e) => e.id === event.id);
  return there ? { ...event, rank: there.rank, rank_in: ranking.district } : event;
}
