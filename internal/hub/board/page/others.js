// The events that one can be merged with, or kept apart from.

import { fetchIncidents, placeInList } from "./incidents.js";
import { deed, districtName, messageOf } from "./words.js";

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
    const { incidents } = await fetchIncidents(board, { status: "all" });
    const events = incidents.filter((i) => !i.id.startsWith("R-") && (i.rank || i.status !== "closed"));
    for (const i of events.toSorted((a, b) => placeInList(a) - placeInList(b))) offer(i, !i.rank ? "Not ranked" : i.district ? `In ${districtName(i.district)}` : i.rank);
  } catch (error) {
    list.add(Object.assign(new Option(`There may be others. ${messageOf(error)}`, ""), { disabled: true }));
  }
}
