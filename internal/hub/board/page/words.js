// How the board words times, amounts and the hub's terms.

import { eventLink, isolated, joined, link, make, present } from "./dom.js";

// Longer ago than this, a time of day would not say which day.
const sameDayMs = 12 * 3600_000;

// Any crowd has a few who deny what the rest report. Only from this share on is that worth a warning.
const disputedShare = 0.05;

// An announcement names so many events.
const mostNamed = 5;

// Making a format takes far longer than using it.
const toMinute = new Intl.DateTimeFormat([], { timeStyle: "short", hourCycle: "h23" });
const toSecond = new Intl.DateTimeFormat([], { timeStyle: "medium", hourCycle: "h23" });
const day = new Intl.DateTimeFormat([], { dateStyle: "medium" });

/** @type {Map<string, string>} by ID */
let cloudletNames = new Map();
/** @type {Map<string, string>} by ID */
let districtNames = new Map();

/**
 * @param {Record<string, string>} names of cloudlets
 * @param {District[]} districts
 */
export function learnNames(names, districts) {
  cloudletNames = new Map(Object.entries(names));
  // A region spans states, and each may have a Washington County.
  const all = districts.map((d) => d.name);
  districtNames = new Map(districts.map((d) => [d.id, all.indexOf(d.name) === all.lastIndexOf(d.name) ? d.name : `${d.name} (${d.id})`]));
}

/**
 * @param {string} id
 * @param {string} [name] for a district that the board has not learnt of yet
 */
export const districtName = (id, name = id) => districtNames.get(id) ?? name;

/** @param {string} id */
export const cloudletName = (id) => cloudletNames.get(id) ?? id;

/** @param {number} ms */
export function duration(ms) {
  const seconds = Math.max(0, Math.floor(ms / 1000));
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  if (minutes === 0) return `${seconds} s`;
  if (hours === 0) return `${minutes} min`;
  return hours < 48 ? `${hours} h ${minutes % 60} min` : `${Math.floor(hours / 24)} days`;
}

/**
 * Gives a time of day, with seconds unless they are zero, and the date unless it is near now.
 * @param {number} ms
 * @param {number} [now] leave it out to get the date always
 */
export function clock(ms, now = Infinity) {
  const date = new Date(ms);
  const time = (date.getSeconds() ? toSecond : toMinute).format(date);
  return Math.abs(now - ms) < sameDayMs ? time : `${day.format(date)}, ${time}`;
}

/**
 * @param {number} n
 * @param {string} noun
 */
export function count(n, noun) {
  return `${n.toLocaleString()} ${noun}${n === 1 ? "" : "s"}`;
}

/**
 * Names the first few of some things, and counts the rest.
 * @template T
 * @param {T[]} all
 * @param {number} most
 * @param {(item: T) => Node | string} name
 */
export function firstFew(all, most, name, separator = ", ") {
  return [...joined(all.slice(0, most).map(name), separator), ...(all.length > most ? [` and ${(all.length - most).toLocaleString()} more`] : [])];
}

const toTenths = new Intl.NumberFormat([], { maximumFractionDigits: 1 });

/** @param {number} n */
export function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(n, 1)) / 3));
  return `${toTenths.format(n / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/** @param {unknown} error */
export function messageOf(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @param {Ranking} r */
export function coverage(r) {
  return `${r.provisional ? "Provisional" : r.complete ? "Complete" : "Partial"}: ${r.producers.length} of ${r.producers.length + r.missing.length} cloudlets` +
    (r.in_transit ? `, with ${count(r.in_transit, "carried report")} in transit` : "");
}

/**
 * Says what the hubs still have to count of the past, apart from cloudlets that are missing now.
 * @param {Backlog} backlog
 */
export function arrears({ epochs, cloudlets }) {
  const back = cloudlets.filter((c) => !c.missing);
  const reports = back.reduce((sum, c) => sum + c.reports, 0);
  return present([
    reports > 0 && `${count(reports, "report")} from ${back.length > 3 ? count(back.length, "cloudlet") : back.map((c) => cloudletName(c.id)).join(", ")} in no ranking yet`,
    epochs > 0 && `${count(epochs, "past epoch")} to rank or revise`,
  ]).join("; ");
}

/** @param {{rank?: number | null, rank_in?: string}} event */
export function rankOf({ rank, rank_in: district }) {
  return `number ${rank}${district ? ` in ${districtName(district)}` : ofTheRegion}`;
}

let ofTheRegion = "";

/** @param {boolean} isLimited whether the board shows a district's ranking, so that a bare rank would be taken for that one's */
export function nameTheRegion(isLimited) {
  ofTheRegion = isLimited ? " in the region" : "";
}

/** @param {Position} at */
export function position({ lat, lon }) {
  // A viewer's positions are coarse, and must not look exact.
  const coarse = [lat, lon].every((d) => Number(d.toFixed(2)) === d);
  return coarse ? `about ${lat.toFixed(2)}, ${lon.toFixed(2)}` : `${lat.toFixed(4)}, ${lon.toFixed(4)}`;
}

/**
 * Opens a position in the device's own navigator, which needs no internet, or else in a web map. A viewer's is too coarse to drive to.
 * @param {import("./board.js").Board} board
 * @param {{id: string, location?: Position | null}} subject
 */
export function navigation(board, { id, location }) {
  if (!location || board.status?.holder.role === "viewer") return false;
  const [lat, lon] = [location.lat.toFixed(6), location.lon.toFixed(6)];
  const web = Object.assign(link(`https://www.openstreetmap.org/?mlat=${lat}&mlon=${lon}#map=17/${lat}/${lon}`, "web map"), { target: "_blank", rel: "noreferrer" });
  return make("span", "", link(`geo:${lat},${lon}?q=${lat},${lon}(${id})`, "Navigate"), " or ", web);
}

/** @param {Partial<Description>} event */
export function whereabouts({ place, location }) {
  return isolated(place ?? (location ? position(location) : "no location"));
}

/** @param {Description} event */
export function namesItsPlace({ title, place }) {
  return !!place && title.includes(place);
}

/** @param {{kind?: string, kinds?: string[]}} event */
export function kindsOf({ kind, kinds = [kind || "event"] }) {
  return joined(kinds.map((k) => make("span", "kind", isolated(k))), " ");
}

/** @param {{disputed?: number, reporters?: number}} event */
export function disputes({ disputed = 0, reporters = 0 }) {
  const title = "Their newest report denies it, or says that it is over. They are not in its score.";
  return disputed > disputedShare * reporters && Object.assign(make("span", "mark", `${disputed.toLocaleString()} dispute${disputed === 1 ? "s" : ""} it`), { title });
}

/**
 * Says why the latest ranking does not list an event.
 * @param {WhyNot} why
 * @returns {(Node | string)[]}
 */
export function whyNot({ reason, into = "", ruling, action, by = "", cloudlets = [], last_score: bar = 0 }) {
  const named = cloudlets.slice(0, 5).map(cloudletName).join(", ") + (cloudlets.length > 5 ? ` and ${cloudlets.length - 5} more` : "");
  /** @type {Record<string, (Node | string)[]>} */
  const sentences = {
    merged: ["Merged into ", eventLink(into), "."],
    closed: [action === "resolve" ? "Resolved" : "Marked false", " by ", isolated(by), ` (ruling ${ruling}).`],
    reopening: [`Ruling ${ruling}, which closed it, is undone. The next ranking counts it again.`],
    missing: [`It dropped out when ${named} went missing. It may well be going on.`],
    muted: ["It dropped out when ", isolated(by), ` muted a sender (ruling ${ruling}).`],
    retired: [`It dropped out when ${named} left the fleet. It may well be going on.`],
    withdrawn: ["Its reporters took their word back, or their reports now count for another event."],
    outscored: [`Outscored: the last ranked event scores ${bar.toLocaleString()}.`],
    "no-reports": ["No report of it is in the window now."],
  };
  return sentences[reason] ?? [reason];
}

/** @type {Record<string, string>} */
const reasons = { late: "answered too late", budget: "link budget spent", clock: "clock unknown", "data-lost": "lost saved reports" };

/** @param {string} code why a cloudlet is missing */
export function reason(code) {
  return reasons[code] ?? code;
}

/** @type {Record<string, string>} */
const actions = {
  merge: "merged", split: "split", "keep-apart": "kept apart", rename: "renamed", "add-place": "added a place",
  "add-alias": "added a name", resolve: "resolved", "mark-false": "marked false", dismiss: "dismissed", mute: "muted a sender", undo: "undid a ruling",
};

/** @param {string} [action] */
export function deed(action = "") {
  return actions[action] ?? action;
}

/**
 * @param {Change} change
 * @returns {(Node | string)[]}
 */
export function announcement({ type, from = [], to = [], ruling, action, by, undoes, note }) {
  /** @param {string[]} ids */
  const links = (ids) => firstFew(ids, mostNamed, (id) => eventLink(id));
  const author = by ? [", by ", isolated(by)] : [];
  if (type === "merge") return [...links(from.filter((id) => !to.includes(id))), " merged into ", ...links(to), ...author];
  if (type === "split") return [...links(from), " split into ", ...links(to), ...author];
  if (type === "rules") return ["The rules, the weights or the gazetteer changed"];
  if (type === "late") return [...links(to), " reported late"];
  if (type === "restore") return ["The hubs went back to an older record: ", isolated(note ?? "")];
  if (note?.startsWith("holds again")) return [`Ruling ${ruling} holds again: only partial rankings had brought `, ...links(from), " back"];
  if (note && !note.startsWith("not carried out") && (action === "resolve" || action === "mark-false")) {
    return [`Ruling ${ruling} has lapsed: `, ...links(from), `, once ${deed(action)}, is live again (`, isolated(note.replace("no longer holds: ", "")), ")"];
  }
  if (note) return [`Ruling ${ruling} (${action} `, ...links(from), ") was ", isolated(note), ...author];
  return present([`Ruling ${ruling}: ${undoes ? `undid ruling ${undoes}` : deed(action)}`, from.length > 0 && " ", ...links(from), ...author]);
}
