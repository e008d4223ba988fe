// The overview of all districts, and each one's own page.

import { card, eventLink, isolated, joined, link, list, make, present, table } from "./dom.js";
import { fetchGravest, scenesAddress } from "./gravest.js";
import { chargeOf, fetchNewest } from "./incidents.js";
import { lastKnownSection } from "./lastknown.js";
import { fetchLate, lateSection } from "./late.js";
import { pinnedSection } from "./pinned.js";
import { events } from "./ranking.js";
import { lostSinceRanking, possiblePleas } from "./tally.js";
import { clock, count, districtName, duration, firstFew } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

const mostUnranked = 20;
const mostSilentNamed = 8;
const firstRows = 50;

/** @param {District} d */
const unowned = (d) => d.scenes?.unowned ?? 0;
/** @param {District} d */
const urgency = (d) => d.scenes?.urgency ?? 0;
/** @param {District} d */
const waitingSince = (d) => Date.parse(d.scenes?.waiting_since ?? "") || Number.MAX_SAFE_INTEGER;

/** @type {Record<string, {label: string, compare: (a: District, b: District) => number}>} by their names in the address */
const orders = {
  "": { label: "Most scenes without a team", compare: () => 0 },
  gravest: { label: "Gravest", compare: (a, b) => urgency(b) - urgency(a) },
  wait: { label: "Longest wait", compare: (a, b) => waitingSince(a) - waitingSince(b) },
  silent: { label: "Silent", compare: (a, b) => Number(isSilent(b)) - Number(isSilent(a)) || b.missing.length - a.missing.length },
  name: { label: "Name", compare: (a, b) => a.name.localeCompare(b.name) },
};

/**
 * Puts first those with the most scenes that nobody has. Of two with as many, a silent one may well have more.
 * @param {District[]} districts
 */
export const worstFirst = (districts) =>
  districts.toSorted((a, b) => unowned(b) - unowned(a) || Number(isSilent(b)) - Number(isSilent(a)) || urgency(b) - urgency(a) || b.reporters - a.reporters);

/**
 * @param {Board} board
 * @param {string} argument a query, with any of order and all
 * @returns {Promise<Shown>}
 */
export async function districtsView(board, argument) {
  const { order = "", all = order === "name" ? "1" : "" } = Object.fromEntries(new URLSearchParams(argument));
  const districts = worstFirst(await fetchDistricts(board)).sort((Object.hasOwn(orders, order) && orders[order]?.compare) || (() => 0));
  if (districts.length === 0) return { nodes: [make("p", "notice", "This cluster has no districts. An admin can load them.")] };
  const [silent, most] = [districts.filter(isSilent), Math.max(1, ...districts.map(unowned))];
  const tabs = Object.entries(orders).map(([name, { label }]) => Object.assign(link("#/districts" + (name && `/order=${name}`), label), { ariaCurrent: name === order ? "true" : null }));
  const { headings, rows } = overview(board, all ? districts : districts.slice(0, firstRows));
  return {
    need: new Map(districts.map((d) => [d.id, unowned(d) / most])),
    nodes: [card(`${count(districts.length, "district")}${silent.length > 0 ? `, ${silent.length} silent` : ""}`,
      silent.length > 0 && make("p", "warning", make("strong", "", "No cloudlet is heard there, so no call can come: "), ...firstFew(silent, mostSilentNamed, (d) => link(addressOf(d.id), isolated(d.name))), "."),
      make("p", "tabs", ...tabs), table(headings, rows),
      rows.length < districts.length && make("p", "", link(`#/districts/${new URLSearchParams({ order, all: "1" })}`, `Show the other ${districts.length - rows.length}`)),
      make("p", "hint", "On the map, the redder a district, the more scenes it has without a team. Silent ones are amber."))],
  };
}

/**
 * The hub names the cloudlets that the last ranking lacks. This adds those that have been lost since.
 * @param {Board} board
 * @returns {Promise<District[]>}
 */
export async function fetchDistricts(board, district = "") {
  const query = `district=${encodeURIComponent(district)}`;
  /** @type {[{districts: District[]}, ScenesPage | undefined]} */
  const [{ districts }, page] = await Promise.all([board.hub.get(`/v1/districts?${query}`), district ? undefined : board.hub.get("/v1/scenes?districts&limit=1")]);
  const lost = lostSinceRanking(board, district);
  /** @param {District} d */
  const missingIn = (d) => [...new Set([...d.missing, ...lost.filter((c) => c.district === d.id).map((c) => c.id)])];
  return districts.map((d) => ({ ...d, name: districtName(d.id, d.name), missing: missingIn(d), scenes: page?.districts?.[d.id] }));
}

/**
 * @param {Board} board
 * @param {District[]} districts
 */
export function overview(board, districts) {
  const rows = districts.map((d) => [
    link(addressOf(d.id), isolated(d.name)), unowned(d) > 0 ? link(scenesAddress({ show: "unowned", district: d.id }), unowned(d).toLocaleString()) : isSilent(d) ? "unknown" : "0",
    d.scenes?.gravest && link("#/scenes/" + d.scenes.gravest, String(urgency(d))), unowned(d) > 0 && duration(board.now - waitingSince(d)),
    link("#/calls/district=" + encodeURIComponent(d.id), callsOf({ ...d, possible_pleas: 0 })),
    !!d.possible_pleas && Object.assign(link(`#/calls/${new URLSearchParams({ kind: "doubtful", district: d.id })}`, d.possible_pleas.toLocaleString()), { title: possiblePleas(d.possible_pleas) }), hearing(d),
    make("span", "", d.top ? Object.assign(eventLink(d.top.id, isolated(d.top.title)), { title: d.top.title }) : d.missing.length > 0 || isSilent(d) ? "unknown" : "none", d.last_known > 0 && `, ${d.last_known} last known`),
  ]);
  return { headings: ["District", "#No team", "#Urgency", "#Waited", "#Open calls", "#Possible pleas", "Cloudlets", "Top event"], rows };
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
export const isSilent = (d) => d.missing.length >= d.cloudlets;

/** @param {District} d */
function hearing(d) {
  if (isSilent(d)) return make("span", "mark silent", d.cloudlets === 0 ? "Silent: it has none" : `Silent: 0 of ${d.cloudlets}`);
  return d.missing.length > 0 ? make("span", "mark", `${d.missing.length} of ${d.cloudlets} missing`) : `${d.cloudlets} of ${d.cloudlets}`;
}

/**
 * @param {Board} board
 * @param {string} argument
 * @param {Ranking} [streamed] its ranking, if that is the board's live one
 * @returns {Promise<Shown>}
 */
export async function districtView(board, argument, streamed) {
  const id = decodeURIComponent(argument);
  const epoch = board.latest?.epoch ?? 0;
  const [ranking, before, [district], { incidents, total }, gravest, late] = await Promise.all([
    streamed ?? board.latestOf(id), board.rankingOf(epoch - 1, id), fetchDistricts(board, id), fetchNewest(board, id, 2 * mostUnranked),
    streamed ? undefined : fetchGravest(board, id), streamed || board.lateTotal === 0 ? undefined : fetchLate(board, id),
  ]);
  const previous = ranking.epoch === epoch ? before : await board.rankingOf(ranking.epoch - 1, id);
  const unranked = incidents.filter((i) => !i.rank && !i.pinned);
  const reaching = (ranking.reaching ?? []).map((e) => make("li", "", make("span", "grow", board.home ? isolated(e.title) : eventLink(e.id, isolated(e.title)))));
  const heading = make("section", "card district", make("h2", "", isolated(district?.name ?? id)), make("p", "facts", ...joined(present([
    district && make("span", "", "Its cloudlets: ", hearing(district)), `as of ${clock(Date.parse(ranking.ends_at), board.now)}`,
    link("#/calls/district=" + argument, "Its calls"), link("#/incidents/district=" + argument, "Its incidents"), link("#/briefing/=" + argument, "Its briefing"),
  ]), " · ")));
  return {
    ranking,
    gravest,
    heading,
    lead: late && lateSection(board, late, ranking),
    before: present([pinnedSection(board, incidents), lastKnownSection(board, ranking)]),
    changes: changesOf(board.changes, id),
    nodes: present([
      events(board, ranking, previous, incidents),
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
