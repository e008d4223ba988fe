// How many calls there are, in words that never say "none" while a plea may be waiting unseen.

import { joined, link, make, present } from "./dom.js";
import { count } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

/** @param {number} n */
export const possiblePleas = (n) => count(n, "possible plea");
/** @param {number} n */
const unreadTexts = (n) => count(n, "unread text");

/**
 * Gives the cloudlets from which no call can arrive.
 * @param {Board} board
 */
export function cloudletsAway({ latest, unlinked, silences, provisional }) {
  const unreachable = latest?.missing.filter((m) => m.reason === "unreachable").map((m) => m.id) ?? [];
  return provisional ? [] : [...new Set([...(unlinked ?? unreachable), ...silences.map((s) => s.id)])];
}

/**
 * Gives the cloudlets that the live ranking counts, but that are away by now.
 * @param {Board} board
 * @param {string} [district] only those of one, or else of the reader's
 */
export function lostSinceRanking(board, district) {
  const [away, own] = [new Set(cloudletsAway(board)), district ? [district] : board.status?.holder.districts];
  if (away.size === 0) return [];
  const homes = new Map(board.geography.cloudlets.map((c) => [c.name, c.district]));
  const lost = (board.latest?.producers ?? []).filter(({ id }) => away.has(id)).map(({ id }) => ({ id, district: homes.get(id) }));
  return lost.filter((c) => !own?.length || own.includes(c.district ?? ""));
}

/**
 * Gives the reader's districts in which every cloudlet is away. A cluster without districts has the one district "".
 * @param {Board} board
 */
export function silentDistricts(board) {
  const [away, own] = [new Set(cloudletsAway(board)), board.status?.holder.districts];
  if (away.size === 0) return [];
  const { cloudlets } = board.geography;
  if (cloudlets.length === 0) return board.latest?.producers.some((p) => !away.has(p.id)) ? [] : [""];
  const silent = new Set(cloudlets.map((c) => c.district ?? ""));
  // The map also has those that have left the fleet.
  const fleet = board.latest && new Set([...board.latest.producers, ...board.latest.missing].map(({ id }) => id));
  for (const c of cloudlets) if (!away.has(c.name) && (!fleet || fleet.has(c.name))) silent.delete(c.district ?? "");
  return [...silent].filter((id) => !own?.length || own.includes(id));
}

/**
 * @param {Board} board
 * @param {CallCounts} calls
 * @param {boolean} troubled whether a fault may keep calls from the board
 */
export function callsInWords(board, { open, acknowledged, waiting, unread = 0, doubtful = 0, partial }, troubled) {
  const silent = silentDistricts(board);
  const none = troubled || partial || silent.length > 0 ? "Open calls unknown" : waiting + unread + doubtful === 0 && "No open calls";
  return present([
    open > 0 ? count(open, "open call") : none,
    acknowledged > 0 && `${acknowledged.toLocaleString()} acknowledged`,
    waiting > 0 && `${waiting.toLocaleString()} waiting`,
    doubtful > 0 && possiblePleas(doubtful),
    unread > 0 && unreadTexts(unread),
    !!partial && "some not yet shown",
    silent.length > 0 && (silent[0] ? `${count(silent.length, "district")} silent` : "no cloudlet is heard"),
  ]).join(" · ");
}

/**
 * Leads to the lists of messages that are no calls, and may be pleas.
 * @param {CallCounts | undefined} counts
 * @param {string} [shownKind] the list that is on show
 */
export function pleasWarning(counts, shownKind) {
  const links = present([
    !!counts?.doubtful && shownKind !== "doubtful" && link("#/calls/kind=doubtful", possiblePleas(counts.doubtful)),
    !!counts?.unread && shownKind !== "unread" && link("#/calls/kind=unread", `${count(counts.unread, "text")} that crest cannot read`),
  ]);
  return links.length > 0 && make("p", "warning", ...joined(links, ", and "), ". A life may be in danger in any of them, so have someone read them.");
}
