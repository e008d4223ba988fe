// What stands above the ranking whatever its score: pinned events and responders' reports.

import { author } from "./decisions.js";
import { eventLink, isolated, joined, keyed, link, make, present, toast } from "./dom.js";
import { chargeOf, incidentCard } from "./incidents.js";
import { ask } from "./rule.js";
import { count, duration, navigation, position, rankOf } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

/**
 * @param {Board} board
 * @param {Incident[]} incidents
 */
export function pinnedSection(board, incidents) {
  const lines = incidents.filter((i) => i.pinned).map((i) => keyed(i.id, make("li", "", summary(board, i))));
  return lines.length > 0 && make("section", "card pinned", make("h2", "", count(lines.length, "pinned incident")), make("ul", "lines", ...lines));
}

/**
 * @param {Board} board
 * @param {Incident} i
 */
function summary(board, i) {
  const age = `${duration(board.now - Date.parse(i.first_ranked))} ago`;
  const facts = present([i.text ? isolated(i.title) : i.rank ? rankOf(i) : "not ranked", !!i.text && age, !!i.location && position(i.location), navigation(board, i)]);
  return make("div", "grow", make("h3", "", eventLink(i.id, isolated(i.text ?? i.title))), make("p", "facts", chargeOf(i), ...joined(facts, " · ")));
}

/**
 * A responder's report has no event, so it has a page of its own.
 * @param {Board} board
 * @param {string} id
 * @returns {Promise<Shown>}
 */
export async function reportView(board, id) {
  /** @type {Incident} */
  const i = await board.hub.get("/v1/incidents/" + encodeURIComponent(id));
  return { focus: i.location ? onMap(i) : undefined, nodes: present([make("section", "card", summary(board, i)), incidentCard(board, id, i)]) };
}

/** @param {Incident} i */
export const onMap = (i) => ({ ...i, title: i.text ?? i.title, extent_m: 0, first_seen: i.first_ranked });

/** @param {Board} board */
export function fileReport(board) {
  // It stays the same while the question is open, so that a second try counts once.
  const id = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const form = { label: "File a report", effect: "It stands above the ranking on every board until a commander unpins or closes it.", fields: ["text", "lat?", "lon?"] };
  ask(board, form, {}, async ({ text, lat, lon }) => {
    const location = lat || lon ? { lat: Number(lat), lon: Number(lon) } : undefined;
    /** @type {Incident} */
    const filed = await board.hub.post("/v1/incidents", { id, text, location, by: author(board) });
    toast("Your report is filed as ", link("#/report/" + filed.id, filed.id), ".");
  });
}
