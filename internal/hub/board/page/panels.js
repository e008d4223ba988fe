// The panels beside the ranking: who is missing, what is unresolved, and what changed.

import { button, byId, isolated, link, make, refill, setText } from "./dom.js";
import { showIncidents } from "./incidents.js";
import { session } from "./session.js";
import { cloudletsAway } from "./tally.js";
import { announcement, arrears, clock, cloudletName, count, duration, position, reason } from "./words.js";

/** @typedef {import("./board.js").Board} Board */

const shownChanges = 12;
const shownCloudlets = 30;
const restoreKey = "crest-restore-read";
// A restore stays on a board that nobody attends for a shift.
const restoreMs = 12 * 3600_000;

/**
 * @param {Board} board
 * @param {Shown} shown
 */
export function showPanels(board, { ranking = board.latest, changes: known = board.changes }) {
  const missing = ranking?.district ? ranking.missing : byUrgency(ranking?.missing ?? []); // a district's own come first
  byId("missing-panel").hidden = missing.length === 0;
  setText("missing-title", `${count(missing.length, "cloudlet")} missing${ranking?.query ? " from this list" : ""}`);
  /**
   * @param {Silence} cloudlet
   * @param {string} why
   */
  const line = (cloudlet, why) =>
    make("li", "", cloudletButton(board, cloudlet.id), make("span", "", why), make("span", "when", `for ${silence(board, cloudlet, ranking)}`));
  refill(byId("missing"), firstLines(missing, (m) => line(m, reason(m.reason))));

  const silent = board.silentSince(ranking);
  byId("silent-panel").hidden = silent.length === 0;
  setText("silent-title", `${count(silent.length, "cloudlet")} fell silent`);
  refill(byId("silent"), firstLines(silent, (s) => line(s, "not heard")));

  const idle = board.isLive(ranking) ? idleSites(board, ranking?.district) : [];
  byId("idle-panel").hidden = idle.length === 0;
  setText("idle-title", `${count(idle.length, "site")} linked, but without reports`);
  refill(byId("idle"), firstLines(idle, (s) => make("li", "", cloudletButton(board, s.id), make("span", "when", `none for ${duration(board.now - Date.parse(s.since))}`))));

  const limited = board.isLive(ranking) ? board.limited : [];
  byId("limited-panel").hidden = limited.length === 0;
  setText("limited-title", `${count(limited.length, "cloudlet")} at the limit on new senders`);
  refill(byId("limited"), firstLines(limited, (l) => make("li", "", cloudletButton(board, l.id), make("span", "when", `${count(l.reports, "report")} in 10 min`))));

  setText("backlog", arrears(board.backlog));
  byId("backlog-panel").hidden = !arrears(board.backlog);
  showTotals(ranking);
  showRestore(board);
  showIncidents(board);

  // Map windows overlap, so one group can be listed under several. The heaviest comes first.
  const groups = (ranking?.unresolved ?? []).filter((g, i, all) => !g.name || all.findIndex((other) => other.name === g.name) === i);
  byId("unresolved-panel").hidden = groups.length === 0;
  setText("unresolved-bar", ranking?.events.length ? `The last ranked event scores ${ranking.events.at(-1)?.score.toLocaleString()}.` : "");
  refill(byId("unresolved"), groups.map((g) =>
    make("li", "", groupName(g), make("span", "when", `score ${g.score.toLocaleString()}`)),
  ));

  const events = [...(ranking?.events ?? []), ...board.late];
  const changes = worthTelling(known.filter((c) => c.epoch <= (ranking?.epoch ?? 0)), [...events, ...board.incidents.incidents]).slice(-shownChanges);
  byId("changes-panel").hidden = changes.length === 0;
  refill(byId("changes"), changeLines(board, changes, events));
}

/**
 * @template T
 * @param {T[]} cloudlets
 * @param {(cloudlet: T) => Node} line
 */
function firstLines(cloudlets, line) {
  const rest = cloudlets.length - shownCloudlets;
  return [...cloudlets.slice(0, shownCloudlets).map(line), ...(rest > 0 ? [make("li", "", link("#/status", `${rest.toLocaleString()} more`))] : [])];
}

/**
 * Gives the reader's sites that have a link, and have stopped getting reports.
 * @param {Board} board
 * @param {string} [district] only those of one
 */
export function idleSites(board, district) {
  const [idle, own] = [board.status?.idle ?? [], district ? [district] : board.status?.holder.districts];
  if (idle.length === 0) return [];
  const [away, homes] = [new Set(cloudletsAway(board)), new Map(board.geography.cloudlets.map((c) => [c.name, c.district]))];
  return idle.filter(({ id }) => !away.has(id) && (!own?.length || !homes.get(id) || own.includes(homes.get(id) ?? "")));
}

/**
 * Leaves out the merges and splits that nobody ordered, of events that are neither on show nor ruled on.
 * @param {Change[]} changes
 * @param {{id: string}[]} shown
 */
export function worthTelling(changes, shown) {
  const ids = new Set([...shown.map((e) => e.id), ...changes.flatMap(({ ruling, from = [], to = [] }) => (ruling ? [...from, ...to] : []))]);
  return changes.filter(({ type, ruling, from = [], to = [] }) => !["merge", "split"].includes(type) || ruling || [...from, ...to].some((id) => ids.has(id)));
}

/**
 * @param {Board} board
 * @param {string} id
 */
function cloudletButton(board, id) {
  return Object.assign(button(cloudletName(id), () => board.map.goToCloudlet(id)), { className: "plain" });
}

/** @param {Unresolved} group */
export function groupName({ name, location, guard }) {
  /** @type {Record<string, string>} */
  const special = { more: "other groups, at most", unexamined: "reports that were not examined, which may hold an event" };
  return isolated(name ?? (location ? `near ${position(location)}` : (special[guard] ?? "a group without a name or a place")));
}

/** @param {Ranking} [ranking] */
export function totalsByWeight(ranking) {
  return Object.entries(ranking?.totals ?? {}).sort(([, a], [, b]) => b.reports - a.reports);
}

/**
 * Counts the reports that neither a ranked event nor a commander's closing accounts for.
 * @param {Total} total
 */
export function unplaced({ reports, ranked, closed = 0 }) {
  return reports - ranked - closed;
}

/** @param {Ranking} [ranking] */
function showTotals(ranking) {
  const totals = totalsByWeight(ranking);
  byId("totals-panel").hidden = totals.length === 0;
  refill(byId("totals"), totals.map(([kind, total]) => {
    const { reports, ranked, closed = 0 } = total;
    const item = make("li", "", isolated(kind), make("strong", "", reports.toLocaleString()), make("span", "when", `(${unplaced(total).toLocaleString()})`));
    item.style.setProperty("--share", String((ranked + closed) / Math.max(reports, 1)));
    return Object.assign(item, { title: `Of ${count(reports, "report")}, ${ranked.toLocaleString()} are in ranked events, and ${closed.toLocaleString()} in closed ones` });
  }));
}

/** @param {Board} board */
function showRestore(board) {
  const restore = board.changes.findLast((c) => c.type === "restore");
  const band = byId("restore");
  band.hidden = !restore || board.now - board.endOf(restore.epoch) > restoreMs || session[restoreKey] === String(restore.seq);
  if (!restore || band.hidden || band.dataset.seq === String(restore.seq)) return;
  band.dataset.seq = String(restore.seq);
  band.replaceChildren(
    make("p", "grow", make("strong", "", `At ${clock(board.endOf(restore.epoch), board.now)} the hubs went back to an older record. `),
      "Recent merges and rulings may be gone; check them. ", isolated(restore.note ?? "")),
    button("I have read this", () => {
      session[restoreKey] = String(restore.seq);
      band.hidden = true;
    }),
  );
}

/**
 * Lists lost data first, since only an operator can end it, then the longest silent.
 * @param {Missing[]} missing
 */
export function byUrgency(missing) {
  /** @param {Missing} m */
  const lost = (m) => Number(m.reason === "data-lost");
  return missing.toSorted((a, b) => lost(b) - lost(a) || Date.parse(a.since) - Date.parse(b.since));
}

/**
 * Says how long a cloudlet had been missing when its ranking was the live one.
 * @param {Board} board
 * @param {Silence} missing
 * @param {Ranking} [ranking]
 */
export function silence(board, { id, since }, ranking) {
  if (ranking && !board.isLive(ranking)) return duration(Date.parse(ranking.ends_at) - Date.parse(since));
  // A ranking counts from the end of an epoch, and the link may have fallen silent well before.
  const heard = board.silences.find((s) => s.id === id)?.since ?? since;
  return duration(board.now - Math.min(Date.parse(since), Date.parse(heard)));
}

/**
 * @param {Board} board
 * @param {Change[]} changes oldest first
 * @param {{id: string, title: string}[]} [events] for their titles
 */
export function changeLines(board, changes, events = []) {
  // Each epoch of a long cut announces the same events.
  const news = changes.filter((c, i) => c.type !== "late" || changes[i - 1]?.type !== "late" || String(c.to) !== String(changes[i - 1]?.to));
  const undone = new Set();
  return news.toReversed().map((c) => {
    if (c.undoes && !c.note && !undone.has(c.ruling)) undone.add(c.undoes);
    const words = make("span", "", ...announcement(c));
    const title = events.find((e) => e.id === (c.to ?? c.from)?.[0])?.title;
    if (title) words.append(" (", isolated(title), c.type === "late" && Number(c.to?.length) > 1 ? ", and others)" : ")");
    const undo = c.ruling && board.status?.waiting.find((r) => r.undoes === c.ruling);
    if (c.ruling && undone.has(c.ruling)) words.append(" · since undone");
    else if (undo) words.append(` · undone from ${clock(board.endOf(undo.from_epoch), board.now)}`);
    return make("li", "", make("span", "when", clock(board.endOf(c.epoch), board.now)), words);
  });
}
