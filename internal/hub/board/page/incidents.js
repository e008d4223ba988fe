// Each event that was ranked, until somebody closes it.

import { author } from "./decisions.js";
import { button, byId, card, eventLink, isolated, joined, keyed, link, list, make, present, refill, setText, table, toast } from "./dom.js";
import { Refusal } from "./hub.js";
import { ask, decide } from "./rule.js";
import { clock, count, deed, messageOf, rankOf } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

const shownBeside = 5;
const mostListed = 500;
/** @type {Record<string, string>} */
const happenings = { ranked: "Ranked", returned: "Ranked again, with new reports" };

/**
 * Fetches as many as the live page shows.
 * @param {Board} board
 * @returns {Promise<Incidents>}
 */
export async function fetchNewest(board) {
  /** @type {[Incidents, Incidents]} */
  const [top, earlier] = await Promise.all([board.hub.get("/v1/incidents?ranked=top"), board.hub.get(`/v1/incidents?ranked=earlier&limit=${shownBeside}`)]);
  return { incidents: [...top.incidents, ...earlier.incidents], total: top.total + earlier.total };
}

/**
 * @param {Board} board
 * @param {string} status of those to list; by default all but closed
 * @returns {Promise<Shown>}
 */
export async function incidentsView(board, status) {
  /** @type {Incidents} */
  const { incidents, total } = await board.hub.get(`/v1/incidents?${new URLSearchParams({ status, limit: String(mostListed) })}`);
  const tabs = [["", "Not closed"], ["closed", "Closed"]].map(([to, label]) => Object.assign(link("#/incidents/" + to, label), { ariaCurrent: status === to ? "true" : null }));
  const save = button("Save the timeline", () => board.save("/v1/timeline.csv?download", "crest-timeline.csv").catch((error) => toast(messageOf(error))));
  const lines = incidents.map((i) => keyed(i.id, make("li", "",
    make("div", "grow", make("h3", "", eventLink(i.id, isolated(i.title))), make("p", "facts", chargeOf(i), ...joined([i.id, ...standing(board, i)], " · "))),
    board.mayRule && make("div", "actions", ...actions(board, i)))));
  const title = total > incidents.length ? `The last ${incidents.length} of ${count(total, "incident")}` : count(total, "incident");
  return { nodes: [card(title, make("p", "tabs", ...tabs, board.mayRule && make("span", "hint", Object.assign(save, { className: "plain" }))), list(lines, "There are none."))] };
}

/**
 * @param {Board} board
 * @param {Incident} i
 */
const standing = (board, i) => [i.rank ? rankOf(i) : `last ranked ${clock(board.endOf(i.last_epoch), board.now)}`, `first ranked ${clock(Date.parse(i.first_ranked), board.now)}`];

/**
 * Marks an incident that somebody has taken up.
 * @param {Incident} [i]
 */
export function chargeOf(i) {
  const parts = present([i?.status !== "open" && i?.status, i?.owner, i?.ticket && `ticket ${i.ticket}`]);
  return parts.length > 0 && make("span", "mark ruled", ...joined(parts.map(isolated), " · "));
}

/** @param {Board} board */
export function showIncidents({ incidents: { incidents, total }, latest }) {
  const isRanked = (/** @type {Incident} */ i) => !!latest?.events.some((e) => e.id === i.id);
  const unranked = incidents.filter((i) => !isRanked(i));
  byId("incidents-panel").hidden = unranked.length === 0;
  setText("incidents-title", `${count(total - incidents.length + unranked.length, "open incident")} no longer ranked`);
  refill(byId("incidents"), unranked.slice(0, shownBeside).map((i) => make("li", "", make("span", "grow", eventLink(i.id, isolated(i.title))), chargeOf(i))));
}

/**
 * @param {Board} board
 * @param {string} district or "" for all
 */
export async function incidentsBriefing(board, district) {
  /** @type {Incidents} */
  const { incidents } = await board.hub.get(`/v1/incidents?${new URLSearchParams({ district })}`);
  const rows = incidents.filter((i) => !i.rank || chargeOf(i)).map((i) => [eventLink(i.id, isolated(i.title)), standing(board, i)[0], i.status, isolated(i.owner), isolated(i.ticket)]);
  return rows.length > 0 ? [make("h3", "", `Open incidents, taken up or no longer ranked (${rows.length})`), table(["Incident", "Ranking", "Status", "Owner", "Ticket"], rows)] : [];
}

/**
 * @param {Board} board
 * @param {string} event
 */
export async function incidentCard(board, event) {
  /** @type {Incident | undefined} */
  const i = await board.hub.get("/v1/incidents/" + encodeURIComponent(event)).catch((error) => {
    if (!(error instanceof Refusal && error.status === 404)) throw error;
  });
  return i && card("Incident", make("p", "", chargeOf(i) || "Open, and nobody has it."), list((i.history ?? []).toReversed().map((step) => past(board, step)), ""),
    board.mayRule && keyed("incident " + i.id, make("div", "actions", ...actions(board, i))));
}

/**
 * @param {Board} board
 * @param {IncidentStep} step
 */
function past(board, { what, events, status, owner, ticket, note, by, at }) {
  const said = present([
    what !== "handled" && `${happenings[what] ?? deed(what)} (${events.join(", ")})`, status,
    owner !== undefined && `owner: ${owner || "nobody"}`, ticket !== undefined && `ticket: ${ticket || "none"}`, note, by && `by ${by}`,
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
  const before = { status: i.status, owner: i.owner, ticket: i.ticket };
  /** @param {object} change */
  const record = async (change) => {
    const { status, version: seen } = await post(change);
    toast(`Incident ${i.id} is ${status}. `, button("Undo", () => decide(board, "Undo", () => post({ ...before, seen }).then(() => toast(`Incident ${i.id} is as it was.`)))));
  };
  const update = () => ask(board, { label: "Update", effect: "This changes no score.", fields: ["status", "owner?", "ticket?", "note?"] }, { title: i.title, values: before },
    ({ status, owner = "", ticket = "", note }) => {
      const isTakenUp = status === "open" && i.status === "open" && !!owner && owner !== i.owner;
      return record({ status: isTakenUp ? "assigned" : status, note, ...(owner !== i.owner && { owner }), ...(ticket !== i.ticket && { ticket }) });
    });
  const close = () => ask(board, { label: "Close incident", effect: "It leaves the open incidents. To take it out of the ranking too, resolve its event.", fields: ["note?"] }, { title: i.title },
    ({ note }) => record({ status: "closed", note }));
  return [button("Update", update), i.status !== "closed" && button("Close incident", close)];
}
