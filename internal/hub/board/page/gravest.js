// The gravest scenes that nobody has, above the ranking.

import { listed } from "./alarm.js";
import { addressOf } from "./districts.js";
import { button, byId, isolated, joined, keyed, link, make, present, refill } from "./dom.js";
import { assignScene } from "./scenes.js";
import { silentDistricts } from "./tally.js";
import { count, districtName, duration } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

/**
 * Fetches a district's. The stream has those of all of the reader's districts.
 * @param {Board} board
 * @param {string} district
 * @returns {Promise<Gravest>}
 */
export async function fetchGravest(board, district) {
  /** @type {ScenesPage} */
  const { scenes, counts, partial = false } = await board.hub.get(`/v1/scenes?${new URLSearchParams({ show: "unowned", district, limit: String(listed) })}`);
  return { scenes, districts: [], news: counts.news, unowned: counts.unowned, partial, district };
}

/**
 * @param {Record<string, string>} query
 */
export const scenesAddress = (query) => `#/scenes/${new URLSearchParams(Object.entries(query).filter(([, value]) => value))}`;

/**
 * Gives why a scene is urgent. Its wait has a place of its own, and its people come first, since a long line is cut short.
 * @param {{reasons: string[], report?: string}} scene
 */
export function reasonsOf({ reasons, report }) {
  const isCount = (/** @type {string} */ reason) => reason.endsWith(" people");
  return present([report === "nobody-found" && "a crew found nobody", ...reasons.filter(isCount), ...reasons.filter((r) => !isCount(r) && r !== "long wait")]).join(" · ");
}

/**
 * @param {Board} board
 * @param {Gravest} [gravest] nothing on a page that has no such list
 */
export function showGravest(board, gravest) {
  byId("gravest").hidden = !gravest;
  if (!gravest) return;
  const { scenes, districts, unowned, news, partial, district = "" } = gravest;
  const isUnheard = silentDistricts(board).some((id) => !district || id === district);
  const title = scenes.length > 0 ? `${count(Math.max(unowned, scenes.length), "scene")} that nobody has` : partial || isUnheard ? "No known scene is without a team" : "No scene is without a team";
  const notes = present([
    news > 0 && Object.assign(link(scenesAddress({ show: "news", district }), `${news.toLocaleString()} with a team ${news === 1 ? "has" : "have"} news`), { className: "mark" }),
    partial && make("span", "mark", "The hub may lack some"),
    districts.length > 1 && make("span", "hint", "Most in ", ...joined(districts.map((id) => link(addressOf(id), isolated(districtName(id)))), ", ")),
  ]);
  byId("gravest").classList.toggle("calm", scenes.length === 0);
  renew("gravest-title", [make("h2", "", link(scenesAddress({ show: "unowned", district }), title)), ...notes]);
  renew("gravest-scenes", scenes.map((s) => line(board, s, !district && board.districts.length > 1)));
}

/**
 * Leaves unchanged nodes alone, since the stream brings them every second.
 * @param {string} id
 * @param {HTMLElement[]} nodes
 */
function renew(id, nodes) {
  const { children } = byId(id);
  if (children.length !== nodes.length || nodes.some((node, i) => !node.isEqualNode(children[i] ?? null))) refill(byId(id), nodes);
}

/**
 * @param {Board} board
 * @param {GraveScene} s
 * @param {boolean} withDistrict
 */
function line(board, s, withDistrict) {
  const wait = board.now - Date.parse(s.received);
  const words = s.text.startsWith(s.title.replace(/…$/, "")) ? "" : s.text;
  return keyed(s.id, Object.assign(make("li", board.alarm.ringsFor(s.id) ? "ringing" : "",
    make("span", "where", link("#/scenes/" + s.id, isolated(s.title))),
    make("span", "what", make("span", "why", reasonsOf(s)), " ", !!words && make("q", "", isolated(words))),
    withDistrict && !!s.district && make("span", "when", isolated(districtName(s.district))),
    make("span", "when", wait < 60_000 ? "just now" : duration(wait)),
    board.mayRule && button("Assign", () => assignScene(board, s.id)),
  ), { title: s.text }));
}
