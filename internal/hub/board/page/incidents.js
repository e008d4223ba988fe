// Each event that was ranked, until somebody closes it.

import { author } from "./decisions.js";
import { placedIn } from "./districts.js";
import { button, byId, card, eventLink, isolated, joined, keyed, link, list, make, present, refill, setText, toast } from "./dom.js";
import { Refusal } from "./hub.js";
import { ask, decide } from "./rule.js";
import { clock, count, deed, districtName, messageOf, rankOf } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

const shownBeside = 5;
const mostListed = 100;
/** @type {Record<string, string>} */
const happenings = { ranked: "Ranked", returned: "Ranked again, with new reports", merged: "Merged", parted: "Parted again", undo: "Ruling undone", lapsed: "Ruling lapsed" };

/**
 * @param {Board} board
 * @param {Record<string, string>} query
 * @returns {Promise<Incidents>} one page if the query has a limit, and else all
 */
export async function fetchIncidents(board, query) {
  /** @type {Incidents} */
  const page = await board.hub.get(`/v1/incidents?${new URLSearchParams(query)}`);
  if (query.limit || !page.next) return page;
  const rest = await fetchIncidents(board, { ...query, after: page.next });
  return { ...rest, incidents: [...page.incidents, ...rest.incidents] };
}

/**
 * The region's lists leave to each district the incidents that only its own ranking has had.
 * @param {Board} board
 * @param {string} district or "" for all
 * @returns {Record<string, string>}
 */
export const scopeOf = (board, district) => (district || board.home ? { district } : { regional: "" });

/**
 * Gives each its rank in its district, if the list or the token is limited to districts.
 * @param {Board} board
 * @param {Incident[]} incidents
 * @param {string} district or "" for all
 */
export async function withOwnRanks(board, incidents, district) {
  if (!district && !board.home) return incidents;
  const homes = new Set(present(incidents.map((i) => !!i.rank && !i.rank_in && i.district)));
  const rankings = await Promise.all([...homes].map((home) => board.latestOf(home).catch(() => undefined)));
  return incidents.map((i) => placedIn(i, rankings.find((r) => r?.district === i.district)));
}

/**
 * Fetches the ranked ones, even if closed, the open ones that are pinned, and some that were ranked earlier.
 * @param {Board} board
 * @returns {Promise<Incidents>}
 */
export async function fetchNewest(board, district = "", earlier = shownBeside) {
  /** @type {Record<string, string>[]} */
  const queries = [{ pinned: "" }, { ranked: "top", status: "all" }, { ranked: "earlier", limit: String(earlier) }];
  const lists = await Promise.all(queries.map((query) => fetchIncidents(board, { ...query, ...scopeOf(board, district) })));
  const incidents = [...new Map(lists.flatMap((l) => l.incidents).map((i) => [i.id, i])).values()];
  const kept = incidents.flatMap((i) => (i.status !== "closed" ? i : i.rank ? { ...i, pinned: false } : []));
  const placed = await withOwnRanks(board, kept.filter((i) => i.pinned), district);
  return { incidents: [...placed, ...kept.filter((i) => !i.pinned)], total: lists.reduce((sum, l) => sum + l.total - l.incidents.length, kept.length) };
}

/**
 * @param {Board} board
 * @param {string} argument a query, with any of status, district, all and after
 * @returns {Promise<Shown>}
 */
export async function incidentsView(board, argument) {
  const { status = "", district = "", all = "", after = "" } = Object.fromEntries(new URLSearchParams(argument));
  const { incidents, total, next } = await fetchIncidents(board, { status, ...(!all && scopeOf(board, district)), after, limit: String(mostListed) });
  const address = (/** @type {object} */ query) => `#/incidents/${new URLSearchParams(Object.entries({ status, district, all, ...query }).filter(([, value]) => value))}`;
  const tabs = [["", "Not closed"], ["closed", "Closed"]].map(([to, label]) => Object.assign(link(address({ status: to }), label), { ariaCurrent: status === to ? "true" : null }));
  const hasOthers = !district && !board.home && !!board.status?.districts;
  const reach = hasOthers && make("p", "hint", ...(all ? ["These are every district's. ", link(address({ all: "" }), "Show only the region's")]
    : ["These were pinned, or in the region's ranking. Each district has its own list too. ", link(address({ all: "1" }), "Show every district's")]));
  const pages = present([!!after && link(address({}), "The newest incidents"), !!next && link(address({ after: next }), "Older incidents")]);
  const save = button("Save the timeline", () => board.save("/v1/timeline.csv?download", "crest-timeline.csv").catch((error) => toast(messageOf(error))));
  const lines = (await withOwnRanks(board, incidents, district)).toSorted((a, b) => placeInList(a) - placeInList(b)).map((i) => keyed(i.id, make("li", "",
    make("div", "grow", make("h3", "", eventLink(i.id, isolated(i.text ?? i.title))), make("p", "facts", chargeOf(i), ...joined([i.id, ...standing(board, i)], " · "))),
    board.mayRule && make("div", "actions", ...actions(board, i)))));
  const title = `${total > incidents.length ? `${incidents.length} of ` : ""}${count(total, "incident")}${district && ` in ${districtName(district)}`}`;
  return { nodes: [card(title, make("p", "tabs", ...tabs, board.mayRule && make("span", "hint", Object.assign(save, { className: "plain" }))), reach, list(lines, "There are none."), pages.length > 0 && make("p", "", ...joined(pages, " · ")))] };
}

/**
 * Puts the pinned ones first, then the region's ranking, then the districts', and last those that are not ranked.
 * @param {Incident} i
 */
export function placeInList({ pinned, rank, rank_in: district }) {
  const beyondAnyRank = 10_000;
  return pinned ? 0 : !rank ? 2 * beyondAnyRank : district ? beyondAnyRank + rank : rank;
}

/**
 * @param {Board} board
 * @param {Incident} i
 */
export function standing(board, i) {
  const unranked = i.last_epoch ? `last ranked ${clock(board.endOf(i.last_epoch), board.now)}` : "never ranked";
  return [i.rank ? rankOf(i) : i.text ? i.title : unranked, `since ${clock(Date.parse(i.first_ranked), board.now)}`];
}

/**
 * Marks an incident that somebody has taken up or verified.
 * @param {Incident} [i]
 */
export function chargeOf(i) {
  const teams = i?.charges?.map(({ owner, ticket }) => `${owner || "nobody"}${ticket && ` (ticket ${ticket})`}`).join(" + ");
  const parts = present([i?.verified && "verified", i?.status !== "open" && i?.status, ...(teams ? [`several owners: ${teams}`] : [i?.owner, i?.ticket && `ticket ${i.ticket}`])]);
  return parts.length > 0 && make("span", "mark ruled", ...joined(parts.map(isolated), " · "));
}

/** @param {Board} board */
export function showIncidents({ incidents: { incidents, total }, latest }) {
  const isRanked = (/** @type {Incident} */ i) => !!latest?.events.some((e) => e.id === i.id);
  const unranked = incidents.filter((i) => !isRanked(i) && !i.pinned && !i.rank);
  byId("incidents-panel").hidden = unranked.length === 0;
  setText("incidents-title", `${count(total - incidents.length + unranked.length, "open incident")} no longer ranked`);
  refill(byId("incidents"), unranked.slice(0, shownBeside).map((i) => make("li", "", make("span", "grow", eventLink(i.id, isolated(i.text ?? i.title))), chargeOf(i))));
}

/**
 * @param {Board} board
 * @param {string} event
 * @returns {Promise<Incident | undefined>} with its history, unless the event was never ranked or pinned
 */
export function fetchIncident(board, event) {
  return board.hub.get("/v1/incidents/" + encodeURIComponent(event)).catch((error) => {
    if (!(error instanceof Refusal && error.status === 404)) throw error;
  });
}

/**
 * Shows whoever is about to close an incident who has it, and every note. Their decision says that they have read those.
 * @param {Board} board
 * @param {Incident} [i] with its history
 */
export function beforeClosing(board, i) {
  const charge = chargeOf(i);
  const notes = (i?.history ?? []).filter((step) => step.what === "handled" && step.note).toReversed();
  if (!charge && notes.length === 0) return undefined;
  return make("div", "", make("p", "", make("strong", "", "Its incident: "), charge), notes.length > 0 && list(notes.map((step) => past(board, step)), ""));
}

/**
 * @param {Board} board
 * @param {string} event
 * @param {Incident} [i]
 */
export function incidentCard(board, event, i) {
  const pin = () => decide(board, "Pin", () => board.hub.post("/v1/incidents/" + event, { by: author(board), pinned: true }).then(() => toast(`${event} is pinned.`)).finally(() => board.show()));
  if (!i) return board.mayRule ? card("Incident", make("p", "hint", "It has never been ranked. Pin it to keep it in sight."), keyed("incident " + event, make("div", "actions", button("Pin", pin)))) : undefined;
  return card("Incident", make("p", "", chargeOf(i) || "Open, and nobody has it."), list((i.history ?? []).toReversed().map((step) => past(board, step)), ""),
    board.mayRule && keyed("incident " + i.id, make("div", "actions", ...actions(board, i))));
}

/**
 * @param {Board} board
 * @param {IncidentStep} step
 */
function past(board, { what, events, status, owner, ticket, pinned, verified, note, by, at }) {
  const said = present([
    what !== "handled" && `${happenings[what] ?? deed(what)} (${events.join(", ")})`, status,
    owner !== undefined && `owner: ${owner || "nobody"}`, ticket !== undefined && `ticket: ${ticket || "none"}`,
    pinned !== undefined && (pinned ? "pinned" : "unpinned"), verified !== undefined && (verified ? "verified" : "not verified"), note, by && `by ${by}`,
  ]);
  return make("li", "", make("span", "grow", ...joined(said.map(isolated), " · ")), make("span", "when", clock(Date.parse(at), board.now)));
}

/**
 * @param {Board} board
 * @param {Incident} i
 */
function actions(board, i) {
  /**
   * @param {object} change
   * @returns {Promise<Incident>}
   */
  const post = (change) => board.hub.post("/v1/incidents/" + i.id, { by: author(board), seen: i.version, ...change }).finally(() => board.show());
  /**
   * @param {object} change
   * @param {Incident} read as its author was shown it
   */
  const record = async (change, read) => {
    const { status, version: seen } = await post({ ...change, seen: read.version });
    const before = Object.fromEntries(Object.entries({ status: read.status, owner: read.owner, ticket: read.ticket }).filter(([name]) => name in change));
    toast(`Incident ${i.id} is ${status}. `, Object.keys(before).length > 0 && button("Undo", () => decide(board, "Undo", () => post({ ...before, seen, restores: "owner" in before || "ticket" in before }).then(() => toast(`Incident ${i.id} is as it was.`)))));
  };
  /** @param {Incident} read */
  const subjectOf = (read) => ({ id: i.id, title: i.text ?? i.title, details: beforeClosing(board, read) });
  /** @param {Incident} read */
  const askToUpdate = (read) => ask(board, { label: "Update", effect: "This changes no score.", fields: ["status", "owner?", "ticket?", "note?"] },
    { ...subjectOf(read), values: { status: read.status, owner: read.owner, ticket: read.ticket } },
    async ({ status, owner = "", ticket = "", note }) => {
      const isTakenUp = status === "open" && read.status === "open" && !!owner && owner !== read.owner;
      // A status that is sent is the commander's own, and outlasts the ruling that had set it.
      const change = { ...(status !== read.status && { status }), ...(isTakenUp && { status: "assigned" }), ...(owner !== read.owner && { owner }), ...(ticket !== read.ticket && { ticket }), ...(note && { note }) };
      if (Object.keys(change).length === 0) return toast(`Nothing was changed for ${i.id}.`);
      return record(change, read);
    });
  /** @param {Incident} read */
  const askToClose = (read) => ask(board, { label: "Close incident", effect: "It leaves the open incidents. To take it out of the ranking too, resolve its event.", fields: ["note?"] },
    subjectOf(read), ({ note }) => record({ status: "closed", note }, read));
  /**
   * Any question that can close it shows its notes, which a list lacks.
   * @param {string} label
   * @param {(read: Incident) => void} question
   */
  const withHistory = (label, question) => button(label, () => (i.history ? question(i) : board.hub.get("/v1/incidents/" + i.id).then(question, (error) => toast(messageOf(error)))));
  /**
   * @param {string} label
   * @param {object} change
   */
  const mark = (label, change) => button(label, () => decide(board, label, () => post(change).then(() => toast(`That is recorded for ${i.id}, and changes no score.`))));
  return [withHistory("Update", askToUpdate), mark(i.pinned ? "Unpin" : "Pin", { pinned: !i.pinned }), mark(i.verified ? "Not verified" : "Mark verified", { verified: !i.verified }), i.status !== "closed" && withHistory("Close incident", askToClose)];
}
