// The gravest scenes that nobody has, and the gravest news of the others, above the ranking.

import { listed } from "./alarm.js";
import { addressOf } from "./districts.js";
import { button, byId, isolated, joined, keyed, link, make, present, refill } from "./dom.js";
import { assignScene } from "./scenes.js";
import { silentDistricts } from "./tally.js";
import { count, districtName, duration } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

// News that has no sign of danger gets only so many of the lines.
const listedPlainNews = 3;

/**
 * Fetches a district's. The stream has those of all of the reader's districts.
 * @param {Board} board
 * @param {string} district
 * @returns {Promise<Gravest>}
 */
export async function fetchGravest(board, district) {
  /** @type {(show: string, limit: number) => Promise<ScenesPage>} */
  const first = (show, limit) => board.hub.get(`/v1/scenes?${new URLSearchParams({ show, district, limit: String(limit) })}`);
  const [{ scenes, counts, partial = false }, withNews] = await Promise.all([first("unowned", listed), first("news", listed)]);
  const reopened = counts.news > listed ? (await first("reopened", listed)).scenes : [];
  const further = reopened.filter((s) => !withNews.scenes.some(({ id }) => id === s.id));
  return { scenes, with_news: [...withNews.scenes, ...further], districts: [], news: counts.news, unowned: counts.unowned, partial, district };
}

/**
 * @param {Record<string, string>} query
 */
export const scenesAddress = (query) => `#/scenes/${new URLSearchParams(Object.entries(query).filter(([, value]) => value))}`;

/**
 * Gives why a scene is urgent. Its wait has a place of its own, and its people come first, since a long line is cut short.
 * @param {{reasons: string[], report?: string}} scene
 * @param {boolean} [isQuoted] whether the caller's words follow. Only the gravest sign is then given, to leave them room.
 */
export function reasonsOf({ reasons, report }, isQuoted = false) {
  const isCount = (/** @type {string} */ reason) => /^\d+ people/.test(reason);
  const isReal = (/** @type {string} */ reason) => reason.startsWith("REAL");
  const people = reasons.filter(isCount).map((r) => r.replace(" people or more", "+ people"));
  const signs = reasons.filter((r) => !isCount(r) && !isReal(r) && r !== "long wait");
  return present([reasons.some(isReal) && "REAL", report === "nobody-found" && "a crew found nobody", ...people, ...(isQuoted ? signs.slice(0, 1) : signs)]).join(" · ");
}

/**
 * @param {Board} board
 * @param {Gravest} [gravest] nothing on a page that has no such list
 */
export function showGravest(board, gravest) {
  byId("gravest").hidden = !gravest;
  if (!gravest) return;
  const { scenes, with_news: withNews = [], districts, unowned, news, partial, district = "" } = gravest;
  const isUnheard = silentDistricts(board).some((id) => !district || id === district);
  const title = scenes.length > 0 ? `${count(Math.max(unowned, scenes.length), "scene")} that nobody has` : partial || isUnheard ? "No known scene is without a team" : "No scene is without a team";
  const notes = present([
    news > 0 && Object.assign(link(scenesAddress({ show: "news", district }), `${news.toLocaleString()} with a team ${news === 1 ? "has" : "have"} news`), { className: "mark" }),
    partial && make("span", "mark", "The hub may lack some"),
    districts.length > 1 && make("span", "hint", "Most in ", ...joined(districts.map((id) => link(addressOf(id), isolated(districtName(id)))), ", ")),
  ]);
  byId("gravest").classList.toggle("calm", scenes.length + withNews.length === 0);
  renew("gravest-title", [make("h2", "", link(scenesAddress({ show: "unowned", district }), title)), ...notes]);
  const withDistrict = !district && board.districts.length > 1;
  renew("gravest-scenes", scenes.map((s) => line(board, s, withDistrict)));
  renew("gravest-news", withNews.filter((s, i) => i < listedPlainNews || s.said?.urgency).map((s) => newsLine(board, s)));
  const [newsList, sceneList] = [byId("gravest-news"), byId("gravest-scenes")];
  const newsIsGravest = withNews.some((s) => s.said?.urgency && s.urgency >= (scenes[0]?.urgency ?? 0));
  const [upper, lower] = newsIsGravest ? [newsList, sceneList] : [sceneList, newsList];
  if (upper.nextElementSibling !== lower) lower.before(upper);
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
  const words = s.text?.startsWith(s.title.replace(/…$/, "")) ? "" : s.text;
  return keyed(s.id, Object.assign(make("li", board.alarm.ringsFor(s) ? "ringing" : "",
    make("span", "where", link("#/scenes/" + s.id, isolated(s.title))),
    make("span", "what", make("span", "why", reasonsOf(s, !!words)), " ", !!words && make("q", "", isolated(words))),
    withDistrict && !!s.district && make("span", "when", isolated(districtName(s.district))),
    ago(board, s.received),
    board.mayRule && button("Assign", () => assignScene(board, s.id)),
  ), { title: `${s.text ?? s.title}\n${reasonsOf(s)}` }));
}

/**
 * Its words come first, since they are what nobody has read.
 * @param {Board} board
 * @param {GraveScene} s
 */
function newsLine(board, s) {
  const { said, teams } = s;
  const why = present([!!teams && "several teams", s.report === "nobody-found" && "its crew found nobody in a call", said && reasonsOf(said)]).join(" · ");
  return keyed(s.id, Object.assign(make("li", board.alarm.ringsFor(s) ? "ringing" : "",
    make("span", "mark", s.reasons[0]?.startsWith("REAL") ? "REAL news for " : "News for ", isolated((teams ?? [s.owner]).join(" + "))),
    make("span", "where", link("#/scenes/" + s.id, isolated(s.title))),
    make("span", "what", !!said?.text && make("q", "", isolated(said.text)), " ", make("span", "why", why || (said ? "" : "decisions conflict"))),
    said && ago(board, said.received),
    button("Read", () => (location.hash = "#/scenes/" + s.id)),
  ), { title: said?.text ?? "" }));
}

/**
 * @param {Board} board
 * @param {string} time
 */
function ago(board, time) {
  const wait = board.now - Date.parse(time);
  return make("span", "when", wait < 60_000 ? "just now" : duration(wait));
}
