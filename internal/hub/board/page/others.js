// The events that one can be merged with, or kept apart from.

import { fetchIncidents, placeInList } from "./incidents.js";
import { deed, districtName, messageOf } from "./words.js";

// Of the incidents that were ranked last, a large region offers the nearest.
const mostFetched = 3000;
const mostOffered = 100;

/**
 * Fills a list with the ranked and the late events at once, and adds the districts' and the other open ones as soon as they are known.
 * @param {import("./board.js").Board} board
 * @param {HTMLSelectElement} list
 * @param {string} [event] the one to leave out
 */
export async function offerOthers(board, list, event) {
  const offered = new Set([event]);
  /**
   * @param {{id: string, title: string}} other
   * @param {string | number} standing
   */
  const offer = ({ id, title }, standing) => {
    const ruled = board.waitingOn(id).map((r) => ` (just ${deed(r.action)})`).join("");
    if (!offered.has(id)) list.add(new Option(`${standing}. ${id}: ${title}${ruled}`, id));
    offered.add(id);
  };
  list.add(new Option("Choose…", ""));
  for (const e of board.latest?.events ?? []) offer(e, e.rank);
  for (const e of board.late) offer(e, "Late");
  try {
    const { incidents, total } = await fetchIncidents(board, { status: "all", limit: String(mostFetched) });
    const open = incidents.filter((i) => !i.id.startsWith("R-") && (i.rank || i.status !== "closed"));
    const here = open.length > mostOffered && (await board.hub.get("/v1/events/" + event)).location;
    const metresTo = (/** @type {Incident} */ { location: at }) => (here && at ? L.latLng(at.lat, at.lon).distanceTo([here.lat, here.lon]) : Number.MAX_VALUE);
    const events = here ? open.map((i) => ({ ...i, metres: metresTo(i) })).sort((a, b) => a.metres - b.metres).slice(0, mostOffered) : open;
    const rest = total - incidents.length + open.length - events.length;
    for (const i of here ? events : events.toSorted((a, b) => placeInList(a) - placeInList(b))) offer(i, !i.rank ? "Not ranked" : i.district ? `In ${districtName(i.district)}` : i.rank);
    if (rest > 0) list.add(Object.assign(new Option(`${rest.toLocaleString()} older or farther ones are left out`, ""), { disabled: true }));
  } catch (error) {
    list.add(Object.assign(new Option(`There may be others. ${messageOf(error)}`, ""), { disabled: true }));
  }
}
